//! An operator who founds one shard anew, while the rest of the cluster and its clients run on.
//!
//! The shard's nodes host no other shard, so most gateways outlive the founding. Clients push and
//! pop numbered jobs throughout. The ordinary judge cannot follow a shard that goes back in time, so
//! this one asks only what must hold afterwards: no acknowledged job is lost unless the operator
//! threw that part of the past away, none is handed out twice, and no client is left waiting.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use cluster::ShardId;
use replica::transfer::{self, Receiver};
use replica::{Backup, Snapshot};
use store::SimulatedDisk;

use super::history::{Answer, Ask, ConnectionId, Reads};
use super::node::wall;
use super::storage::{Hosted, Note, formed_disk, restored_disk};
use super::{Crash, Plan, Verdict, World, promise};
use crate::dice::Dice;

/// The shard that is founded anew. Its lanes are on the first nodes, in order.
const SHARD: usize = 0;
const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Deed {
    /// `form` on every node of the shard
    Form,
    /// `backup`, and later `restore` on every node of the shard
    Restore,
    /// `recover` from a survivor that may have been cut off, and `restore`
    Recover,
    /// A `restore`, which is later undone by putting every disk back
    PutBack,
    /// `restore` on one node alone, which must cost the shard nothing
    RestoreOne,
}

/// What a run got through, to show that it was not idle.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub runs: u64,
    pub jobs_delivered: u64,
    pub jobs_unclaimed: u64,
    pub strays_retired: u64,
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.runs += other.runs;
        self.jobs_delivered += other.jobs_delivered;
        self.jobs_unclaimed += other.jobs_unclaimed;
        self.strays_retired += other.strays_retired;
    }
}

/// What a seed does not choose for itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub deed: Option<Deed>,
    /// Has shards keep the sessions that they should restart. Needs the `mutations` feature.
    pub without_session_restarts: bool,
    pub trace: bool,
}

pub fn run(seed: u64, options: Options) -> Verdict<Tally> {
    assert!(cfg!(feature = "mutations") || !options.without_session_restarts, "no mutations");
    let mut dice = Dice::new(seed);
    let plan = Plan {
        shards: 2,
        regions: dice.pick(&[3, 4, 4, 5]),
        is_packed: false,
        without_session_restarts: options.without_session_restarts,
        ..Plan::draw(&mut dice)
    };
    let deed = dice.pick(Deed::value_variants());
    let tag = plan.tags(SHARD).next().expect("tags never end");
    let mut world = World::new(plan, dice.bits());
    if options.trace {
        world.trace();
    }
    let mut operator =
        Operator { world, dice, tag, clients: Vec::new(), abandoned: Range::default() };
    operator.play(options.deed.unwrap_or(deed))
}

struct Operator {
    world: World,
    dice: Dice,
    tag: String,
    clients: Vec<ConnectionId>,
    /// The part of the shard's past that the operator has thrown away. Replies in it promise nothing.
    abandoned: Range<Duration>,
}

impl Operator {
    fn play(&mut self, deed: Deed) -> Verdict<Tally> {
        self.world.wait_until_whole()?;
        self.work()?;
        let kept = format!("{}kept", self.tag);
        self.call(Ask::Write(format!("SET {kept} 1")))?;
        self.world.run_for(SECOND)?;
        self.perform(deed)?;
        self.work()?;
        self.mend_strays()?;
        self.work()?;
        self.finish_calls()?;
        let expected = if deed == Deed::Form { Answer::Nil } else { Answer::Text("1".into()) };
        let found = self.call(Ask::Read(format!("GET {kept}")))?;
        promise!("saved", found == expected, "after {deed:?}, an earlier key is {found}");
        self.world.compare_states()?;
        self.judge()
    }

    fn lanes(&self) -> Range<usize> {
        0..self.world.plan().regions
    }

    fn perform(&mut self, deed: Deed) -> Verdict {
        let backup = self.back_up()?;
        self.work()?;
        let node = self.dice.below(self.lanes().len());
        match deed {
            Deed::Form => {
                self.stop_shard()?;
                self.found(None);
            }
            Deed::Restore => {
                self.stop_shard()?;
                self.found(Some(&backup));
            }
            Deed::Recover => {
                if self.dice.chance(0.5) {
                    self.lanes().for_each(|peer| self.world.cut(peer, node));
                    self.work()?;
                }
                self.stop_shard()?;
                self.lanes().for_each(|peer| self.world.mend(peer, node));
                let salvaged = self.recover(node);
                self.found(Some(&salvaged));
            }
            Deed::PutBack => {
                self.stop_shard()?;
                let disks = Vec::from_iter(self.lanes().map(|it| self.world.copy_disks(it)));
                // These disks come back, and with them all that was answered so far.
                self.abandoned.start = self.world.now();
                self.found(Some(&backup));
                self.work()?;
                self.stop_shard()?;
                self.world.strays.clear();
                for (node, disks) in disks.into_iter().enumerate() {
                    self.world.nodes[node].disks = disks;
                }
                self.start_shard();
            }
            Deed::RestoreOne => {
                self.world.crash(node, Crash::Kill);
                let disk = self.marked_disk(Some(&backup));
                self.world.nodes[node].disks.insert(SHARD, disk);
                self.world.strays.insert(node);
                self.world.start(node);
            }
        }
        Ok(())
    }

