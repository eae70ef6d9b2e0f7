//! `XGROUP`, and what the commands of groups share.

use super::{current, ids};
use crate::access::{Place, Writer};
use crate::command::{Outcome, WriteFn, fits_arity};
use crate::commands::args::{integer, is};
use crate::commands::count;
use crate::errors::{self, error, quote};
use crate::meter::Excess;
use crate::value::{ConsumerGroup, Cursor, Entry, Stream, StreamId};
use bytes::Bytes;
use level::Level;
use resp::Reply;

const HELP: [&str; 7] = [
    "XGROUP <subcommand> [<arg> ...]. Subcommands are:",
    "CREATE key group <id | $> [MKSTREAM] [ENTRIESREAD count]",
    "SETID key group <id | $> [ENTRIESREAD count]",
    "DESTROY key group",
    "CREATECONSUMER key group consumer",
    "DELCONSUMER key group consumer",
    "HELP",
];

const NO_KEY: Reply = error(
    "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the \
     MKSTREAM option to create an empty stream automatically.",
);

pub fn no_key_or_group(key: &[u8], group: &[u8], ending: &str) -> Reply {
    let (key, group) = (quote(key), quote(group));
    Reply::error(format!("NOGROUP No such key '{key}' or consumer group '{group}'{ending}"))
}

pub fn no_group(key: &[u8], group: &[u8]) -> Reply {
    let (key, group) = (quote(key), quote(group));
    Reply::error(format!("NOGROUP No such consumer group '{group}' for key name '{key}'"))
}

pub fn no_such_form(command: &str, verb: &[u8]) -> Reply {
    let verb = quote(verb);
    Reply::error(format!(
        "ERR unknown subcommand or wrong number of arguments for '{verb}'. Try {command} HELP."
    ))
}

/// The stream at `place` and its group of this name, if there are both.
pub fn find<'a>(
    db: &'a Writer,
    place: Place,
    name: &[u8],
) -> Result<Option<(&'a Stream, &'a ConsumerGroup)>, Reply> {
    db.charge_request(ConsumerGroup::change_cost(name.len(), db.prices()) / 4);
    Ok(current(db, place)?.and_then(|stream| Some((stream, stream.group(name)?))))
}

/// Changes a group that has been found. With `Err`, `change` must have changed nothing.
pub fn edit<R>(
    db: &mut Writer,
    place: Place,
    name: &[u8],
    change: impl FnOnce(&mut ConsumerGroup) -> Result<R, Reply>,
) -> Result<R, Reply> {
    let counting = |group: &mut ConsumerGroup| {
        let before = group.consumer_count();
        Ok((change(group)?, group.consumer_count() > before))
    };
    let (result, has_new_consumer) = super::edit(db, place, |stream| {
        stream.edit_group(name, counting).expect("the caller has found it")
    })?;
    db.context.effects.changed.note_group(name);
    if has_new_consumer {
        db.context.mention(crate::Kind::Stream, "xgroup-createconsumer", place.key);
    }
    Ok(result)
}

pub fn xgroup(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let verb = quote(&args[1]).to_lowercase();
    let (arity, run): (i32, WriteFn) = match verb.as_str() {
        "create" => (-5, create),
        "setid" => (-5, set_id),
        "destroy" => (4, destroy),
        "createconsumer" => (5, create_consumer),
        "delconsumer" => (5, delete_consumer),
        "help" => (2, |_, _| Ok(Reply::Array(HELP.map(Reply::simple).into()))),
        _ => {
            let verb = quote(&args[1]);
            return Err(Reply::error(format!("ERR unknown subcommand '{verb}'. Try XGROUP HELP.")));
        }
    };
    if fits_arity(arity, args) {
        run(db, args)
    } else {
        Err(errors::arity(&format!("xgroup|{verb}")))
    }
}

#[derive(Default)]
struct Options {
    makes_stream: bool,
    entries_read: Option<u64>,
}

impl Options {
    fn parse(args: &[Bytes], may_make_stream: bool) -> Result<Options, Reply> {
        let (mut options, mut words) = (Options::default(), args[5..].iter());
        while let Some(word) = words.next() {
            if may_make_stream && is(word, "mkstream") {
                options.makes_stream = true;
            } else if let Some(number) = words.next().filter(|_| is(word, "entriesread")) {
                options.entries_read = match integer(number)? {
                    ..-1 => return Err(error("ERR value for ENTRIESREAD must be positive or -1")),
                    number => u64::try_from(number).ok(),
                };
            } else {
                return Err(no_such_form("XGROUP", &args[1]));
            }
        }
        Ok(options)
    }

