//! What the clients send.

use rand::RngExt;

use super::session::Session;
use crate::keys::{COUNTER, FUSE, HASH, LOG, QUEUE, TWINS, WORK};
use crate::record::{Answer, Ask, SECOND};

/// How many neighbouring shards one client uses.
const REACH: usize = 3;
/// The length at which producers leave a long queue alone.
const BACKLOG: u32 = 400;

#[derive(Clone, Copy)]
pub(super) enum Work {
    /// One plain pop at a time, for the timings.
    Probe,
    /// Saves a job's hash, then pushes the job, often in another shard.
    Produce,
    /// Takes a job in any of the ways that there are, then reads.
    Consume,
    /// Pipelines of reads and writes, in one slot or across shards.
    Mix,
    /// Only reads, and fast, to catch states that last a few milliseconds.
    Read,
    /// Raises a counter and reads it back, one command at a time.
    Echo,
    Transact,
    /// Sends one write to several nodes under `WB.ONCE`.
    Once,
    /// Sets a key for the readers to watch, and deletes it or lets it expire.
    Burn,
    /// Pipelines across shards that also hold transactions and `WB.ONCE`.
    Weave,
    /// Lists a queue's unclaimed ledger.
    ListLedger,
    // The stories.
    SmallKey,
    Across,
    Expiry,
    Scan,
    LatePop,
    LostPop,
    Messages,
    Flush,
    Ballast,
}

impl Work {
    pub fn is_story(self) -> bool {
        use Work::*;
        matches!(
            self,
            SmallKey | Across | Expiry | Scan | LatePop | LostPop | Messages | Flush | Ballast
        )
    }

    pub fn step(self, session: &mut Session) {
        match self {
            Work::Probe => session.probe(),
            Work::Produce => session.produce(),
            Work::Consume => session.consume(),
            Work::Mix => session.mix(),
            Work::Read => session.read_some(),
            Work::Echo => session.echo(),
            Work::Transact => session.transact(),
            Work::Once if session.stage.load.resends => session.once(),
            Work::Once => session.mix(),
            Work::Burn => session.burn(),
            Work::Weave => session.weave(),
            Work::ListLedger => session.list_ledger(),
            Work::SmallKey => session.tell(Session::share_small_key),
            Work::Across => session.tell(Session::write_across_shards),
            Work::Expiry => session.tell(Session::watch_expiry),
            Work::Scan => session.tell(Session::scan),
            Work::LatePop => session.tell(Session::give_up_waiting),
            Work::LostPop => session.tell(Session::settle_lost_pop),
            Work::Messages => session.tell(Session::hear_messages),
            Work::Flush => session.tell(Session::flush),
            Work::Ballast => session.tell(Session::add_ballast),
        }
        session.rest(30);
    }
}