    /// As `waybill backup` does, asks one replica for its state at a time just ahead.
    fn back_up(&mut self) -> Verdict<Backup> {
        let source = self.dice.below(self.lanes().len());
        let time = wall(self.world.now() + SECOND / 2, 0);
        self.replica(source).snapshot_at(time);
        loop {
            self.work_for(SECOND / 4)?;
            if let Some((_, snapshot)) = self.replica(source).poll_snapshot() {
                promise!(
                    "backup",
                    snapshot.is_some(),
                    "a sound replica leaps over a backup's time"
                );
                let snapshot = through_a_file(&snapshot.expect("it was just checked"));
                return Ok(Backup { shard: SHARD, time, snapshot });
            }
        }
    }

    fn replica(&mut self, node: usize) -> &mut replica::Replica {
        let process = self.world.nodes[node].process.as_mut().expect("it runs");
        &mut process.replica_side.shard_mut(ShardId(SHARD)).replica
    }

    /// As `waybill recover` does, applies all that a stopped node holds.
    fn recover(&mut self, node: usize) -> Backup {
        let now = host::time_unknown(Duration::ZERO);
        let disk = self.world.nodes[node].disks[&SHARD].copy();
        let config = self.world.file.config(node, 0, self.world.plan());
        let settings = super::cluster_file::settings(&config, node);
        let replica =
            Hosted::open(SHARD, settings, &disk, Note::default(), now, &mut self.world.net).replica;
        let time = replica.order().clock(now);
        let snapshot = through_a_file(&replica.salvage(self.lanes().len()).snapshot);
        Backup { shard: SHARD, time, snapshot }
    }

    /// Stops the shard's nodes, for too short a time for clients to give up, or for longer.
    fn stop_shard(&mut self) -> Verdict {
        for node in self.lanes() {
            self.world.crash(node, self.dice.pick(&[Crash::Kill, Crash::Kill, Crash::PowerLoss]));
        }
        let outage = self.dice.millis(&[400, 400, 5000]);
        self.work_for(outage)
    }

    fn marked_disk(&mut self, backup: Option<&Backup>) -> SimulatedDisk {
        let token = self.dice.bits();
        let restored = |it| restored_disk(it, self.lanes().len(), self.world.plan(), token);
        backup.map_or_else(|| formed_disk(SHARD, 0, self.world.plan(), token), restored)
    }

    /// One node may have been out of reach, and come back with its old disk.
    fn found(&mut self, backup: Option<&Backup>) {
        let absent = self.dice.chance(0.4).then(|| self.dice.below(self.lanes().len()));
        for node in self.lanes().filter(|&node| Some(node) != absent) {
            let disk = self.marked_disk(backup);
            self.world.nodes[node].disks.insert(SHARD, disk);
        }
        self.world.strays.extend(absent);
        self.start_shard();
    }

    fn start_shard(&mut self) {
        self.abandoned.end = self.world.now();
        self.lanes().for_each(|node| self.world.start(node));
    }

    fn mend_strays(&mut self) -> Verdict {
        for node in std::mem::take(&mut self.world.strays) {
            self.world.retirements += u64::from(!self.world.is_up(node));
            self.world.crash(node, Crash::Kill);
            self.world.nodes[node].disks.insert(SHARD, SimulatedDisk::default());
        }
        self.world.wait_until_whole()
    }

    fn work(&mut self) -> Verdict {
        let span = self.dice.millis(&[300, 1000, 3000]);
        self.work_for(span)
    }

