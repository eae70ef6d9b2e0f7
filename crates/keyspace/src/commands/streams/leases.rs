//! Leases on the jobs of a list: `WB.TAKE`, `WB.DONE`, `WB.DEFER` and `WB.LATER`.
//!
//! A job that has been taken or delayed is an entry of a stream, and is pending in that stream's group
//! [`LEASES`]. Its entry's id is its *token*, its time of delivery says when it is *due*, and its count of deliveries
//! is that of its tries. So moves, backups and rollbacks carry leases as they do any stream.
//!
//! A lease that ends changes nothing. Only the next take does, which gives the job a new entry and so a new token.

use bytes::Bytes;
use resp::Reply;
use std::time::Duration;

use super::follow::{blocking_time, millis};
use super::{Page, current, edit, edit_plainly, new_tie, time_in};
use crate::access::{Place, Reader, Writer};
use crate::collections::End;
use crate::command::{BLOCK_MILLIS_MAX, Command, Outcome};
use crate::commands::args::{self, at_least, is};
use crate::commands::idle::only_if;
use crate::commands::lists;
use crate::errors::{SYNTAX, error};
use crate::meter::Meter;
use crate::needs::{Need, Needs};
use crate::taken::Origin;
use crate::value::{ConsumerGroup, Cursor, Entry, Kind, Stream, StreamId};

pub const LEASES: &[u8] = b"wb.leases";

/// The group's two consumers, by which `XPENDING` counts the jobs.
const TAKEN: &[u8] = b"taken";
pub const LATER: &[u8] = b"later";

/// The one field of a job's entry.
const FIELD: Bytes = Bytes::from_static(b"item");

const STALE: Reply =
    error("STALE the job is done or has been taken again, so the request changed nothing");

/// The arguments of `WB.TAKE`.
struct Take<'a> {
    list: &'a Bytes,
    taken: &'a Bytes,
    lease_millis: u64,
    count: usize,
    block_millis: Option<u64>,
    /// How many tries a job gets, and the list to which it then goes.
    tries: Option<(u64, &'a Bytes)>,
}

impl<'a> Take<'a> {
    fn parse(args: &'a [Bytes]) -> Result<Take<'a>, Reply> {
        let [_, list, taken, lease, options @ ..] = args else { return Err(SYNTAX) };
        let lease_millis =
            length(lease, 1, "ERR a lease must be a positive number of milliseconds")?;
        let mut take =
            Take { list, taken, lease_millis, count: 1, block_millis: None, tries: None };
        let mut words = options.iter();
        while let Some(word) = words.next() {
            let value = args::value(&mut words)?;
            if is(word, "count") {
                take.count = at_least(value, 1, "ERR count should be greater than 0")?;
            } else if is(word, "block") {
                take.block_millis = Some(millis(value)?);
            } else if is(word, "tries") {
                let most = at_least(value, 1, "ERR tries should be greater than 0")?;
                take.tries = Some((most as u64, args::value(&mut words)?));
            } else {
                return Err(SYNTAX);
            }
        }
        if list == taken || take.tries.is_some_and(|(_, dead)| dead == list || dead == taken) {
            return Err(error("ERR the waiting, taken and dead jobs each need a key of their own"));
        }
        Ok(take)
    }
}

/// A length of time, cut to a century so that it can be added to any date.
fn length(arg: &[u8], least: usize, complaint: &'static str) -> Result<u64, Reply> {
    Ok((at_least(arg, least, complaint)? as u64).min(BLOCK_MILLIS_MAX))
}

fn delay(arg: &[u8]) -> Result<u64, Reply> {
    length(arg, 0, "ERR a delay must be a number of milliseconds, and not negative")
}

/// The list for the jobs that have had all their tries, if a `WB.TAKE` names one.
pub fn dead_list(args: &[Bytes]) -> Option<&Bytes> {
    Some(Take::parse(args).ok()?.tries?.1)
}

pub fn timeout(args: &[Bytes]) -> Result<Option<Duration>, Reply> {
    Ok(blocking_time(Take::parse(args)?.block_millis))
}

pub fn needs<'a>(_: &Command, args: &'a [Bytes]) -> Needs<'a> {
    let take = Take::parse(args).ok().filter(|it| it.block_millis.is_some());
    let needs = take.map(|it| [(it.list, Need::Item(Kind::List)), (it.taken, Need::DueJob)]);
    needs.into_iter().flatten().collect()
}

