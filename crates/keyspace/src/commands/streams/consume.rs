//! `XREADGROUP`, with which consumers share a stream's entries.

use super::follow::{Form, Request};
use super::groups::{self, no_key_or_group};
use super::{Page, entry_reply, id_reply, ids};
use crate::access::{Place, Writer};
use crate::command::{Command, Outcome};
use crate::errors::error;
use crate::needs::{Need, Needs};
use crate::value::{ConsumerGroup, Cursor, Record, Stream, StreamId};
use bytes::Bytes;
use resp::Reply;
use std::sync::Arc;

/// What `>` stands for. As in Redis, the highest id means the same.
const NEWS: StreamId = StreamId::MAX;

/// What a read does to a group. It is worked out first, while the read can still be refused.
#[derive(Default)]
struct Delivery {
    replies: Vec<Reply>,
    /// The entries that become the consumer's, and how often each has then been delivered.
    assigned: Vec<(StreamId, u64)>,
    /// Pending entries that were deleted from the stream.
    passed_over: Vec<StreamId>,
    cursor: Cursor,
}

/// One consumer's read of one stream.
struct Reading<'a> {
    stream: &'a Stream,
    group: &'a ConsumerGroup,
    page: &'a mut Page,
    db: &'a Writer<'a>,
    request: &'a Request<'a>,
    now: u64,
    delivery: Delivery,
}

fn position(arg: &[u8]) -> Result<StreamId, Reply> {
    match arg {
        b">" => Ok(NEWS),
        [sign @ (b'$' | b'+')] => Err(Reply::error(format!(
            "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of \
             this consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID \
             would just return an empty result set.",
            char::from(*sign)
        ))),
        id => ids::exact(id),
    }
}

/// A consumer that blocks waits for a new entry in any of its streams, and with `CLAIM` for an idle one too.
pub fn needs_of_consumer<'a>(_: &Command, args: &'a [Bytes]) -> Needs<'a> {
    let Ok(Request { keys, block_millis: Some(_), member: Some((group, _)), claim_idle, .. }) =
        Request::parse(args, Form::Group)
    else {
        return Needs::new();
    };
    let group = Arc::new(Bytes::copy_from_slice(group));
    let idle = claim_idle.map(|idle| Need::IdleEntry(group.clone(), idle));
    let needs = [Need::NewEntry(group)].into_iter().chain(idle);
    keys.iter().flat_map(|key| needs.clone().map(move |need| (key, need))).collect()
}

pub fn xreadgroup(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let mut request = Request::parse(args, Form::Group)?;
    let (group, consumer) =
        request.member.ok_or(error("ERR Missing GROUP option for XREADGROUP"))?;
    // A waiter must get through all its streams each time, or one of them could wake it in vain for ever.
    let visit = ConsumerGroup::change_cost(group.len() + consumer.len(), db.prices());
    if request.block_millis.is_some() && request.keys.len() * visit > db.limits().work() / 2 {
        return Err(db
            .meter()
            .refuse(error("ERR too many streams, or too long a name, to block on")));
    }
    let mut reads: Vec<(Place, StreamId)> = Vec::new();
    for (key, id) in request.keys.iter().zip(request.ids) {
        let place = db.place(key)?;
        groups::find(db, place, group)?
            .ok_or_else(|| no_key_or_group(key, group, " in XREADGROUP with GROUP option"))?;
        reads.push((place, position(id)?));
    }
    let mut found = Vec::new();
    let mut page = Page::new(db, group.len() + consumer.len());
    for (place, after) in reads {
        if page.is_overfull(db) {
            break;
        }
        let (stream, state) = groups::find(db, place, group)?.expect("it was found above");
        let now = stream.now(db.present());
        let delivery = Delivery { cursor: state.cursor, ..Delivery::default() };
        page.begin(request.count.unwrap_or(usize::MAX), db);
        let mut reading =
            Reading { stream, group: state, page: &mut page, db, request: &request, now, delivery };
        if after == NEWS {
            request.claim_idle.inspect(|idle| reading.claim(*idle));
            reading.take_news();
        } else {
            reading.repeat(consumer, after);
        }
        let Delivery { replies, assigned, passed_over, cursor } = reading.delivery;
        groups::edit(db, place, group, |group| {
            group.cursor = cursor;
            group.visit(consumer, |times| {
                times.seen = now;
                times.active =
                    (after == NEWS && !assigned.is_empty()).then_some(now).or(times.active);
            });
            passed_over.into_iter().for_each(|id| group.pass_over(id));
            for (id, deliveries) in assigned {
                group.assign(id, Some(consumer), now, deliveries);
            }
            Ok(())
        })?;
        if after != NEWS || !replies.is_empty() {
            found.push((Reply::bulk(place.key), Reply::Array(replies)));
        }
        // As in Redis, a stream whose history is read ends the claims.
        request.claim_idle = request.claim_idle.filter(|_| after == NEWS);
    }
    Ok(if found.is_empty() { Reply::NilArray } else { Reply::Keyed(found) })
}

