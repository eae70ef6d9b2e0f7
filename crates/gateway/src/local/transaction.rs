//! `MULTI` gathers commands on the gateway, and `EXEC` sends them as one op.

use bytes::Bytes;
use resp::{Args, Limits, Protocol, Reply};
use wire::Watch;

use super::table::{InMulti, LocalCommand};
use super::{Action, Handled, planner};
use crate::client::{Client, retries};
use crate::context::Context;
use crate::plan::Checked;

const MAX_WATCHES: usize = 1 << 16;

#[derive(Default)]
pub struct Transaction {
    pub watches: Vec<Watch>,
    /// A `WATCH` failed, so `EXEC` must act as if a watched key had changed.
    pub has_lost_watch: bool,
    /// Present between `MULTI` and `EXEC`.
    queued: Option<Queued>,
}

#[derive(Default)]
struct Queued {
    commands: Vec<(Checked, Args)>,
    kept: Kept,
    bytes: usize,
    has_error: bool,
}

/// The replies to a transaction's commands that needed no shard, each with its place in the whole.
#[derive(Default)]
pub struct Kept(Vec<(usize, Reply)>);

impl Kept {
    /// Puts these among the shard's `replies`, which are already encoded. `None` if there is nothing
    /// to put, or if the transaction did not run.
    pub fn splice(&self, replies: &[u8], protocol: Protocol) -> Option<Vec<u8>> {
        let header = replies.strip_prefix(b"*").filter(|_| !self.0.is_empty())?;
        let digits = header.iter().position(|byte| *byte == b'\r')?;
        let count = usize::try_from(resp::parse_integer(&header[..digits])?).ok()?;
        let mut rest = header.get(digits + 2..)?;
        let mut whole = format!("*{}\r\n", count + self.0.len()).into_bytes();
        let mut written = 0;
        for (place, reply) in &self.0 {
            for _ in written..*place {
                let (_, length) = Reply::decode(rest).ok()??;
                whole.extend_from_slice(rest.split_off(..length)?);
            }
            reply.encode(protocol, &mut whole);
            written = place + 1;
        }
        whole.extend_from_slice(rest);
        Some(whole)
    }

    pub fn weight(&self) -> usize {
        self.0.iter().map(|(_, reply)| reply.weight()).sum()
    }
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    /// The number of commands in the open transaction.
    pub fn queued(&self) -> Option<usize> {
        self.queued.as_ref().map(|queued| queued.commands.len() + queued.kept.0.len())
    }

    /// The memory that it holds, roughly.
    pub fn bytes(&self) -> usize {
        let watched = self.watches.iter().map(|watch| watch.key.len() + size_of::<Watch>());
        let queued = self.queued.iter();
        let queued = queued.map(|it| it.bytes + it.commands.len() * size_of::<(Checked, Args)>());
        watched.chain(queued).sum()
    }

    pub fn queue(&mut self, checked: Checked, args: Args, limits: Limits) -> Reply {
        let bytes = args.iter().map(|arg| arg.len() + size_of::<Bytes>()).sum();
        self.add(bytes, limits, |queued| queued.commands.push((checked, args)))
    }

    fn add(&mut self, bytes: usize, limits: Limits, add: impl FnOnce(&mut Queued)) -> Reply {
        let queued = self.queued.as_mut().expect("the transaction is open");
        queued.bytes += bytes;
        if queued.bytes > limits.max_request_bytes {
            return self.spoil(Reply::error("ERR the transaction is too large"));
        }
        add(queued);
        Reply::simple("QUEUED")
    }

    /// Passes an error through, and has it discard the open transaction, if there is one.
    pub fn spoil(&mut self, error: Reply) -> Reply {
        if let Some(queued) = &mut self.queued {
            queued.has_error = true;
        }
        error
    }
}

/// Takes one of the gateway's own commands into the open transaction.
pub fn queue_local(
    client: &mut Client,
    command: &LocalCommand,
    args: &[Bytes],
    context: &mut Context,
) -> Reply {
    if command.in_multi == InMulti::Refused {
        let text = format!("ERR '{}' is not supported inside MULTI", command.description.name);
        return client.transaction.spoil(Reply::error(text));
    }
    let (Ok(Action::Reply(reply)) | Err(reply)) = (command.run)(client, args, context) else {
        unreachable!("a command that can be queued answers at once")
    };
    // First among `EXEC`'s replies, it would make go-redis run the whole transaction again.
    if retries::invites_retry(&reply) {
        return client.transaction.spoil(reply);
    }
    let place = client.transaction.queued().expect("the transaction is open");
    client.spend_turn(&reply);
    let bytes = reply.weight() + size_of::<Reply>();
    client
        .transaction
        .add(bytes, context.config.limits, |queued| queued.kept.0.push((place, reply)))
}

pub fn multi(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    if client.transaction.is_open() {
        return Err(Reply::error("ERR MULTI calls can not be nested"));
    }
    client.transaction.queued = Some(Queued::default());
    Ok(Reply::OK.into())
}

pub fn exec(client: &mut Client, _: &[Bytes], context: &mut Context) -> Handled {
    let queued = client.transaction.queued.take().ok_or(Reply::error("ERR EXEC without MULTI"))?;
    let Transaction { watches, has_lost_watch, .. } = std::mem::take(&mut client.transaction);
    if queued.has_error {
        return Err(Reply::error("EXECABORT Transaction discarded because of previous errors."));
    }
    if has_lost_watch {
        return Ok(Reply::NilArray.into());
    }
    if queued.commands.is_empty() && watches.is_empty() {
        return Ok(Reply::Array(queued.kept.0.into_iter().map(|(_, reply)| reply).collect()).into());
    }
    let plan = planner(client, context).transaction(watches, queued.commands)?;
    Ok(Action::Exec(plan, queued.kept))
}

pub fn discard(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    if !client.transaction.is_open() {
        return Err(Reply::error("ERR DISCARD without MULTI"));
    }
    client.transaction = Transaction::default();
    Ok(Reply::OK.into())
}

pub fn watch(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let transaction = &mut client.transaction;
    if transaction.is_open() {
        return Err(Reply::error("ERR WATCH inside MULTI is not allowed"));
    }
    let watched = transaction.watches.iter().map(|watch| &watch.key).chain(&args[1..]);
    let is_too_much = transaction.watches.len() + args.len() > MAX_WATCHES
        || watched.map(Bytes::len).sum::<usize>() > context.config.limits.max_request_bytes;
    if is_too_much {
        transaction.has_lost_watch = true;
        return Err(Reply::error("ERR too many keys are watched"));
    }
    let keys: Vec<Bytes> = args[1..].iter().map(|key| Bytes::copy_from_slice(key)).collect();
    Ok(Action::Watch(planner(client, context).stamps(&keys), keys))
}

pub fn unwatch(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    // Inside a transaction it comes too late to matter: `EXEC` checks the watches first.
    if !client.transaction.is_open() {
        client.transaction = Transaction::default();
    }
    Ok(Reply::OK.into())
}