/// Gives out the tokens for `count` new entries. A token is the order time in microseconds, unless that has been
/// used, so tokens go on rising even if the stream is deleted.
fn first_token(db: &Writer, stream: Option<&Stream>, count: usize) -> Result<u64, Reply> {
    let last = stream.map_or(0, |it| it.marks().last_id.millis());
    let first = db.order_micros().max(last.saturating_add(1));
    let fits = first.saturating_add(count as u64) <= i64::MAX as u64;
    fits.then_some(first).ok_or(error("ERR the stream's last ID is too high for a token"))
}

fn add_job(stream: &mut Stream, token: u64, item: Bytes, (now, due): (u64, u64), tries: u64) {
    let id = StreamId::new(token, 0);
    stream.append(id, &[FIELD, item]);
    // No `XREADGROUP` of this group gets the entry.
    let cursor = Cursor { last_id: id, entries_read: Some(stream.marks().added) };
    let owner = if tries == 0 { LATER } else { TAKEN };
    stream.add_group(LEASES, cursor);
    stream.edit_group(LEASES, |group| {
        group.cursor = cursor;
        group.visit(owner, |times| (times.seen, times.active) = (now, Some(now)));
        group.assign(id, Some(owner), due, tries);
    });
}

fn remove_job(stream: &mut Stream, id: StreamId) {
    stream.take_out(id);
    stream.edit_group(LEASES, |group| group.forget(id));
}

/// The work of adding, changing or removing a job's pending entry.
fn pending_cost(db: &Writer) -> usize {
    ConsumerGroup::change_cost(LEASES.len() + TAKEN.len(), db.prices())
}

/// Changes the stream at `place`, which is made if it is not there.
fn edit_or_make(
    db: &mut Writer,
    place: Place,
    change: impl FnOnce(&mut Stream),
) -> Result<(), Reply> {
    let tie = new_tie(db);
    let change = |stream: &mut Stream| {
        stream.change_tied(tie, |it| {
            change(it);
            Ok(())
        })
    };
    if db.get(place).is_some() {
        return edit_plainly(db, place, change).map(drop);
    }
    let mut stream = Stream::default();
    change(&mut stream)?;
    db.put(place, Entry::of_stream(db.label(place, None), stream));
    Ok(())
}

/// What a take finds among the jobs that are due.
#[derive(Default)]
struct Due {
    /// The entries to remove, with any pending ones whose entries someone has deleted.
    ids: Vec<StreamId>,
    /// The items to lease again, each with the tries that it has had.
    jobs: Vec<(Bytes, u64)>,
    dead: Vec<Bytes>,
}

fn find_due(db: &Writer, stream: &Stream, take: &Take, now: u64, page: &mut Page) -> Due {
    let mut due = Due::default();
    let Some(group) = stream.group(LEASES) else { return due };
    // Once it has buried all that it can afford, it only looks for a job to hand out.
    let mut is_searching = false;
    for (date, id) in group.line() {
        is_searching |= page.spare_one(db);
        if date > now || !page.has_room(db) || is_searching && !page.may_search(db) {
            break;
        }
        let tries = group.pending(id).expect("it is in line").deliveries;
        let has_tries = take.tries.is_none_or(|(most, _)| tries < most);
        if is_searching && !has_tries {
            db.charge_request(db.prices().lookup());
            continue;
        }
        // As with a pop, the first job is never refused for its size.
        let own = Meter::for_part(db.meter().level(), usize::MAX);
        let item =
            stream.find(id, &own).and_then(|it| it.strings().last()).map(Bytes::copy_from_slice);
        db.charge_request(2 * own.work() + stream.deletion_cost(db.prices()) + pending_cost(db));
        due.ids.push(id);
        match item {
            Some(item) if has_tries => {
                page.add(db);
                due.jobs.push((item, tries));
            }
            item => {
                page.pass_over(db);
                due.dead.extend(item);
            }
        }
    }
    due
}

