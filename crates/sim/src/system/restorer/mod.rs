//! An operator who takes shards back in time while slots move, and now and then does it wrongly.
//!
//! The ordinary judge cannot follow a shard that goes back, so this comes after it, in the same
//! cluster. Clients push and pop numbered jobs in every slot that the run has used. It asks that no
//! slot is ever served by two shards, that each has an owner once the operator has adopted what was
//! forgotten, and that the jobs of the *other* shards are neither lost nor handed out twice.

pub mod outages;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::SlotSet;

use super::history::{Answer, Ask, ConnectionId, Reads};
use super::rebalancer::{Line, Rebalancer};
use super::rollback::Disks;
use super::{Crash, Verdict, World, promise};
use crate::dice::Dice;

const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deed {
    /// `form` on every node of a shard.
    Form,
    /// Its disks go back to copies that were made at any moment.
    PutBack,
    /// The same for several shards at once.
    PutBackSeveral,
    /// `restore --shard`.
    Restore,
    /// The same, and then `undo-restore`.
    Undo,
    /// `restore` as for a whole cluster, but on one shard only.
    RestoreTooFew,
    /// `restore --shard`, which also names a shard that runs on out of its reach.
    NameTooMany,
}

struct Restorer<'a> {
    world: &'a mut World,
    dice: Dice,
    /// These decide only whether a deed is done wrongly.
    mistakes: Dice,
    rebalancer: Rebalancer,
    clients: Vec<ConnectionId>,
    /// By tag, the list in use. A tag gets a new one whenever its past is thrown away.
    lists: BTreeMap<String, String>,
}

/// Returns how often a shard went back. It never does in a cluster of one shard.
pub fn play(world: &mut World, dice: Dice) -> Verdict<u64> {
    if world.file().shards().count() < 2 {
        return Ok(0);
    }
    let mut restorer = Restorer::new(world, dice);
    let deeds = restorer.dice.pick(&[1, 1, 2]);
    (0..deeds).try_for_each(|_| restorer.go_back())?;
    restorer.mend()?;
    restorer.judge()?;
    Ok(deeds)
}

