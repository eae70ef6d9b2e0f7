//! A gateway's view of one shard: which replica to use, and what is outstanding there.
//!
//! Reads go to the nearest replica that serves, and writes to the nearest whose lane is open. Only
//! the nearest is kept connected; the others are dialled when it falters and there is work. A
//! region's whole load may be too much for the next nearest, so some gateways then go farther.

mod deliveries;
mod grants;
mod link;
mod reads;
mod recent;
mod session;
mod stamps;
mod waiters;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use wire::{Answer, Attach, OpId, ReceiptId, Request, Reserve, Response, SESSION_LIFE, Time};

use crate::context::Outputs;
use crate::{ClientId, Config, Event, ReplicaId};
use link::Link;
pub use reads::ReadRequest;
use reads::Reads;
use recent::Recent;
use session::Session;
pub use session::{COPY_LIFE, Write};
use stamps::Stamps;

/// Silence that prompts a ping. A read is answered at once, and a write after a commit.
const QUIET_FOR_READS: Duration = Duration::from_millis(30);
const QUIET_FOR_WRITES: Duration = Duration::from_millis(170);
const QUIET_FOR_STATUS: Duration = Duration::from_millis(500);

/// After this long without a replica to write through, writes are refused without waiting.
const OUTAGE: Duration = Duration::from_millis(1400);

/// How long held writes wait for the nearest replica to catch up, once a farther one takes writes.
const CATCH_UP: Duration = Duration::from_secs(30);

/// A round trip that is too long for other shards to wait for.
const FAR: Duration = Duration::from_millis(25);

/// The queueing for which a gateway leaves a detour: the first, plus up to seven times the second.
/// If all left together, they would only crowd the next replica.
const TOLERANCE: Duration = Duration::from_millis(100);
const TOLERANCE_STEP: Duration = Duration::from_millis(25);

/// How long after the last demand the farther replicas are still dialled, and still kept.
const DIAL_FOR: Duration = Duration::from_secs(3);
const KEEP_FOR: Duration = Duration::from_secs(30);

/// The part of a client's command that an op or a read stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Owner {
    pub client: ClientId,
    pub entry: u64,
    pub part: u32,
}

pub struct Completion {
    pub owner: Owner,
    pub result: Completed,
}

pub enum Completed {
    Read {
        reply: Bytes,
        stamp: Time,
        valid_until: Time,
    },
    Unanswerable,
    /// With a receipt if the reply holds popped items.
    Applied {
        reply: Bytes,
        time: Time,
        receipt: Option<ReceiptId>,
    },
    Parked {
        op: OpId,
        time: Time,
    },
    /// It did nothing, and never will. That was decided this long ago.
    Void {
        age: Duration,
    },
    /// The shard has been out of reach for so long that it may have forgotten. If the op takes
    /// effect, it is by this time.
    Forgotten {
        lapses_at: Time,
    },
}

