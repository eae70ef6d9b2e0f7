//! When each fault was in force, and so for which nodes and at which times it excuses an error or a wait.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cluster::ShardId;

use super::node::Process;
use super::{Side, World, cluster_file};

/// For how long after its end a fault may still be felt, by docs/internals/testing.md.
pub const AFTERMATH: Duration = Duration::from_secs(3);

/// With a greater error, commits wait so long for the clock that writes run out of time.
const USABLE_CLOCK_ERROR: Duration = Duration::from_millis(250);

pub type Span = Range<Duration>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// The node is down, cannot start, is leaving or has been replaced by a machine that runs beside it.
    Away(usize),
    /// It stands still, or is short of something: CPU, disk, room in its log, or clients that read.
    Slow(usize),
    /// Its links to replicas stall or break.
    Links(usize),
    /// All that it hears from its peers is late.
    Lag(usize),
    /// One of its clocks steps, drifts or stands still.
    Clock(usize),
    /// A shard turns its gateway's batches away, until it has collected its replies.
    Outbox(usize),
    /// What the first node sends to the second is lost or damaged.
    Path(usize, usize),
    /// It strikes all nodes alike.
    Everywhere,
}

impl Trouble {
    fn strikes(self, node: usize) -> bool {
        match self {
            Trouble::Away(it)
            | Trouble::Slow(it)
            | Trouble::Links(it)
            | Trouble::Lag(it)
            | Trouble::Clock(it) => it == node,
            Trouble::Path(..) | Trouble::Outbox(_) => false,
            Trouble::Everywhere => true,
        }
    }
}

#[derive(Clone, Default)]
pub struct Troubles {
    /// Each trouble's, in the order of their beginnings.
    spans: BTreeMap<Trouble, Vec<Span>>,
    /// The nodes of each shard that has been in the cluster file.
    shards: BTreeSet<Vec<usize>>,
}

/// The spans of time in which something is excused, in order and apart.
pub struct Spells(Vec<Span>);

impl Troubles {
    pub fn note(&mut self, trouble: Trouble, span: Span) {
        let spans = self.spans.entry(trouble).or_default();
        match spans.partition_point(|it| it.start <= span.start) {
            place if place < spans.len() => spans.insert(place, span),
            _ => add(spans, span),
        }
    }

    pub fn note_shard(&mut self, hosts: Vec<usize>) {
        self.shards.insert(hosts);
    }

    /// When any fault was in force or just over.
    pub fn anywhere(&self) -> Spells {
        self.felt_anywhere(|_| AFTERMATH)
    }

    /// The same, if each fault is felt for so long after its end.
    pub fn felt_anywhere(&self, aftermath: fn(Trouble) -> Duration) -> Spells {
        self.spells(aftermath, |felt| !felt.is_empty())
    }

    /// When a fault struck one of these nodes or a path between two of them, or was just over.
    pub fn among(&self, nodes: &[usize]) -> Spells {
        let concerns = |trouble: &Trouble| match *trouble {
            Trouble::Path(from, to) => nodes.contains(&from) && nodes.contains(&to),
            _ => nodes.iter().any(|&node| trouble.strikes(node)),
        };
        self.spells(|_| AFTERMATH, |felt| felt.iter().any(concerns))
    }

    /// When a fault struck the node itself, or left it without a sound majority of some shard.
    pub fn at(&self, node: usize) -> Spells {
        self.felt_at(node, |_| AFTERMATH)
    }

    /// The same, if each fault is felt for so long after its end.
    pub fn felt_at(&self, node: usize, aftermath: fn(Trouble) -> Duration) -> Spells {
        self.spells(aftermath, |felt| !self.is_served(node, felt))
    }

    /// When the node had no sound majority of these replicas in its reach. What else is wrong with the node counts for nothing.
    pub fn without(&self, node: usize, hosts: &[usize]) -> Spells {
        let is_out = |felt: &BTreeSet<_>| {
            felt.contains(&Trouble::Links(node)) || !has_majority(node, hosts, felt)
        };
        self.spells(|_| AFTERMATH, is_out)
    }

