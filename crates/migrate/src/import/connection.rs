//! A pipelined connection to either server, and what its failures mean.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use client::Client;
use resp::Reply;

/// Longer than Waybill is asked to hold a write.
const TIMEOUT: Duration = Duration::from_secs(45);

pub type Result<T> = std::result::Result<T, Failure>;

/// A reply, or the text of an error reply.
pub type Answer = std::result::Result<Reply, String>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The same work may succeed on new connections.
    #[error("{0}")]
    Passing(String),
    /// The import must stop.
    #[error("{0}")]
    Lasting(String),
}

pub struct Connection {
    client: Client,
    /// What to call the server in an error.
    server: String,
    /// How many commands have yet to be answered.
    unanswered: usize,
}

impl Connection {
    pub fn new(connected: anyhow::Result<Client>, server: String) -> Result<Connection> {
        let mut client = connected.map_err(|error| match error.downcast_ref::<io::Error>() {
            Some(_) => Failure::Passing(format!("cannot reach {server}: {error:#}")),
            None => Failure::Lasting(format!("{server}: {error:#}")),
        })?;
        client.set_timeout(TIMEOUT).map_err(|error| Failure::Lasting(error.to_string()))?;
        Ok(Connection { client, server, unanswered: 0 })
    }

    pub fn send(&mut self, args: &[&[u8]]) {
        self.client.queue(args);
        self.unanswered += 1;
    }

    /// Waits for the remaining replies, so that no write of it lands afterwards, unless it breaks.
    pub fn settle(&mut self) {
        while self.unanswered > 0 && self.next_reply().is_ok() {}
    }

    fn next_reply(&mut self) -> Result<Reply> {
        let reply = self.client.receive().map_err(|error| self.broken(error))?;
        self.unanswered = self.unanswered.saturating_sub(1);
        Ok(reply)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.client.flush().map_err(|error| self.broken(error))
    }

    /// The next reply. It is an error reply only if that concerns its command alone.
    pub fn receive(&mut self) -> Result<Reply> {
        let reply = self.next_reply()?;
        self.screen(reply)
    }

    /// The next reply, of a command that has no good reason to fail.
    pub fn expect(&mut self) -> Result<Reply> {
        match self.receive()? {
            Reply::Error(error) => Err(Failure::Lasting(format!("{}: {error}", self.server))),
            reply => Ok(reply),
        }
    }

    pub fn call(&mut self, args: &[&[u8]]) -> Result<Reply> {
        self.send(args);
        self.expect()
    }

    /// The reply to a command that the server may lack or forbid. `None` for any error reply.
    pub fn probe(&mut self, args: &[&[u8]]) -> Result<Option<Reply>> {
        Ok(self.ask(args)?.ok())
    }

    /// As [`Connection::probe`], with the text of an error reply.
    pub fn ask(&mut self, args: &[&[u8]]) -> Result<Answer> {
        self.send(args);
        self.answer()
    }

    /// The next reply, whatever error it may be.
    pub fn answer(&mut self) -> Result<Answer> {
        Ok(match self.next_reply()? {
            Reply::Error(refusal) => Err(refusal.into()),
            reply => Ok(reply),
        })
    }

    /// A section of `INFO`, which is empty if the server refuses it.
    pub fn info(&mut self, section: &str) -> Result<String> {
        self.probe(&[b"INFO", section.as_bytes()])?.map_or(Ok(String::new()), text)
    }

    /// Turns an error reply into a failure, unless it concerns its command alone.
    pub fn screen(&self, reply: Reply) -> Result<Reply> {
        let Reply::Error(error) = &reply else { return Ok(reply) };
        let text = format!("{}: {error}", self.server);
        match error.split(' ').next().unwrap_or_default() {
            // A node that has just started answers `TIME` so.
            "ERR" if error.contains("not yet learnt the time") => Err(Failure::Passing(text)),
            // A transaction with watches gets this in place of `TRYAGAIN`.
            "EXECABORT" if error.contains("because of: TRYAGAIN") => Err(Failure::Passing(text)),
            "ERR" | "WRONGTYPE" | "EXECABORT" | "TOOCOSTLY" => Ok(reply),
            "TRYAGAIN" | "UNKNOWN" | "LOADING" | "BUSY" | "CLUSTERDOWN" | "MASTERDOWN" => {
                Err(Failure::Passing(text))
            }
            "MOVED" | "ASK" => Err(Failure::Lasting(format!(
                "{text}; its slots are moving or it has failed over, so import again when it has \
                 settled"
            ))),
            _ => Err(Failure::Lasting(text)),
        }
    }

    /// The server's clock, in Unix milliseconds.
    pub fn time(&mut self) -> Result<i64> {
        let [seconds, micros] = fixed(self.call(&[b"TIME"])?)?;
        Ok(integer(seconds)?.saturating_mul(1000).saturating_add(integer(micros)? / 1000))
    }

    fn broken(&self, error: io::Error) -> Failure {
        Failure::Passing(format!("{}: {error}", self.server))
    }
}

pub fn unexpected(reply: &Reply) -> Failure {
    let shown: String = format!("{reply:?}").chars().take(200).collect();
    Failure::Lasting(format!("an unexpected reply: {shown}"))
}

pub fn array(reply: Reply) -> Result<Vec<Reply>> {
    match reply {
        Reply::Array(elements) => Ok(elements),
        other => Err(unexpected(&other)),
    }
}

pub fn fixed<const N: usize>(reply: Reply) -> Result<[Reply; N]> {
    array(reply)?.try_into().map_err(|elements| unexpected(&Reply::Array(elements)))
}

pub fn bulk(reply: Reply) -> Result<Bytes> {
    match reply {
        Reply::Bulk(bytes) => Ok(bytes),
        other => Err(unexpected(&other)),
    }
}

pub fn strings(reply: Reply) -> Result<Vec<Bytes>> {
    array(reply)?.into_iter().map(bulk).collect()
}

pub fn text(reply: Reply) -> Result<String> {
    Ok(String::from_utf8_lossy(&bulk(reply)?).into_owned())
}

pub fn integer(reply: Reply) -> Result<i64> {
    match &reply {
        Reply::Integer(number) => Ok(*number),
        Reply::Bulk(digits) => resp::parse_integer(digits).ok_or_else(|| unexpected(&reply)),
        other => Err(unexpected(other)),
    }
}