pub fn take(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let take = Take::parse(args)?;
    let (source, target) = (db.place(take.list)?, db.place(take.taken)?);
    let list = db.get(source).map(Entry::list).transpose()?;
    let stream = current(db, target)?;
    if let Some((_, dead)) = take.tries {
        db.get(db.place(dead)?).map(Entry::list).transpose()?;
    }
    let now = time_in(db, stream);
    // A backlog of any size can be worked off, since a take returns fewer jobs before it costs too much.
    let mut page = Page::new(db, LEASES.len() + TAKEN.len());
    page.begin(take.count, db);
    let Due { ids, mut jobs, dead } =
        stream.map_or_else(Due::default, |it| find_due(db, it, &take, now, &mut page));
    let mut fresh = 0;
    page.spare_one(db);
    for item in list.into_iter().flat_map(|it| it.unmetered()) {
        if !page.has_room(db) {
            break;
        }
        db.charge_request(3 * db.prices().copy(item.len()) + db.prices().copy(take.list.len()));
        page.add(db);
        page.note_new_pending();
        fresh += 1;
    }
    if ids.is_empty() && fresh == 0 {
        return Ok(Reply::NilArray);
    }
    let first = first_token(db, stream, jobs.len() + fresh)?;

    // Whatever shrinks comes first, so that a full shard counts only the difference.
    if fresh > 0 {
        let pop = |entry: &mut Entry| {
            entry
                .list_mut()
                .map(|mut list| Vec::from_iter((0..fresh).filter_map(|_| list.pop(End::Left))))
        };
        let items = db.edit(source, pop)?.unwrap_or_default();
        db.moving_to(take.taken, |db| {
            items
                .iter()
                .for_each(|item| db.context.carried.history.note(source.key, Origin::List, item));
        });
        jobs.extend(items.into_iter().map(|item| (item, 0)));
    }
    let mut replies = Vec::with_capacity(jobs.len());
    edit_or_make(db, target, |stream| {
        ids.into_iter().for_each(|id| remove_job(stream, id));
        for (token, (item, tries)) in (first..).zip(jobs) {
            let tries = super::consume::one_more(tries);
            add_job(stream, token, item.clone(), (now, now + take.lease_millis), tries);
            let [token, tries] = [token, tries].map(|it| Reply::Integer(it as i64));
            replies.push(Reply::Array(vec![token, Reply::Bulk(item), tries]));
        }
    })?;
    if let Some((_, key)) = take.tries.filter(|_| !dead.is_empty()) {
        lists::push(db, key, End::Right, &dead)?;
    }
    Ok(if replies.is_empty() { Reply::NilArray } else { Reply::Array(replies) })
}

/// See [`crate::commands::idle`].
pub fn idle(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let take = Take::parse(args)?;
    if let Some((_, dead)) = take.tries {
        db.get(dead)?.map(Entry::list).transpose()?;
    }
    let stream = db.get(take.taken)?.map(Entry::stream).transpose()?;
    let first = stream.and_then(|it| it.group(LEASES)?.line().next());
    let is_any_due = first.zip(stream).is_some_and(|((due, _), it)| due <= it.now(db.present()));
    only_if(!is_any_due && db.get(take.list)?.is_none(), Reply::NilArray)
}

/// The job that has this token now. If there is none, the whole script or transaction is undone.
fn find_job(db: &Writer, place: Place, token: &[u8]) -> Result<StreamId, Reply> {
    // `XRANGE` shows a token as the id of an entry.
    let bare =
        token.strip_suffix(b"-0").filter(|_| db.meter().level().reaches(level::Level::THIRD));
    let token = resp::parse_integer(bare.unwrap_or(token)).and_then(|it| u64::try_from(it).ok());
    let token =
        token.ok_or_else(|| db.meter().refuse(error("ERR a token is a positive integer")))?;
    let id = StreamId::new(token, 0);
    let stream = current(db, place).map_err(|error| db.meter().refuse(error))?;
    db.charge_request(pending_cost(db) + stream.map_or(0, |it| it.deletion_cost(db.prices())));
    let is_pending =
        |it: &Stream| it.group(LEASES).is_some_and(|group| group.pending(id).is_some());
    match stream.is_some_and(|it| is_pending(it) && it.has(id, db.meter())) {
        true => Ok(id),
        false => Err(db.meter().refuse(STALE)),
    }
}

pub fn done(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    let id = find_job(db, place, &args[2])?;
    edit(db, place, |stream| {
        remove_job(stream, id);
        Ok(Reply::OK)
    })
}

pub fn defer(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let delay = delay(&args[3]).map_err(|error| db.meter().refuse(error))?;
    let place = db.place(&args[1])?;
    let (id, due) = (find_job(db, place, &args[2])?, time_in(db, current(db, place)?) + delay);
    super::groups::edit(db, place, LEASES, |group| {
        let job = group.pending(id).expect("it has been found").clone();
        group.assign(id, job.owner.as_deref(), due, job.deliveries);
        Ok(Reply::OK)
    })
}

pub fn later(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (delay, place) = (delay(&args[2])?, db.place(&args[1])?);
    let stream = current(db, place)?;
    let (token, now) = (first_token(db, stream, 1)?, time_in(db, stream));
    db.charge_request(pending_cost(db));
    edit_or_make(db, place, |stream| {
        add_job(stream, token, args[3].clone(), (now, now + delay), 0)
    })?;
    Ok(Reply::OK)
}