impl<'a> Session<'a> {
    fn group_with(&mut self, has_long_queue: bool) -> &'a str {
        let shard = self.first_shard + self.random.random_range(0..REACH);
        &self.stage.groups[(2 * shard + usize::from(!has_long_queue)) % self.stage.groups.len()]
    }

    fn group(&mut self) -> &'a str {
        let has_long_queue = self.one_in(2);
        self.group_with(has_long_queue)
    }

    /// Mostly 200 bytes and now and then 40 KB, so that logs fill and checkpoints follow.
    fn job(&mut self) -> String {
        let (name, bytes) = (self.unique(), if self.one_in(50) { 40_000 } else { 200 });
        format!("{name}*{}", bytes / name.len())
    }

    fn write(&mut self, group: &str) -> String {
        match self.random.random_range(0..11) {
            0..2 => format!("INCR {group}{COUNTER}"),
            2..4 => format!("HINCRBY {group}{HASH} field 1"),
            4..8 => format!("RPUSH {group}{LOG} {}", self.unique()),
            8 => format!("RPUSH {group}{QUEUE} {}", self.job()),
            _ => format!("LPOP {group}{QUEUE}"),
        }
    }

    fn read(&mut self, group: &str) -> String {
        let fuses = &self.stage.fuses;
        let fuse = fuses[(self.first_shard + self.random.random_range(0..2)) % fuses.len()].read();
        match self.random.random_range(0..10) {
            8.. if !fuse.as_ref().unwrap().is_empty() => format!("GET {}", fuse.unwrap()),
            0 => format!("GET {group}{COUNTER}"),
            1..3 => format!("HGET {group}{HASH} field"),
            3..6 => format!("LLEN {group}{LOG}"),
            6 => format!("MGET {group}{} {group}{}", TWINS[0], TWINS[1]),
            // A cluster client names only one slot in a command.
            _ if self.is_direct => format!("MGET {group}{COUNTER} {group}{}", TWINS[0]),
            _ => format!("MGET {group}{COUNTER} {}{}", self.group(), TWINS[0]),
        }
    }

    fn burn(&mut self) {
        let group = &self.stage.groups[2 * self.first_shard];
        let (fuse, expires) = (format!("{group}{FUSE}.{}", self.unique()), self.one_in(2));
        let expiry = if expires { " PX 400" } else { "" };
        if self.send(vec![format!("SET {fuse} 1{expiry}")])[0].is_success() {
            self.stage.fuses[self.first_shard].write().unwrap().clone_from(&fuse);
            self.rest(300);
            if !expires {
                self.send(vec![format!("DEL {fuse}")]);
            }
        }
        self.rest(2000);
    }

    fn echo(&mut self) {
        let group = self.group();
        self.send(vec![format!("INCR {group}{COUNTER}")]);
        for _ in 0..3 {
            self.send(vec![format!("GET {group}{COUNTER}")]);
        }
    }

    fn probe(&mut self) {
        let group = self.group_with(true);
        self.send(vec![format!("LPOP {group}{QUEUE}")]);
    }

    fn produce(&mut self) {
        let has_long_queue = !self.one_in(4);
        let (group, other) = (self.group_with(has_long_queue), self.group());
        let mut commands = vec![format!("HINCRBY {other}{HASH} field 1")];
        if self.one_in(20) {
            commands.push(format!("PEXPIRE {other}{HASH} 43200000"));
        }
        for _ in 0..self.random.random_range(1..if has_long_queue { 40 } else { 4 }) {
            commands.push(format!("RPUSH {group}{QUEUE} {}", self.job()));
        }
        let length = self.send(commands).last().and_then(Answer::number).unwrap_or(0);
        self.rest(u64::from(length / BACKLOG).min(4) * 500);
    }

    fn consume(&mut self) {
        let group = self.group();
        let (queue, work) = (format!("{group}{QUEUE}"), format!("{group}{WORK}"));
        let command = match self.random.random_range(0..8) {
            0 => format!("LPOP {queue}"),
            1 => format!("LPOP {queue} 3"),
            2 => format!("LMPOP 1 {queue} LEFT COUNT 2"),
            3..6 => format!("BLPOP {queue} 0.{}", self.random.random_range(1..10)),
            6 => format!("LMOVE {queue} {work} LEFT RIGHT"),
            _ => format!("BLMOVE {queue} {work} LEFT RIGHT 0.5"),
        };
        if self.one_in(25) {
            self.send_and_hang_up(vec![command]);
            return;
        }
        let is_move = command.contains("MOVE");
        let taken = self.send(vec![command]).remove(0);
        let hashes: Vec<_> = (0..2).map(|_| format!("HGET {}{HASH} field", self.group())).collect();
        self.send(hashes);
        if let (true, Answer::Text(job)) = (is_move, taken) {
            self.send(vec![format!("LREM {work} 1 {job}")]);
        }
    }

    fn mix(&mut self) {
        let one_slot = self.one_in(3).then(|| self.group());
        let most = if self.one_in(50) { 300 } else { 16 };
        let count = if self.one_in(3) { 1 } else { self.random.random_range(2..most) };
        let write_share = [0.3, 0.7, 1.0][self.random.random_range(0..3)];
        let command = |_| {
            let group = one_slot.unwrap_or_else(|| self.group());
            if self.random.random_bool(write_share) { self.write(group) } else { self.read(group) }
        };
        let commands: Vec<_> = (0..count).map(command).collect();
        if self.one_in(60) {
            self.send_and_hang_up(commands);
        } else {
            self.send(commands);
        }
        self.read_some();
    }

    fn weave(&mut self) {
        let count = self.random.random_range(2..24);
        let ask = |_| {
            let group = self.group();
            match self.random.random_range(0..12) {
                0 => self.raise_twins(group),
                // An id in the key's slot takes another path than one in any other.
                1 => Ask::Once(format!("{group}{}", self.unique()), self.write(group)),
                2 => Ask::Once(self.unique(), self.write(group)),
                3 | 4 => self.read(group).into(),
                _ => self.write(group).into(),
            }
        };
        let asks: Vec<_> = (0..count).map(ask).collect();
        self.send(asks);
    }

    fn list_ledger(&mut self) {
        let group = self.group();
        self.send(vec![Ask::Unclaimed(format!("{group}{QUEUE}"))]);
        self.rest(1000);
    }

    fn raise_twins(&mut self, group: &str) -> Ask {
        let [left, right] = TWINS.map(|twin| format!("INCR {group}{twin}"));
        let log = format!("RPUSH {group}{LOG} {}", self.unique());
        Ask::Transaction { guard: None, commands: vec![left, log, right] }
    }

    fn read_some(&mut self) {
        let count = self.random.random_range(1..6);
        let read = |_| {
            let group = self.group();
            self.read(group)
        };
        let commands: Vec<_> = (0..count).map(read).collect();
        self.send(commands);
    }

    fn transact(&mut self) {
        let group = self.group();
        let atomically = |commands| vec![Ask::Transaction { guard: None, commands }];
        let [left, right] = TWINS.map(|twin| format!("{group}{twin}"));
        let raise = vec![self.raise_twins(group)];
        match self.random.random_range(0..4) {
            0 => drop(self.send(raise)),
            1 => drop(self.send(atomically(vec![format!("GET {left}"), format!("GET {right}")]))),
            _ => {
                let looked = self.send(vec![format!("WATCH {left}"), format!("GET {left}")]);
                if looked.iter().all(Answer::is_success) {
                    self.send_on_same(raise);
                } else {
                    self.disconnect();
                }
            }
        }
    }

    fn once(&mut self) {
        let (id, group) = (self.unique(), self.group());
        let write =
            if self.one_in(8) { format!("BLPOP {group}{QUEUE} 0.5") } else { self.write(group) };
        let command = format!("WB.ONCE {id} {write}");
        let recorder = self.stage.load.recorder;
        let deadline = recorder.now() + 15 * SECOND;
        let mut answers = 0;
        if self.one_in(3) {
            self.send_and_hang_up(vec![command.clone()]);
        }
        while answers < 2 && recorder.now() < deadline {
            self.disconnect();
            answers += usize::from(self.send(vec![command.clone()])[0].is_success());
        }
        if answers == 2 && self.stage.load.is_waybill && self.one_in(4) {
            let other = format!("WB.ONCE {id} RPUSH {group}{LOG} {}", self.unique());
            self.send(vec![other]);
        }
        self.read_some();
    }
}
