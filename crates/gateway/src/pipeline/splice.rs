//! The replies to those commands of a transaction that needed no shard, such as `PING`.

use resp::{Protocol, Reply};

/// Each reply has its position among all the transaction's replies.
#[derive(Default)]
pub struct Splice(Vec<(usize, Reply)>);

impl Splice {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, reply)| reply.weight()).sum()
    }

    pub fn push(&mut self, position: usize, reply: Reply) {
        self.0.push((position, reply));
    }

    /// The reply to a transaction that had no other commands.
    pub fn into_reply(self) -> Reply {
        Reply::Array(self.0.into_iter().map(|(_, reply)| reply).collect())
    }

    /// Puts these replies among the shard's, which are already encoded. Returns `None` if the
    /// transaction did not run.
    pub fn apply(&self, replies: &[u8], protocol: Protocol) -> Option<Vec<u8>> {
        let header = replies.strip_prefix(b"*")?;
        let digits = header.iter().position(|byte| *byte == b'\r')?;
        let count = usize::try_from(resp::parse_integer(&header[..digits])?).ok()?;
        let mut rest = header.get(digits + 2..)?;
        let mut whole = format!("*{}\r\n", count + self.len()).into_bytes();
        let mut written = 0;
        for (position, reply) in &self.0 {
            for _ in written..*position {
                let (_, length) = Reply::decode(rest).ok()??;
                whole.extend_from_slice(rest.split_off(..length)?);
            }
            reply.encode(protocol, &mut whole);
            written = position + 1;
        }
        whole.extend_from_slice(rest);
        Some(whole)
    }
}