impl Restorer<'_> {
    fn new(world: &mut World, mut dice: Dice) -> Restorer<'_> {
        world.takers = world.file().shards().collect();
        let lists =
            world.plan().plain_tags().map(|tag| (tag.clone(), format!("{tag}jobs"))).collect();
        let seed = dice.bits();
        let (rebalancer, mistakes) = (Rebalancer::new(Dice::new(seed)), Dice::new(!seed));
        Restorer { world, dice, mistakes, rebalancer, clients: Vec::new(), lists }
    }

    fn go_back(&mut self) -> Verdict {
        use Deed::*;
        let mut deed =
            self.dice.pick(&[Form, PutBack, PutBack, PutBackSeveral, Restore, Undo, RestoreTooFew]);
        let all = Vec::from_iter(self.world.file().shards());
        let (shard, spared) = (self.dice.pick(&all), self.dice.pick(&all));
        if deed == Restore && spared != shard && self.mistakes.chance(0.5) {
            deed = NameTooMany;
        }
        let mut victims = vec![shard];
        if deed == PutBackSeveral {
            victims = all.iter().copied().filter(|&it| it != spared).collect();
        }
        self.world.net.trace(|| format!("next comes {deed:?}, for shards {victims:?}"));
        self.work()?;
        let copies = Vec::from_iter(victims.iter().map(|&it| self.world.copy_shard(it)));
        let backup = match deed {
            Restore | Undo | RestoreTooFew | NameTooMany => self.world.save(&all)?,
            _ => None,
        };
        self.work()?;
        self.stop(&victims);
        let before = self.world.copy_shard(shard);
        let disks = match (deed, backup) {
            (Form, _) => vec![self.world.formed(shard)],
            (RestoreTooFew, Some(backup)) => vec![self.world.restored(shard, &backup, None)],
            // It cannot be done if the shard's nodes host another that then has no majority.
            (_, Some(backup)) => {
                let named = if deed == NameTooMany { vec![shard, spared] } else { vec![shard] };
                let others = Vec::from_iter(all.iter().copied().filter(|it| !named.contains(it)));
                let running = self.world.save(&others)?;
                running.map_or(copies, |it| {
                    vec![self.world.restored(shard, &backup, Some((&named, &it)))]
                })
            }
            (_, None) => copies,
        };
        self.start(disks, &victims)?;
        if deed == Undo {
            self.work()?;
            self.stop(&victims);
            self.start(vec![before], &victims)?;
        }
        Ok(())
    }

    /// The slots that these shards have, or have a share in.
    fn slots_of(&self, shards: &[usize]) -> SlotSet {
        let replicas = self.world.replicas().filter(|(shard, _)| shards.contains(shard));
        let reports = Vec::from_iter(replicas.map(|(_, replica)| replica.slots_report()));
        let parts = reports.iter().flat_map(|it| [&it.owned, &it.in_motion, &it.forgotten]);
        parts.flat_map(SlotSet::ranges).collect()
    }

    /// The jobs that these slots have had so far are not judged.
    fn give_up(&mut self, slots: &SlotSet) {
        for (tag, list) in &mut self.lists {
            if slots.contains(self.world.plan().slot_of(tag)) {
                list.push('+');
            }
        }
    }

    fn stop(&mut self, shards: &[usize]) {
        self.give_up(&self.slots_of(shards));
        shards.iter().for_each(|&shard| self.world.stop_shard(shard));
    }

    /// Cancels each shard's move through one of its own nodes.
    fn end_moves(&mut self) -> Verdict {
        for shard in Vec::from_iter(self.world.file().shards()) {
            let node = self.world.file().hosts(shard)[0];
            let client = self.world.connect(node, Reads::Linearizable, Duration::ZERO);
            self.world.send(client, vec![Ask::Setting(format!("WB.MOVE CANCEL {shard}"))]);
        }
        self.world.run_for(self.dice.millis(&[50, 1500, 1500]))
    }

    /// Another shard may be out of reach meanwhile, and be the only one that has not gone back.
    fn start(&mut self, disks: Vec<Disks>, victims: &[usize]) -> Verdict {
        disks.into_iter().for_each(|disks| self.world.put_in(disks));
        let other = self.dice.pick(&Vec::from_iter(self.world.file().shards()));
        let hosts = self.world.file().hosts(other).to_vec();
        let nodes = 0..self.world.plan().nodes();
        match self.dice.below(4) {
            0 => hosts.iter().for_each(|&node| self.world.crash(node, Crash::PowerLoss)),
            1 => {
                for outside in nodes.filter(|it| !hosts.contains(it)) {
                    hosts.iter().for_each(|&inside| self.world.cut(inside, outside));
                }
            }
            // The operator takes it for dead, though it can be reached.
            2 if self.mistakes.chance(0.5) => {
                self.world.excuse(self.world.file().hosts(victims[0])[0], &[other]);
            }
            _ => {}
        }
        victims.iter().for_each(|&shard| self.world.start_shard(shard));
        let outage = self.dice.millis(&[0, 1000, 5000]);
        self.work_for(outage)?;
        self.world.heal();
        self.world.wait_until_whole()?;
        self.world.check_services()
    }

    fn work(&mut self) -> Verdict {
        let longest = self.dice.millis(&[1000, 3000, 5000]);
        let span = self.dice.up_to(longest);
        self.work_for(span)
    }

    fn work_for(&mut self, span: Duration) -> Verdict {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.rebalancer.poll(self.world);
            self.world.watch_archive()?;
            self.clients.retain(|&client| self.world.is_open(client));
            if self.clients.len() < 8 {
                let node = self.dice.below(self.world.plan().nodes());
                self.clients.push(self.world.connect(node, Reads::Linearizable, Duration::ZERO));
            }
            let client = self.dice.pick(&self.clients);
            if self.world.unanswered(client) == 0 {
                let list = self.dice.pick(&Vec::from_iter(self.lists.values()));
                let command = match self.dice.chance(0.6) {
                    true => format!("RPUSH {list} job{}", self.world.history.calls.len()),
                    false => format!("LPOP {list}"),
                };
                self.world.send(client, vec![Ask::Write(command)]);
            }
            self.world.run_for(self.dice.up_to(Duration::from_millis(30)))?;
        }
        Ok(())
    }

    /// Lets the moves end, and adopts whatever `waybill status` would call forgotten.
    fn mend(&mut self) -> Verdict {
        self.work()?;
        // A move that was started just now must not be overlooked.
        self.world.run_for(2 * SECOND)?;
        self.world.finish_moves()?;
        let (deadline, mut line) = (self.world.now() + PATIENCE, Line::default());
        loop {
            let shards = self.world.file().shards();
            let reports =
                shards.filter_map(|it| Some((it, self.world.freshest(it)?.slots_report())));
            let reports = Vec::from_iter(reports);
            let owned = SlotSet::from_iter(reports.iter().flat_map(|it| it.1.owned.ranges()));
            let missing = SlotSet::all().difference(&owned);
            if missing.is_empty() && reports.iter().all(|it| it.1.in_motion.is_empty()) {
                return Ok(());
            }
            promise!(
                "progress",
                self.world.now() < deadline,
                "slots {missing} have no owner, or a move hangs: {reports:?}"
            );
            if let Some((shard, it)) = reports.iter().find(|it| !it.1.forgotten.is_empty()) {
                let command = match it.forgotten.is_disjoint(&it.set_aside) {
                    true => format!("WB.MOVE ADOPT {shard} {}", it.forgotten),
                    false => format!("WB.MOVE DISCARD {shard}"),
                };
                line.ask(command, &mut self.dice, self.world);
            }
            self.world.run_for(SECOND / 10)?;
        }
    }

    /// Only for commands that may be repeated.
    fn call(&mut self, node: usize, ask: Ask) -> Verdict<Answer> {
        let deadline = self.world.now() + PATIENCE;
        loop {
            let client = self.world.connect(node, Reads::Linearizable, Duration::ZERO);
            let call = self.world.send(client, vec![ask.clone()]).start;
            self.world.run_until(PATIENCE, |world| world.unanswered(client) == 0)?;
            self.world.hang_up(client, false);
            if let Some((_, answer)) = self.world.history.calls[call].success() {
                return Ok(answer.clone());
            }
            let described = self.world.history.describe(call);
            promise!("progress", self.world.now() < deadline, "it always fails: {described}");
            self.world.run_for(SECOND / 10)?;
        }
    }

    fn judge(&mut self) -> Verdict {
        // Unconfirmed pops reach the ledger within this time.
        self.world.run_for(7 * SECOND)?;
        for list in self.lists.clone().into_values() {
            let read = Ask::Read(format!("LRANGE {list} 0 -1"));
            let (listed, ledger) = (self.call(0, read.clone())?, Ask::Unclaimed(list.clone()));
            let ledger = self.call(0, ledger)?;
            for node in 1..self.world.plan().nodes() {
                let seen = self.call(node, read.clone())?;
                promise!("one owner", seen == listed, "{list} is {listed}, and {seen} at n{node}");
            }
            let (mut acknowledged, mut found) = (Vec::new(), BTreeSet::new());
            let mut delivered = Vec::from_iter(listed.items().iter().map(Answer::to_string));
            for call in &self.world.history.calls {
                let (Ask::Write(command), Some((_, answer))) = (&call.ask, call.success()) else {
                    continue;
                };
                match (&Vec::from_iter(command.split(' '))[..], answer) {
                    (&["RPUSH", key, job], _) if key == list => acknowledged.push(job),
                    (&["LPOP", key], Answer::Text(job)) if key == list => {
                        delivered.push(job.clone())
                    }
                    _ => {}
                }
            }
            for job in delivered {
                promise!(
                    "popped-once",
                    found.insert(job.clone()),
                    "{job} of {list} is there twice"
                );
            }
            found.extend(ledger.items().iter().map(|entry| entry.items()[1].to_string()));
            let lost = acknowledged.iter().find(|job| !found.contains(**job));
            promise!("accounted", lost.is_none(), "{lost:?} of {list} has vanished");
        }
        self.world.compare_states()?;
        self.world.check_services()
    }
}