    fn cursor(
        &self,
        stream: &Stream,
        id: &[u8],
        parse: fn(&[u8]) -> Result<StreamId, Reply>,
    ) -> Result<Cursor, Reply> {
        let last_id = if id == b"$" { stream.marks().last_id } else { parse(id)? };
        Ok(Cursor {
            last_id,
            entries_read: self.entries_read.map(|it| it.min(stream.marks().added)),
        })
    }
}

/// Refuses to add a name to a full shard. A consumer that reads is made regardless, since it drains the shard.
fn require_room(db: &Writer, name: &[u8]) {
    if db.meter().room() < level::fixed::size::GROUP + name.len() {
        db.meter().stop(Excess::Memory);
    }
}

fn existing<'a>(
    db: &'a Writer,
    place: Place,
    name: &[u8],
) -> Result<(&'a Stream, &'a ConsumerGroup), Reply> {
    current(db, place)?.ok_or(NO_KEY)?;
    find(db, place, name)?.ok_or_else(|| no_group(place.key, name))
}

fn create(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (options, name) = (Options::parse(args, true)?, &args[3]);
    let (place, mut fresh) = (db.place(&args[2])?, Stream::default());
    let found = current(db, place)?;
    let stream = found.or(options.makes_stream.then_some(&fresh)).ok_or(NO_KEY)?;
    if args.len() > 8 {
        return Err(no_such_form("XGROUP", &args[1]));
    }
    let cursor = options.cursor(stream, &args[4], ids::exact)?;
    if find(db, place, name)?.is_some() {
        return Err(error("BUSYGROUP Consumer Group name already exists"));
    }
    require_room(db, name);
    if found.is_some() {
        db.edit(place, |entry| entry.stream_mut().map(|stream| stream.add_group(name, cursor)))?;
    } else {
        fresh.add_group(name, cursor);
        db.put(place, Entry::of_stream(db.label(place, None), fresh));
    }
    Ok(Reply::OK)
}

fn set_id(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (options, place) = (Options::parse(args, false)?, db.place(&args[2])?);
    let (stream, _) = existing(db, place, &args[3])?;
    if args.len() > 7 {
        return Err(no_such_form("XGROUP", &args[1]));
    }
    let cursor = options.cursor(stream, &args[4], |id| ids::inclusive(id, 0))?;
    edit(db, place, &args[3], |group| {
        group.cursor = cursor;
        Ok(Reply::OK)
    })
}

fn destroy(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[2])?;
    current(db, place)?.ok_or(NO_KEY)?;
    find(db, place, &args[3])?.ok_or(count(0))?;
    super::edit(db, place, |stream| {
        stream.remove_group(&args[3]);
        Ok(())
    })?;
    db.context.effects.changed.note_group(&args[3]);
    Ok(count(1))
}

fn create_consumer(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, name) = (db.place(&args[2])?, &args[4]);
    db.charge_request(ConsumerGroup::change_cost(name.len(), db.prices()));
    let (stream, group) = existing(db, place, &args[3])?;
    let now = stream.now(db.present());
    if group.consumer(name).is_some() {
        return Err(count(0));
    }
    require_room(db, name);
    edit(db, place, &args[3], |group| {
        group.visit(name, |times| times.seen = now);
        Ok(count(1))
    })
}

fn delete_consumer(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, name) = (db.place(&args[2])?, &args[4]);
    let pending = existing(db, place, &args[3])?.1.consumer(name).ok_or(count(0))?.pending_count();
    let (meter, each) = (db.meter(), ConsumerGroup::change_cost(name.len(), db.prices()));
    let mut work = (pending + 1).saturating_mul(each);
    if meter.level().reaches(Level::FOURTH) && meter.may_be_long() {
        // The entries go in the order of their ids, so a long run of them finds the trees warm.
        let cold = work.min(meter.limits().script_work());
        work = cold + (work - cold) / 100 * db.prices().warm_percent();
    }
    meter.charge(work);
    edit(db, place, &args[3], |group| {
        group.remove_consumer(name);
        Ok(count(pending))
    })
}