    /// Has each client that is not waiting push or pop now and then.
    fn work_for(&mut self, span: Duration) -> Verdict {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.clients.retain(|&client| self.world.is_open(client));
            if self.clients.len() < 12 {
                let node = self.dice.below(self.world.plan().nodes());
                let hold = self.dice.millis(&[0, 0, 30_000]);
                self.clients.push(self.world.connect(node, Reads::Linearizable, hold));
            }
            let client = self.dice.pick(&self.clients);
            if self.world.unanswered(client) == 0 {
                let asks = (0..self.dice.pick(&[1, 1, 3])).map(|place| self.draw_command(place));
                let asks = asks.collect();
                self.world.send(client, asks);
            }
            self.world.run_for(self.dice.up_to(Duration::from_millis(30)))?;
        }
        Ok(())
    }

    fn draw_command(&mut self, place: usize) -> Ask {
        let (tag, id) = (&self.tag, self.world.history.calls.len() + place);
        Ask::Write(match self.dice.below(10) {
            0..5 => format!("RPUSH {tag}jobs job{id}"),
            5..8 => format!("LPOP {tag}jobs"),
            _ => format!("BLPOP {tag}jobs {}", self.dice.pick(&["0", "0.5"])),
        })
    }

    /// Pushes until every blocked pop has had its reply.
    fn finish_calls(&mut self) -> Verdict {
        let deadline = self.world.now() + PATIENCE;
        let is_waiting =
            |world: &World, client| world.is_open(client) && world.unanswered(client) > 0;
        while let Some(&client) = self.clients.iter().find(|&&it| is_waiting(&self.world, it)) {
            promise!("progress", self.world.now() < deadline, "c{client} never gets its answers");
            let push = format!("RPUSH {}jobs job{}", self.tag, self.world.history.calls.len());
            self.call_once(Ask::Write(push))?;
        }
        // Unconfirmed pops reach the ledger within this time.
        self.world.run_for(7 * SECOND)
    }

    fn call_once(&mut self, ask: Ask) -> Verdict<Answer> {
        let node = self.dice.below(self.lanes().len());
        let client = self.world.connect(node, Reads::Linearizable, Duration::ZERO);
        let call = self.world.send(client, vec![ask]).start;
        let is_answered = self.world.run_until(PATIENCE, |world| world.unanswered(client) == 0)?;
        promise!("progress", is_answered, "{}", self.world.history.describe(call));
        self.world.run_for(SECOND / 4)?;
        self.world.hang_up(client, false);
        Ok(self.world.history.calls[call].answer.clone().expect("it was answered").1)
    }

    /// Only for commands that may be repeated.
    fn call(&mut self, ask: Ask) -> Verdict<Answer> {
        let deadline = self.world.now() + PATIENCE;
        loop {
            let answer = self.call_once(ask.clone())?;
            if answer.code().is_none() {
                return Ok(answer);
            }
            promise!("progress", self.world.now() < deadline, "{ask:?} always gets {answer}");
        }
    }

    fn judge(&mut self) -> Verdict<Tally> {
        let listed = self.call(Ask::Read(format!("LRANGE {}jobs 0 -1", self.tag)))?;
        let ledger = self.call(Ask::Unclaimed(format!("{}jobs", self.tag)))?;
        let mut acknowledged = Vec::new();
        let mut delivered = Vec::new();
        for call in &self.world.history.calls {
            let (Ask::Write(command), Some((at, answer))) = (&call.ask, call.success()) else {
                continue;
            };
            match (command.split(' ').collect::<Vec<_>>().as_slice(), answer) {
                _ if self.abandoned.contains(&at) => {}
                (["RPUSH", _, job], _) => acknowledged.push(job.to_string()),
                (["LPOP", ..], Answer::Text(job)) => delivered.push(job.clone()),
                (["BLPOP", ..], Answer::List(reply)) => delivered.push(reply[1].to_string()),
                _ => {}
            }
        }
        let jobs_delivered = delivered.len() as u64;
        let mut found = BTreeSet::new();
        for job in delivered.into_iter().chain(listed.items().iter().map(Answer::to_string)) {
            promise!("popped-once", found.insert(job.clone()), "{job} is there twice");
        }
        found.extend(ledger.items().iter().map(|entry| entry.items()[1].to_string()));
        for job in acknowledged {
            promise!("accounted", found.contains(&job), "{job} was acknowledged, and has vanished");
        }
        let (jobs_unclaimed, strays_retired) =
            (ledger.items().len() as u64, self.world.retirements);
        Ok(Tally { runs: 1, jobs_delivered, jobs_unclaimed, strays_retired })
    }
}

/// The state as it comes out of a backup's file.
fn through_a_file(snapshot: &Snapshot) -> Snapshot {
    let mut receiver = Receiver::empty().in_build(super::upgrader::LATER);
    let mut pieces = transfer::pieces(snapshot, &[]);
    pieces.find_map(|piece| receiver.add(piece).expect("it is sound")).expect("it has an end")
}