impl Reading<'_> {
    /// Takes over the entries that have been pending for `least_idle` milliseconds.
    fn claim(&mut self, least_idle: u64) {
        for (since, id) in self.group.line() {
            let idle = self.now.saturating_sub(since);
            if idle < least_idle {
                return;
            } else if !self.page.has_room(self.db) {
                return self.claim_behind_deleted(least_idle);
            }
            let deliveries = self.group.pending(id).expect("it is in line").deliveries;
            match self.stream.find(id, self.db.meter()) {
                Some(record) => {
                    self.show(record, idle, deliveries);
                    self.delivery.assigned.push((id, one_more(deliveries)));
                }
                None => {
                    self.page.pass_over(self.db);
                    self.delivery.passed_over.push(id);
                }
            }
        }
    }

    /// Looks for one idle entry if the page was spent on deleted ones. It goes by id, and so steps over any run of those at once.
    fn claim_behind_deleted(&mut self, least_idle: u64) {
        if !self.db.meter().level().reaches(level::Level::FOURTH) || !self.page.spare_one(self.db) {
            return;
        }
        let mut from = Some(StreamId::MIN);
        while let Some(first) = from.filter(|_| self.page.may_search(self.db))
            && let Some(record) =
                self.stream.ascending(first, StreamId::MAX, self.db.meter()).next()
            && let Some((id, pending)) = self.group.pending_from(record.id()).next()
        {
            self.db.charge_request(self.db.prices().lookup());
            let idle = self.now.saturating_sub(pending.since);
            if id == record.id() && idle >= least_idle {
                self.show(record, idle, pending.deliveries);
                return self.delivery.assigned.push((id, one_more(pending.deliveries)));
            }
            from = if id == record.id() { id.next() } else { Some(id) };
        }
    }

    fn take_news(&mut self) {
        if !self.stream.has_news(self.group) {
            return;
        }
        let first = self.group.cursor.last_id.next().expect("an entry has a higher id");
        let mut records = self.stream.ascending(first, StreamId::MAX, self.db.meter());
        self.page.spare_one(self.db);
        while self.page.has_room(self.db)
            && let Some(record) = records.next()
        {
            self.show(record, 0, 0);
            self.delivery.cursor = self.stream.advance(self.delivery.cursor, record.id());
            if !self.request.no_ack {
                self.page.note_new_pending();
                self.delivery.assigned.push((record.id(), 1));
            }
        }
    }

    /// Delivers the consumer's own pending entries again.
    fn repeat(&mut self, consumer: &[u8], after: StreamId) {
        let first = after.next().expect("the highest id asks for news");
        for id in self.group.consumer(consumer).into_iter().flat_map(|it| it.pending_from(first)) {
            if !self.page.has_room(self.db) {
                return;
            }
            self.page.add(self.db);
            let Some(record) = self.stream.find(id, self.db.meter()) else {
                self.delivery.replies.push(Reply::Array(vec![id_reply(id), Reply::NilArray]));
                continue;
            };
            self.delivery.replies.push(Reply::Array(entry_reply(record)));
            let deliveries = self.group.pending(id).expect("its owner has it").deliveries;
            self.delivery.assigned.push((id, one_more(deliveries)));
        }
    }

    fn show(&mut self, record: Record, idle: u64, earlier_deliveries: u64) {
        self.page.add(self.db);
        let mut reply = entry_reply(record);
        if self.request.claim_idle.is_some() {
            reply.extend([idle, earlier_deliveries].map(|it| Reply::Integer(it as i64)));
        }
        self.delivery.replies.push(Reply::Array(reply));
    }
}

/// A count of deliveries stays at the highest number that a reply can have.
pub fn one_more(deliveries: u64) -> u64 {
    deliveries.saturating_add(1).min(i64::MAX as u64)
}