    /// When each fault was in force.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.spans.values().flatten().cloned()
    }

    /// When no node had a sound majority of every shard.
    pub fn of_majorities(&self) -> Spells {
        self.spells(
            |_| AFTERMATH,
            |felt| !self.shards.iter().flatten().any(|&node| self.is_served(node, felt)),
        )
    }

    pub fn last_end(&self) -> Duration {
        self.spans.values().flat_map(|it| it.last()).map(|it| it.end).max().unwrap_or_default()
    }

    pub fn was_away(&self, node: usize, during: Span) -> bool {
        Spells(self.spans.get(&Trouble::Away(node)).cloned().unwrap_or_default()).touch(during)
    }

    /// Whether what one node sent to another was being lost at this time.
    pub fn was_cut(&self, from: usize, to: usize, at: Duration) -> bool {
        self.spans.get(&Trouble::Path(from, to)).into_iter().flatten().any(|it| it.contains(&at))
    }

    fn is_served(&self, node: usize, felt: &BTreeSet<Trouble>) -> bool {
        !felt.iter().any(|it| it.strikes(node))
            && !felt.contains(&Trouble::Outbox(node))
            && self.shards.iter().all(|hosts| has_majority(node, hosts, felt))
    }

    fn spells(
        &self,
        aftermath: fn(Trouble) -> Duration,
        is_excused: impl Fn(&BTreeSet<Trouble>) -> bool,
    ) -> Spells {
        let mut changes: BTreeMap<Duration, Vec<Trouble>> = BTreeMap::new();
        for (&trouble, spans) in &self.spans {
            let mut felt = Vec::new();
            for span in spans {
                add(&mut felt, span.start..span.end.saturating_add(aftermath(trouble)));
            }
            for time in felt.into_iter().flat_map(|it| [it.start, it.end]) {
                changes.entry(time).or_default().push(trouble);
            }
        }
        let (mut felt, mut spells) = (BTreeSet::new(), Vec::new());
        for ((&from, changed), &to) in changes.iter().zip(changes.keys().skip(1)) {
            for trouble in changed {
                if !felt.remove(trouble) {
                    felt.insert(*trouble);
                }
            }
            if is_excused(&felt) {
                add(&mut spells, from..to);
            }
        }
        Spells(spells)
    }
}

/// Whether most of the `hosts` are sound, and linked to the node and to each other.
fn has_majority(node: usize, hosts: &[usize], felt: &BTreeSet<Trouble>) -> bool {
    let is_sound = |node| !felt.iter().any(|it| it.strikes(node));
    let are_linked =
        |a, b| !felt.contains(&Trouble::Path(a, b)) && !felt.contains(&Trouble::Path(b, a));
    let near = hosts.iter().copied().filter(|&it| is_sound(it) && are_linked(node, it));
    let near = Vec::from_iter(near);
    (0u32..1 << near.len()).filter(|it| 2 * it.count_ones() as usize > hosts.len()).any(|chosen| {
        let nodes = || (0..near.len()).filter(|it| chosen >> it & 1 == 1);
        nodes().all(|a| nodes().all(|b| are_linked(near[a], near[b])))
    })
}

fn add(spans: &mut Vec<Span>, span: Span) {
    match spans.last_mut().filter(|last| span.start <= last.end) {
        Some(last) => last.end = last.end.max(span.end),
        None => spans.push(span),
    }
}

impl FromIterator<Span> for Spells {
    fn from_iter<T: IntoIterator<Item = Span>>(spans: T) -> Spells {
        let (mut all, mut spells) = (Vec::from_iter(spans), Vec::new());
        all.sort_by_key(|it| it.start);
        all.into_iter().for_each(|span| add(&mut spells, span));
        Spells(spells)
    }
}

impl IntoIterator for Spells {
    type Item = Span;
    type IntoIter = std::vec::IntoIter<Span>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl Spells {
    pub fn touch(&self, during: Span) -> bool {
        self.0.iter().any(|it| it.start <= during.end && during.start <= it.end)
    }

    /// Adds those of the spans that begin in a spell and have an end, for up to `most` after each spell.
    pub fn prolonged(&self, by: impl Iterator<Item = Span>, most: Duration) -> Spells {
        let by = by.filter(|it| it.end < Duration::MAX && self.touch(it.start..it.start));
        let by = by.flat_map(|span| {
            let touched =
                self.0.iter().filter(move |it| it.start <= span.end && span.start <= it.end);
            touched.map(move |it| it.start..it.end.saturating_add(most).min(span.end))
        });
        by.chain(self.0.clone()).collect()
    }

    /// How much of this time they take up.
    pub fn within(&self, span: Span) -> Duration {
        self.0.iter().map(|it| it.end.min(span.end).saturating_sub(it.start.max(span.start))).sum()
    }

    /// The longest part of a wait that nothing excuses.
    pub fn longest_calm(&self, wait: Span) -> Duration {
        let starts = [Duration::ZERO].into_iter().chain(self.0.iter().map(|it| it.end));
        let ends = self.0.iter().map(|it| it.start).chain([Duration::MAX]);
        let calms = starts.zip(ends);
        let lengths = calms.map(|(from, to)| to.min(wait.end).saturating_sub(from.max(wait.start)));
        lengths.max().unwrap_or_default()
    }
}

impl World {
    /// Notes the faults that last until they are undone. None is undone before `until`.
    pub(super) fn note_lasting_troubles(&mut self, until: Duration) {
        let mut found = Vec::from_iter(self.net.paths.impaired().map(|(a, b)| Trouble::Path(a, b)));
        for node in 0..self.plan().nodes() {
            let process = self.nodes[node].process.as_ref();
            let mut hosted = process.iter().flat_map(|it| it.replica_side.hosted());
            let is_capped = hosted.any(|it| it.log_cap != order::LogRoom::default());
            let is_away = !self.is_serving(node) && (self.is_member(node) || self.is_up(node));
            found.extend(
                (is_away || self.lacks_peers_to_start(node, until)).then_some(Trouble::Away(node)),
            );
            found.extend(is_capped.then_some(Trouble::Slow(node)));
            found.extend((!self.net.lags[node].is_zero()).then_some(Trouble::Lag(node)));
            let cuts = self.net.cuts[node].iter().enumerate().filter(|(_, cuts)| **cuts > 0);
            found.extend(cuts.map(|(to, _)| Trouble::Path(node, to)));
        }
        let replaced = self.nodes[self.plan().nodes()..].iter().flat_map(|it| &it.process);
        found.extend(replaced.map(|it| Trouble::Away(it.id.node)));
        let drifting = self.drifts.iter().filter(|(_, (ppm, _))| *ppm != 0);
        found.extend(drifting.map(|(&node, _)| Trouble::Clock(node)));
        found.extend(self.nodes_with_full_outboxes().into_iter().map(Trouble::Outbox));
        // Once half of the clocks have been wrong, nodes may wait for long to agree on the time.
        if self.have_most_clocks_been_wrong() {
            found.extend(
                (0..self.plan().nodes()).filter(|&it| self.lacks_time(it)).map(Trouble::Clock),
            );
        }
        if !self.net.clock_lag.is_zero() || self.awaits_unstarted_shard() {
            found.push(Trouble::Everywhere);
        }
        for trouble in found {
            self.history.troubles.note(trouble, self.net.now..until);
        }
    }

