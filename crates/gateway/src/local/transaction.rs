//! `MULTI` gathers commands on the gateway, and `EXEC` sends them as one op.

use bytes::Bytes;
use resp::{Args, Limits, Reply};
use wire::Watch;

use super::{Action, Handled, planner};
use crate::client::Client;
use crate::context::Context;
use crate::plan::Checked;

const MAX_WATCHES: usize = 1 << 16;

#[derive(Default)]
pub struct Transaction {
    pub watches: Vec<Watch>,
    /// A `WATCH` failed, so `EXEC` must act as if a watched key had changed.
    pub is_spoilt: bool,
    /// Present between `MULTI` and `EXEC`.
    queued: Option<Queued>,
}

#[derive(Default)]
struct Queued {
    commands: Vec<(Checked, Args)>,
    bytes: usize,
    has_error: bool,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    pub fn queue(&mut self, checked: Checked, args: Args, limits: Limits) -> Reply {
        let queued = self.queued.as_mut().expect("the transaction is open");
        queued.bytes += args.iter().map(|arg| arg.len() + size_of::<Bytes>()).sum::<usize>();
        if queued.bytes > limits.max_request_bytes {
            return self.spoil(Reply::error("ERR the transaction is too large"));
        }
        queued.commands.push((checked, args));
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

pub fn multi(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    if client.transaction.is_open() {
        return Err(Reply::error("ERR MULTI calls can not be nested"));
    }
    client.transaction.queued = Some(Queued::default());
    Ok(Reply::OK.into())
}

pub fn exec(client: &mut Client, _: &[Bytes], context: &mut Context) -> Handled {
    let queued = client.transaction.queued.take().ok_or(Reply::error("ERR EXEC without MULTI"))?;
    let Transaction { watches, is_spoilt, .. } = std::mem::take(&mut client.transaction);
    if queued.has_error {
        return Err(Reply::error("EXECABORT Transaction discarded because of previous errors."));
    }
    if is_spoilt {
        return Ok(Reply::NilArray.into());
    }
    if queued.commands.is_empty() && watches.is_empty() {
        return Ok(Reply::Array(Vec::new()).into());
    }
    planner(client, context).transaction(watches, queued.commands).map(Action::Send)
}

pub fn discard(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    if !client.transaction.is_open() {
        return Err(Reply::error("ERR DISCARD without MULTI"));
    }
    unwatch(client, args, context)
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
        transaction.is_spoilt = true;
        return Err(Reply::error("ERR too many keys are watched"));
    }
    let keys: Vec<Bytes> = args[1..].iter().map(|key| Bytes::copy_from_slice(key)).collect();
    Ok(Action::Watch(planner(client, context).stamps(&keys), keys))
}

pub fn unwatch(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    client.transaction = Transaction::default();
    Ok(Reply::OK.into())
}
