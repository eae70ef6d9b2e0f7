//! The replies of writes that would change nothing, by which those can be answered as reads.
//!
//! Each function knows only the usual forms of its command. It fails for any other, and the write then goes through the log.

use bytes::Bytes;
use cluster::Database;
use resp::Reply;
use timestamp::Time;

use super::args::{at_least, integer, is};
use crate::access::{Reader, Reading};
use crate::command::{Command, Outcome};
use crate::{Keyspace, Meter};

impl Command {
    /// Whether it is a write that often changes nothing, and that [`Keyspace::read_if_idle`] knows.
    #[inline]
    pub fn may_be_idle(&self, args: &[Bytes]) -> bool {
        self.idle.is_some_and(|(test, _)| test(args))
    }
}

impl Keyspace {
    /// What a write would answer at `time`, if it is known to change nothing.
    pub fn read_if_idle(
        &self,
        database: Database,
        command: &Command,
        args: &[Bytes],
        time: Time,
        meter: &Meter,
    ) -> Option<Reading> {
        let (_, reply) = command.idle?;
        command.admit(args, meter).ok()?;
        let mut reader = Reader::new(self, database, time.nanos(), 0, meter);
        // It says only that there is nothing to do, which held at any earlier time too.
        let reply = reply(&mut reader, args).ok()?;
        Some(Reading { counts_time: false, ..reader.finish(reply) })
    }
}

pub fn only_if(is_idle: bool, reply: Reply) -> Outcome {
    if is_idle { Ok(reply) } else { Err(Reply::Nil) }
}

fn if_absent(db: &mut Reader, keys: &[Bytes], reply: Reply) -> Outcome {
    keys.iter().try_fold(reply, |reply, key| only_if(db.get(key)?.is_none(), reply))
}

fn with_or_without_count(db: &mut Reader, args: &[Bytes], [lone, counted]: [Reply; 2]) -> Outcome {
    match &args[2..] {
        [] => if_absent(db, &args[1..2], lone),
        [count] => at_least(count, 1, "").and_then(|_| if_absent(db, &args[1..2], counted)),
        _ => Err(Reply::Nil),
    }
}

pub fn pop(db: &mut Reader, args: &[Bytes]) -> Outcome {
    with_or_without_count(db, args, [Reply::Nil, Reply::NilArray])
}

pub fn spop(db: &mut Reader, args: &[Bytes]) -> Outcome {
    with_or_without_count(db, args, [Reply::Nil, Reply::Set(Vec::new())])
}

pub fn zpop(db: &mut Reader, args: &[Bytes]) -> Outcome {
    with_or_without_count(db, args, [Reply::Array(Vec::new()), Reply::Array(Vec::new())])
}

/// `LMOVE` and `RPOPLPUSH`.
pub fn lmove(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let reply = only_if(args[3..].iter().all(|it| is(it, "left") || is(it, "right")), Reply::Nil)?;
    if_absent(db, &args[1..2], reply)
}

pub fn lmpop(db: &mut Reader, args: &[Bytes]) -> Outcome {
    from_any(db, args, ["left", "right"])
}

pub fn zmpop(db: &mut Reader, args: &[Bytes]) -> Outcome {
    from_any(db, args, ["min", "max"])
}

fn from_any(db: &mut Reader, args: &[Bytes], ends: [&str; 2]) -> Outcome {
    let (keys, end) = match args[2..].split_at_checked(at_least(&args[1], 1, "")?) {
        Some((keys, [end])) => (keys, end),
        Some((keys, [end, word, count])) if is(word, "count") && integer(count)? > 0 => (keys, end),
        _ => return Err(Reply::Nil),
    };
    if_absent(db, keys, only_if(ends.iter().any(|it| is(end, it)), Reply::NilArray)?)
}

#[inline]
pub fn has_nx(args: &[Bytes]) -> bool {
    args.iter().skip(3).any(|it| is(it, "nx"))
}

pub fn set(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let is_life = |unit: &[u8], length: &[u8]| {
        (is(unit, "ex") || is(unit, "px")) && matches!(integer(length), Ok(1..=0xffff_ffff))
    };
    let is_usual = match &args[3..] {
        [nx] => is(nx, "nx"),
        [a, b, c] => is(a, "nx") && is_life(b, c) || is_life(a, b) && is(c, "nx"),
        _ => false,
    };
    only_if(is_usual && db.get(&args[1])?.is_some(), Reply::Nil)
}

pub fn setnx(db: &mut Reader, args: &[Bytes]) -> Outcome {
    only_if(db.get(&args[1])?.is_some(), Reply::Integer(0))
}