    /// Only a plan with tiny outboxes can fill one.
    fn nodes_with_full_outboxes(&self) -> BTreeSet<usize> {
        let (limit, mut nodes) = (self.plan().max_outbox_bytes, BTreeSet::new());
        for (_, replica) in self.replicas().filter(|_| limit < usize::MAX) {
            let tables = replica.snapshot().tables;
            let full = tables.outboxes().filter(|&(_, bytes)| bytes > limit);
            let is_named = |node, name| cluster_file::name_of(node).as_bytes() == name;
            nodes.extend(
                full.filter_map(|(name, _)| {
                    (0..self.plan().nodes()).find(|&it| is_named(it, name))
                }),
            );
        }
        nodes
    }

    /// Whether the node runs, but has no time that it can use.
    fn lacks_time(&self, node: usize) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|it| {
            let time = it.replica_side.now(it.clocks(&self.net).mono).cluster_time;
            let mut saved =
                it.replica_side.hosted().iter().filter_map(|it| it.replica.saved_time());
            it.replica_side.clock_status().error.is_none_or(|error| error > USABLE_CLOCK_ERROR)
                || saved.any(|(saved, _)| saved > time + AFTERMATH)
        })
    }

    /// Whether the node has restarted, and too few peers are in its reach to tell one of its replicas what that may have
    /// forgotten. Of three replicas, it needs both others, and it needs any to which it is tied. A peer that stands still beyond `until` is out of reach. So is
    /// one whose disk does, since it must record the boot before it answers.
    fn lacks_peers_to_start(&self, node: usize, until: Duration) -> bool {
        let Some(process) = self.nodes[node].process.as_ref().filter(|it| it.id.boot > 1) else {
            return false;
        };
        let can_answer = |it: &Process| {
            let is_stalled = matches!(it.stall, Some((Side::Replicas, end)) if until < end);
            it.paused_until <= until && !is_stalled
        };
        let is_in_reach = |&&peer: &&usize| {
            self.nodes[peer].process.as_ref().is_some_and(can_answer)
                && self.net.disk_stalls[peer] <= until
                && self.net.cuts[node][peer] == 0
                && self.net.cuts[peer][node] == 0
        };
        let hosted = process.replica_side.hosted().iter();
        hosted.filter(|it| !it.replica.order().is_started()).any(|it| {
            let hosts = process.file.hosts(it.shard);
            let peers = hosts.iter().filter(|&&peer| peer != node);
            // A new machine needs a majority without itself, which of four replicas is all three peers.
            let is_new = self.nodes[node].generation > 0 && it.replica.order().has_new_disk();
            let needed = if is_new { hosts.len() / 2 + 1 } else { hosts.len().div_ceil(2) };
            let has_started = |&&peer: &&usize| {
                let mut hosted =
                    self.nodes[peer].process.iter().flat_map(|it| it.replica_side.hosted());
                hosted.any(|other| other.shard == it.shard && other.replica.order().is_started())
            };
            let in_reach = peers.clone().filter(is_in_reach);
            // Where too few have started, it must hear them all.
            in_reach.clone().filter(has_started).count() < needed
                && in_reach.count() < peers.count()
                || it.replica.order().tied_peers().any(|lane| !is_in_reach(&&hosts[lane]))
        })
    }

    /// Whether a shard that is starting waits for one that was added, and whose nodes have not all been started.
    fn awaits_unstarted_shard(&self) -> bool {
        let is_unstarted = |shard: ShardId| {
            let hosts =
                shard.0.checked_sub(self.plan().shards).and_then(|it| self.plan().added.get(it));
            hosts.is_some_and(|it| self.replicas().filter(|it| it.0 == shard.0).count() < it.len())
        };
        let starting = self.replicas().filter(|(_, it)| !it.is_serving());
        !self.plan().added.is_empty()
            && starting.flat_map(|(_, it)| it.slots_report().awaited).any(is_unstarted)
    }
}