impl Completed {
    fn read(Answer { reply, stamp, valid_until, .. }: Answer) -> Completed {
        Completed::Read { reply, stamp, valid_until }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reservation {
    None,
    /// Asked for through this link.
    Held(usize),
    /// Asked for, but batches have been sent again since.
    Spoilt(usize),
    Running(usize),
}

pub struct Shard {
    /// Nearest first.
    links: Vec<Link>,
    session: Session,
    reads: Reads,
    recent: Recent,
    /// The link to which the session is attached.
    route: Option<usize>,
    /// Batches sent on the route may have been dropped.
    must_resend: bool,
    is_open: bool,
    reservation: Reservation,
    stamps: Stamps,
    /// Batches below this one may hold ops that could not be sent again.
    pinned_below: u64,
    /// Clients whose next write waits for this shard, and when each last sent one.
    blocked: BTreeMap<ClientId, Duration>,
    last_demand: Option<Duration>,
    /// Since when writes have been wanted and impossible.
    closed_since: Option<Duration>,
    /// Since when writes have gone to a replica other than the nearest.
    detoured_since: Option<Duration>,
    tolerance: Duration,
    pub is_touched: bool,
}

impl Shard {
    pub fn new(shard: usize, config: &Config, session: u64) -> Shard {
        let lanes = &config.routes[shard];
        Shard {
            links: lanes.iter().map(|&lane| Link::new(ReplicaId { shard, lane })).collect(),
            session: Session::new(session, &config.name),
            reads: Reads::default(),
            recent: Recent::new(config.share_reads_for),
            route: None,
            must_resend: false,
            is_open: false,
            reservation: Reservation::None,
            stamps: Stamps::default(),
            pinned_below: 0,
            blocked: BTreeMap::new(),
            last_demand: None,
            closed_since: None,
            detoured_since: None,
            tolerance: TOLERANCE + TOLERANCE_STEP * (config.index % 8) as u32,
            is_touched: false,
        }
    }

    // What clients ask for.

    /// The answer to a read that need not be sent, because another connection has just asked.
    pub fn recall(&self, now: Duration, request: &ReadRequest) -> Option<Completion> {
        Some(Completion { owner: request.owner, result: self.recent.find(now, request)? })
    }

    pub fn read(&mut self, now: Duration, request: ReadRequest, outputs: &mut Outputs) {
        self.reads.begin(now, request, &mut self.links, outputs);
    }

    /// Whether some replica takes this gateway's writes.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether [`Shard::write`] may be called, outside a run.
    pub fn is_ready(&self) -> bool {
        self.is_open && self.reservation == Reservation::None && self.session.has_room()
    }

    pub fn is_in_run(&self) -> bool {
        matches!(self.reservation, Reservation::Running(_)) && self.session.has_room()
    }

    pub fn is_full(&self) -> bool {
        self.is_open && self.route.is_some_and(|route| self.links[route].status.full)
    }

    /// Whether writes have been impossible for so long that waiting is pointless.
    pub fn is_out(&self, now: Duration) -> bool {
        self.closed_since.is_some_and(|since| now >= since + OUTAGE)
    }

    /// Whether writes take a detour only until the nearest replica, which is alive, has caught up.
    pub fn is_healing(&self, now: Duration) -> bool {
        self.links[0].is_up() && self.detoured_since.is_some_and(|since| now < since + CATCH_UP)
    }

    /// Notes that a write was wanted. The client, if any, is woken when there is news for it.
    pub fn demand(&mut self, now: Duration, client: Option<(ClientId, Duration)>) {
        self.last_demand = Some(now);
        self.blocked.extend(client);
    }

    pub fn forget(&mut self, client: ClientId) {
        self.blocked.remove(&client);
    }

    pub fn abandon_reads(&mut self, is_awaited: impl Fn(Owner) -> bool) {
        self.reads.abandon(is_awaited, &mut self.links);
    }

    /// There may be room for only a few, so those that have gone longest without come first.
    pub fn take_unblocked(&mut self, now: Duration) -> impl Iterator<Item = ClientId> {
        if !self.blocked.is_empty() {
            self.last_demand = Some(now);
        }
        let mut unblocked = Vec::new();
        if self.is_ready() {
            unblocked.extend(std::mem::take(&mut self.blocked));
        }
        unblocked.sort_by_key(|&(_, last_sent)| last_sent);
        unblocked.into_iter().map(|(client, _)| client)
    }

    pub fn write(&mut self, now: Duration, write: Write, outputs: &mut Outputs) -> OpId {
        let id = self.session.push(write);
        if self.session.is_batch_full() {
            self.session.flush(now, &mut self.links[self.route.expect("it is ready")], outputs);
        }
        id
    }

    pub fn cancel(&mut self, op: OpId, timed_out: bool) {
        self.session.waiters.cancel(op, timed_out);
    }

    /// A write that has timed out takes effect by this order time, or never.
    pub fn lapsed_by(&mut self, now: Duration) -> Time {
        self.session.lapsed_by(now)
    }

    pub fn confirm(&mut self, receipt: ReceiptId) {
        self.session.deliveries.confirm(receipt);
    }

    pub fn doubt(&mut self, receipt: ReceiptId, undelivered: bool) {
        self.session.deliveries.doubt(receipt, undelivered);
    }

    /// Deals with a result that no client waits for any more.
    pub fn disown(&mut self, result: Completed) {
        self.session.disown(result);
    }

    // Order across shards.

    pub fn want_stamp(&mut self, seq: u64) {
        self.stamps.want(seq);
    }

    /// The floor for a write that must follow this batch, which then cannot be sent again.
    pub fn follow(&mut self, seq: u64) -> Option<Time> {
        let stamp = self.stamps.of(seq)?;
        self.pinned_below = self.pinned_below.max(seq + 1);
        Some(stamp)
    }

    /// How long a round is expected to take here, if that is more than a moment.
    pub fn lead(&self) -> Duration {
        self.route.map_or(Duration::ZERO, |route| self.links[route].lead())
    }

    pub fn is_far(&self) -> bool {
        self.lead() >= FAR
    }

    pub fn reserve(&mut self, now: Duration, reserve: Reserve, outputs: &mut Outputs) {
        let route = self.route.expect("only ready shards join a round");
        self.links[route].reserve(now, reserve, outputs);
        self.reservation = Reservation::Held(route);
    }

    pub fn holds_reservation(&self) -> bool {
        self.is_open && matches!(self.reservation, Reservation::Held(_))
    }

    pub fn begin_run(&mut self, time: Time) {
        self.reservation = Reservation::Running(self.route.expect("it holds a reservation"));
        self.session.run_time = Some(time);
    }

    pub fn release(&mut self, now: Duration, outputs: &mut Outputs) {
        use Reservation::{Held, Running, Spoilt};
        let reservation = std::mem::replace(&mut self.reservation, Reservation::None);
        let (Held(link) | Spoilt(link) | Running(link)) = reservation else { return };
        if reservation == Running(link) {
            self.session.flush(now, &mut self.links[link], outputs);
            self.session.run_time = None;
            self.pinned_below = self.session.next_seq();
        }
        self.links[link].send(Request::Release(()), outputs);
    }

    // What the network reports.

    pub fn handle_link_up(&mut self, now: Duration, lane: usize, outputs: &mut Outputs) {
        let link = self.position(lane);
        self.links[link].connected(now, outputs);
    }

    pub fn ping(&mut self, now: Duration, lane: usize, outputs: &mut Outputs) {
        let link = self.position(lane);
        if self.links[link].is_up() {
            self.links[link].ping(now, outputs);
        }
    }

    pub fn handle_link_down(&mut self, now: Duration, lane: usize) {
        self.lose_link(now, self.position(lane));
    }

    /// When the link's unanswered ping left, if it has one.
    pub fn pinged_at(&self, lane: usize) -> Option<Duration> {
        self.links[self.position(lane)].ping_sent
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        lane: usize,
        response: Response,
        outputs: &mut Outputs,
        completions: &mut Vec<Completion>,
    ) {
        let position = self.position(lane);
        let is_route = self.route == Some(position);
        let link = &mut self.links[position];
        if !link.hear(now, &response) {
            return;
        }
        match response {
            Response::Answer(answer) => {
                let Some(request) = self.reads.finish(answer.id, &mut self.links) else { return };
                let owner = request.owner;
                self.recent.note(now, request, &answer);
                completions.push(Completion { owner, result: Completed::read(answer) });
            }
            Response::Unanswerable(id) => self.reads.refuse(now, id, position, &mut self.links),
            Response::Outcomes(outcomes) if outcomes.is_sound() => {
                self.session.receive(now, link.clock(now), &outcomes, completions);
            }
            Response::Outcomes(_) => self.hang_up(now, position, outputs),
            Response::Rejected(serial) => self.must_resend |= self.session.is_current(serial),
            Response::Settled(serial) => self.session.deliveries.settled(serial),
            Response::Stamped(stamp) => self.stamps.note(stamp),
            Response::Reserved(_) | Response::Progress(()) => {}
            Response::Status(status) | Response::Pong(status) => {
                self.must_resend |= is_route && status.term != link.status.term;
                link.set_status(now, status);
            }
        }
        // Nothing more may be written until `steer` has sent the earlier batches again.
        self.is_open &= !self.must_resend;
    }

    // What the gateway drives.

    /// Watches the links, and gives up on what nobody waits for. True if work is outstanding.
    pub fn tick(
        &mut self,
        now: Duration,
        lost: Duration,
        is_awaited: impl Fn(Owner) -> bool,
        outputs: &mut Outputs,
        completions: &mut Vec<Completion>,
    ) -> bool {
        self.session.drop_abandoned(now, is_awaited);
        self.reads.expire(now, self.is_out(now), completions);
        self.recent.expire(now);
        if self.session.silent_for(now) > SESSION_LIFE * 3 / 4 {
            self.session.forget_waiters(completions);
        }
        if let Some(route) = self.route {
            self.session.forget_ancient(now, self.links[route].clock(now), completions);
        }
        for position in 0..self.links.len() {
            let is_route = self.route == Some(position);
            let link = &mut self.links[position];
            let quiet = if link.reads > 0 || is_route && self.reservation != Reservation::None {
                Some(QUIET_FOR_READS)
            } else if is_route && self.session.awaits_outcomes() {
                Some(QUIET_FOR_WRITES)
            } else {
                // Its next status is awaited, and will never come if its machine has lost power.
                (link.status.term.is_none() || link.status.leaving).then_some(QUIET_FOR_STATUS)
            };
            if position > 0 && (link.reads > 0 || is_route && self.session.awaits_outcomes()) {
                link.watch_detour(now, self.tolerance, outputs);
            }
            let is_unused = position > 0
                && link.reads == 0
                && !is_route
                && self.last_demand.is_none_or(|demand| now >= demand + KEEP_FOR);
            if link.watch(now, lost, quiet, outputs) || is_unused && link.is_up() {
                self.hang_up(now, position, outputs);
            } else if link.is_silent() && link.reads > 0 {
                self.reads.strand(now, position, &mut self.links);
            }
        }
        self.is_busy()
    }

    /// Chooses the route. True if open batches were sent again.
    pub fn steer(
        &mut self,
        now: Duration,
        op_to_resend: impl FnMut(Owner) -> Option<Bytes>,
        outputs: &mut Outputs,
    ) -> bool {
        self.dial(now, outputs);
        self.reads.retry(now, &mut self.links, outputs);
        let open = || (0..self.links.len()).filter(|&link| self.links[link].takes_writes());
        let drawbacks =
            |&link: &usize| (self.links[link].status.leaving, self.links[link].is_crowded());
        let best = open().min_by_key(drawbacks);
        let is_sound = !self.must_resend && open().any(|link| Some(link) == self.route);
        let is_detour = best.is_some_and(|best| best > 0);
        self.detoured_since = is_detour.then(|| self.detoured_since.unwrap_or(now));
        let Some(best) = best else {
            self.is_open = false;
            self.closed_since = self.is_wanted(now).then(|| self.closed_since.unwrap_or(now));
            return false;
        };
        self.closed_since = None;
        if is_sound {
            // Moving by choice is not worth refusing a write, so let those that would be finish.
            let stays = self.route == Some(best);
            if stays || self.session.base() < self.pinned_below {
                self.is_open = stays;
                return false;
            }
        }
        self.attach(best, outputs);
        self.session.resend(now, &mut self.links[best], op_to_resend, outputs)
    }

    /// Sends the writes gathered since the last call, or whatever else the session has to say.
    pub fn flush(&mut self, now: Duration, is_leaving: bool, outputs: &mut Outputs) {
        if let Some(route) = self.route.filter(|&route| self.links[route].takes_writes()) {
            self.session.flush(now, &mut self.links[route], outputs);
            self.session.keep_house(now, is_leaving, &mut self.links[route], outputs);
            if let Some(question) = self.stamps.question(self.session.next_seq()) {
                self.links[route].send(question, outputs);
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.blocked.is_empty() || !self.reads.is_empty() || !self.is_settled()
    }

    /// Only of the nearest replica: an idle link to a far one does not notice a cut.
    pub fn can_read(&self) -> bool {
        self.links[0].takes_reads()
    }

    pub fn can_write(&self) -> bool {
        self.links[0].takes_writes()
    }

    pub fn is_settled(&self) -> bool {
        self.session.is_settled()
    }

    /// Makes the link the route. The open batches must then be sent again.
    fn attach(&mut self, link: usize, outputs: &mut Outputs) {
        if let Some(old) = self.route.replace(link).filter(|&old| old != link) {
            self.links[old].send(Request::Detach(()), outputs);
            self.session.window.forget_path();
        }
        if let Reservation::Held(held) = self.reservation {
            self.reservation = Reservation::Spoilt(held);
        }
        self.stamps.ask_again();
        (self.must_resend, self.is_open) = (false, true);
        let attach = Attach { session: self.session.id, received: self.session.received };
        self.links[link].send(Request::Attach(attach), outputs);
    }

    fn is_wanted(&self, now: Duration) -> bool {
        self.last_demand.is_some_and(|demand| now < demand + DIAL_FOR)
    }

    fn dial(&mut self, now: Duration, outputs: &mut Outputs) {
        let nearest = &self.links[0];
        let is_fine = nearest.takes_writes() && !nearest.status.leaving && !nearest.is_late(now);
        if !is_fine && self.is_busy() || nearest.status.leaving || self.reads.has_stranded() {
            self.last_demand = Some(now);
        }
        let needs_others = self.is_wanted(now) && (!is_fine || self.reads.has_stranded());
        let count = if needs_others { self.links.len() } else { 1 };
        self.links[..count].iter_mut().for_each(|link| link.dial(now, needs_others, outputs));
    }

    fn hang_up(&mut self, now: Duration, link: usize, outputs: &mut Outputs) {
        outputs.events.push_back(Event::HangUp(self.links[link].replica));
        self.lose_link(now, link);
    }

    fn lose_link(&mut self, now: Duration, link: usize) {
        self.reads.strand(now, link, &mut self.links);
        self.links[link].disconnected(now);
        if self.route == Some(link) {
            (self.route, self.is_open) = (None, false);
            self.session.window.forget_path();
        }
    }

    fn position(&self, lane: usize) -> usize {
        let position = self.links.iter().position(|link| link.replica.lane == lane);
        position.expect("only lanes on the route are dialled")
    }
}
