//! The only writes that change a real key. Each is fenced, so that it cannot land after its run has succeeded.
//!
//! A node that is paused keeps what was sent to it, and runs that whenever it wakes. So a real key is
//! changed only by renaming a staging key over it, and that is sent only once the staging key's own
//! writes have been answered. Nothing can then make that staging key again, and deleting it revokes
//! the rename for good. An import deletes all staging keys, those of earlier runs too, before it verifies.

use bytes::Bytes;
use resp::Reply;

use super::connection::{Connection, Failure, Result, unexpected};
use super::write::{
    Pending, STAGING_LIFE, Transaction, Written, new_staging_key, shared_staging_key,
    staging_is_lost,
};

/// How many keys are deleted singly from a full shard, before trying whether it has room again.
const SINGLE_DELETIONS: usize = 16;

/// A whole value under a staging key, all of whose writes have been answered.
pub struct Staged<'a> {
    pub key: &'a Bytes,
    pub staging: Vec<u8>,
    /// When the key is to expire, in Unix milliseconds.
    pub expiry: Option<i64>,
    /// Whether it is a hash that ends by itself, with its last field.
    pub all_fields_expire: bool,
}

pub enum Swap {
    Placed,
    /// The key exists, and was not to be replaced.
    Taken,
    /// The value has expired, so the key was left as it was.
    Expired,
}

impl Staged<'_> {
    /// Swaps the value in, and revokes what earlier calls have left unanswered in its slot. That
    /// serves a run which cannot search the cluster for their staging keys.
    pub fn swap_alone(&self, target: &mut Connection, replace: bool) -> Result<Written<Swap>> {
        let fence = shared_staging_key(self.key);
        loop {
            target.call(&[b"WATCH", &fence])?;
            let mut transaction = self.renaming(target, replace);
            transaction.send(&[b"SET", &fence, b""]);
            transaction.send(&[b"DEL", &fence]);
            match transaction.commit().outcome(target)? {
                // Another run has swapped a key of this slot meanwhile.
                Ok(replies) if replies.is_empty() => {}
                outcome => return self.judge(outcome),
            }
        }
    }

    fn renaming<'a>(&'a self, target: &'a mut Connection, replace: bool) -> Transaction<'a> {
        let mut transaction = Transaction::open(target, &self.staging);
        match self.expiry {
            Some(date) => transaction.on_staging(b"PEXPIREAT", &[date.to_string().as_bytes()]),
            None => transaction.on_staging(b"PERSIST", &[]),
        }
        if replace {
            transaction.on_staging(b"RENAME", &[self.key]);
        } else {
            transaction.on_staging(b"RENAMENX", &[self.key]);
            transaction.on_staging(b"DEL", &[]);
        }
        transaction
    }

    /// A value that can expire is taken to have, if its staging key is gone. It was not placed either way.
    fn judge(&self, outcome: Written<Vec<Reply>>) -> Result<Written<Swap>> {
        match outcome {
            Ok(replies) if replies.get(1) == Some(&Reply::Integer(0)) => Ok(Ok(Swap::Taken)),
            Ok(_) => Ok(Ok(Swap::Placed)),
            Err(refusal) if refusal != "ERR no such key" => Ok(Err(refusal)),
            Err(_) if self.expiry.is_some() || self.all_fields_expire => Ok(Ok(Swap::Expired)),
            Err(_) => Err(staging_is_lost()),
        }
    }
}

/// Swaps in those values that were staged, in one pipeline. The others keep their refusals.
pub fn swap_all(
    target: &mut Connection,
    values: Vec<Written<Staged>>,
    replace: bool,
) -> Result<Vec<Written<Swap>>> {
    let sent = Vec::from_iter(
        values.into_iter().map(|value| value.map(|it| (it.renaming(target, replace).commit(), it))),
    );
    let finish = |sent: Written<(Pending, Staged)>| match sent {
        Ok((pending, staged)) => staged.judge(pending.outcome(target)?),
        Err(refusal) => Ok(Err(refusal)),
    };
    sent.into_iter().map(finish).collect()
}

/// Deletes staging keys, so that no swap of them can land any more.
pub fn revoke(target: &mut Connection, stagings: &[impl AsRef<[u8]>]) -> Result<()> {
    stagings.iter().for_each(|staging| target.send(&[b"DEL", staging.as_ref()]));
    stagings.iter().try_for_each(|_| target.expect().map(drop))
}

/// Deletes real keys. Each is replaced by a staged marker, and deleted only if it then is that marker.
pub fn delete(target: &mut Connection, keys: &[Bytes]) -> Result<()> {
    let mut left = Vec::from_iter(keys);
    while !left.is_empty() {
        let markers = Vec::from_iter(left.drain(..).map(|key| (key, new_staging_key(key))));
        markers.iter().for_each(|(_, it)| target.send(&[b"SET", it, it, b"EX", STAGING_LIFE]));
        let mut staged = Vec::new();
        for (key, marker) in markers {
            match target.answer()? {
                Ok(_) => staged.push((key, marker)),
                Err(refusal) if refusal.starts_with("OOM") => left.push(key),
                Err(refusal) => return Err(unexpected(&target.screen(Reply::error(refusal))?)),
            }
        }
        let sent = Vec::from_iter(staged.iter().map(|(key, marker)| {
            let mut transaction = Transaction::open(target, marker);
            transaction.on_staging(b"RENAME", &[key]);
            transaction.send(&[b"DELIFEQ", key, marker]);
            transaction.commit()
        }));
        for pending in sent {
            pending.outcome(target)?.map_err(not_deleted)?;
        }
        let singles = left.split_off(left.len().saturating_sub(SINGLE_DELETIONS));
        singles.into_iter().try_for_each(|key| delete_watched(target, key))?;
    }
    Ok(())
}

/// This needs no room for a marker, but takes a commit for each key. The next change of the key revokes it.
fn delete_watched(target: &mut Connection, key: &[u8]) -> Result<()> {
    target.call(&[b"WATCH", key])?;
    let mut transaction = Transaction::open(target, key);
    // The items of a deleted schedule would pass for a scheduler's take, and those of an expired one do not.
    transaction.send(&[b"PEXPIREAT", key, b"1"]);
    let replies = transaction.commit().outcome(target)?.map_err(not_deleted)?;
    if replies.is_empty() { Err(not_deleted("something is writing it".into())) } else { Ok(()) }
}

fn not_deleted(why: String) -> Failure {
    Failure::Passing(format!("Waybill did not delete a key: {why}"))
}
