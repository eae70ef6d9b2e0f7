//! The state of the slots and of the messages between them, and the one serial order that it is held against.

pub type Checked = Result<(), &'static str>;

pub fn ensure(holds: bool, fault: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(fault) }
}

/// The queue's slot has a list and a stream of leased jobs. Each of the others has one hash.
pub const QUEUE: usize = 0;
pub const HASH: usize = 1;
pub const OTHER_HASH: usize = 2;

/// Ops 0 and 1 are the requests, and this is a plain write or push.
pub const PLAIN: usize = 2;

/// A hash or a list is the sequence of the ops that wrote it, so a wrong order shows.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Ops(u8);

impl Ops {
    pub fn and(self, op: usize) -> Ops {
        Ops(self.0 * 4 + op as u8 + 1)
    }

    fn pop(&mut self) -> Option<usize> {
        let shift = self.0.checked_ilog2()? / 2 * 2;
        let first = (self.0 >> shift) - 1;
        self.0 &= (1 << shift) - 1;
        Some(first.into())
    }
}

/// What clients can see.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Data {
    pub hashes: [Ops; 3],
    pub list: Ops,
    /// That of the job which is leased from the start, until it is booked.
    pub token: Option<u8>,
    /// The op that pushed the job which the waiting worker has leased.
    pub leased: Option<u8>,
}

impl Data {
    /// The part that a read of this slot's hash or stream shows.
    pub fn of_key_in(self, slot: usize) -> Data {
        let mut part = Data::default();
        match slot {
            QUEUE => (part.token, part.leased) = (self.token, self.leased),
            _ => part.hashes[slot] = self.hashes[slot],
        }
        part
    }

    pub fn flush(&mut self, slot: usize) {
        match slot {
            QUEUE => *self = Data { hashes: self.hashes, ..Data::default() },
            _ => self.hashes[slot] = Ops::default(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Intent {
    /// The hash gets this value if the request commits.
    Store(Ops),
    /// The job goes if it commits.
    Finish,
    /// The worker's job goes unless it commits.
    Lease,
}

impl Intent {
    pub fn settle(self, data: &mut Data, slot: usize, has_committed: bool) {
        match (self, has_committed) {
            (Intent::Store(value), true) => data.hashes[slot] = value,
            (Intent::Finish, true) => data.token = None,
            (Intent::Lease, false) => data.leased = None,
            _ => {}
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Pledge {
    pub time: u8,
    /// It is the queue's, and its time is too far above an earlier one's.
    pub is_late: bool,
}

/// Its arrays are by request.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Slot {
    pub intents: [Option<Intent>; 2],
    pub pledges: [Option<Pledge>; 2],
    /// The last time at which a request was settled whose pledge it has dropped.
    pub forgotten: u8,
    /// A command has been turned away, and waits for its turn.
    pub has_line: bool,
    pub awaits_flush: bool,
    pub flushed: Option<u8>,
}

impl Slot {
    pub fn has_intents(&self) -> bool {
        self.intents != [None; 2]
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Life {
    #[default]
    None,
    /// It may end at any time.
    Ending,
    /// It outlasts any pledge that is given now.
    Long,
}

/// All that is replicated.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Shards {
    pub data: Data,
    pub slots: [Slot; 3],
    pub has_worker: bool,
    /// That of the first hash.
    pub life: Life,
}

impl Shards {
    pub fn is_clean(&self) -> bool {
        self.slots.iter().all(|it| !it.has_intents() && it.pledges == [None; 2])
    }
}

/// One machine that runs each request whole, at its order time.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Truth {
    pub data: Data,
    pub has_committed: [bool; 2],
    /// By transaction, a bit for each slot in which it has taken effect since that was flushed.
    pub traces: [u8; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Decision {
    #[default]
    Unsent,
    Refused,
    Over,
}

/// How far a request has got. Its sets have a bit for each slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Progress {
    /// Sessions apply each op once at most.
    pub applied: u8,
    pub pledged: u8,
    /// Its pipeline's save has run.
    pub is_saved: bool,
    pub decision: Decision,
    pub has_lapsed: bool,
    /// It has been sent, and may arrive anywhere, any number of times.
    pub verdict: Option<bool>,
    pub settled: u8,
    pub settled_at: u8,
}

/// A gateway that works out a verdict as of `time`, one question after the other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Asker {
    pub request: u8,
    pub time: u8,
    pub had_lapsed: bool,
    pub answers: [Option<Option<Pledge>>; 3],
}

/// A read that has taken a snapshot, and asks about its intents later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reader {
    pub slot: u8,
    pub time: u8,
    pub snapshot: Data,
    pub intents: [Option<Intent>; 2],
    pub truth: Data,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub now: u8,
    pub shards: Shards,
    pub truth: Truth,
    pub progress: [Progress; 2],
    pub asker: Option<Asker>,
    pub reader: Option<Reader>,
    pub backup: Option<(Shards, Truth)>,
    pub is_full: bool,
    /// Each of these happens only once.
    pub has_read: bool,
    pub has_used: [bool; 3],
    pub has_pushed: bool,
    pub has_restored: bool,
}

impl World {
    pub fn new(life: Life) -> World {
        let mut data = Data { token: Some(1), ..Data::default() };
        if life != Life::None {
            data.hashes[HASH] = Ops::default().and(PLAIN);
        }
        let shards = Shards { data, has_worker: true, life, ..Shards::default() };
        World { shards, truth: Truth { data, ..Truth::default() }, ..World::default() }
    }

    pub fn tick(&mut self) -> u8 {
        self.now += 1;
        self.now
    }

    pub fn has_pledge_of(&self, r: usize) -> bool {
        self.shards.slots.iter().any(|it| it.pledges[r].is_some())
    }

    pub fn is_torn_by_flush(&self) -> bool {
        let is_torn = |&slots: &u8| slots == 1 << QUEUE || slots != 0 && slots & 1 << QUEUE == 0;
        self.truth.traces.iter().any(is_torn)
    }

    /// Gives the waiting worker a job of the list, if there are both.
    pub fn wake_worker(&mut self) -> Checked {
        let (shards, truth) = (&mut self.shards, &mut self.truth.data);
        if shards.has_worker && shards.data.list != Ops::default() {
            let [job, due] = [&mut shards.data.list, &mut truth.list].map(|it| it.pop());
            shards.has_worker = false;
            (shards.data.leased, truth.leased) = (job.map(|it| it as u8), due.map(|it| it as u8));
            ensure(job == due, "a worker got a wrong job")?;
        }
        Ok(())
    }

    pub fn push_alone(&mut self) -> Checked {
        if !std::mem::replace(&mut self.has_pushed, true) {
            for data in [&mut self.shards.data, &mut self.truth.data] {
                data.list = data.list.and(PLAIN);
            }
        }
        self.wake_worker()
    }

    pub fn pop(&mut self) -> Checked {
        ensure(self.shards.data.list.pop() == self.truth.data.list.pop(), "a pop got a wrong job")
    }
}
