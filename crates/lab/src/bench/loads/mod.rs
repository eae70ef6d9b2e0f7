//! The loads, and what they share: arrival times, and the spreading of connections over nodes.

mod dispatch;
mod hot_queue;
mod keys;
mod mixed;
mod whole_job;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

pub(super) use dispatch::Dispatch;
pub(super) use hot_queue::HotQueue;
pub(super) use keys::Keys;
pub(super) use mixed::Mixed;
pub(super) use whole_job::WholeJob;

use super::Plan;
use super::connection::Endpoint;
use super::jobs::{HEADER_BYTES, JobIds};
use super::plan::{LoadKind, Part, Route};
use super::recipe::Claim;
use super::route::{Pipeline, SlotMap};
use super::taking::{Taking, leases_of};
use super::tally::{Micros, SECOND};
use crate::Node;

/// How long a worker rests after a failure, so that a dead node is not hammered.
const REST: Micros = SECOND / 5;

/// The parts of a run that every thread needs to know.
pub(super) struct Setting<'a> {
    pub plan: &'a Plan,
    /// Makes this run's keys fresh.
    pub run: u64,
    pub regions: Vec<String>,
    /// The nodes take turns by region, so that any stretch of them is spread evenly.
    pub nodes: Vec<Node>,
    /// Each region's slot map. There are none on the gateway route.
    pub maps: BTreeMap<String, Arc<SlotMap>>,
}

impl Setting<'_> {
    /// A pipeline that reaches all the keys that `node`'s clients use.
    pub fn pipeline(&self, node: &Node) -> Result<Pipeline> {
        let map = self.maps.get(&node.region).filter(|_| self.plan.route == Route::Partitioned);
        Pipeline::connect(node, map.cloned(), &self.plan.login)
    }

    /// Groups nodes by the data that they serve. Only on the partitioned route is there more than
    /// one group.
    pub fn datasets<'n>(&self, nodes: &'n [Node]) -> Vec<Vec<&'n Node>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            let region = (self.plan.route == Route::Partitioned).then_some(&node.region);
            groups.entry(region).or_default().push(node);
        }
        groups.into_values().collect()
    }

    pub fn hot_list(&self) -> String {
        match &self.plan.hot_tag {
            Some(tag) => format!("bench:{:x}:{{{tag}}}:jobs", self.run),
            None => format!("bench:{:x}:jobs", self.run),
        }
    }

    /// Where a worker of the whole job keeps the jobs that it has taken.
    pub fn taken_by(&self, worker: u64) -> String {
        let shared = leases_of(&self.hot_list());
        if self.plan.recipe.claim == Claim::Move { format!("{shared}:{worker}") } else { shared }
    }

    /// What comes before the id in the key of a whole job's hash.
    pub fn hash_prefix(&self) -> String {
        match self.plan.recipe.tagged {
            true => format!("job:{}:", leases_of(&self.hot_list())),
            false => format!("job:{:x}:", self.run),
        }
    }

    pub fn taking_of(&self, list: &str) -> Taking {
        match (self.plan.load, self.plan.recipe.claim) {
            _ if list != self.hot_list() => Taking::Pop,
            (LoadKind::WholeJob, Claim::Lease) => Taking::Lease,
            (LoadKind::WholeJob, Claim::Move) => Taking::Pop,
            (LoadKind::WholeJob, Claim::Group) => Taking::Group,
            _ => self.plan.take,
        }
    }

    /// The lists of `dispatch` or `mixed`. Each has a hash tag, to share with its jobs in progress.
    pub fn lists(&self) -> Vec<String> {
        let count = match self.plan.load {
            LoadKind::HotQueue | LoadKind::WholeJob => 0,
            LoadKind::Dispatch => self.plan.lists.min(self.plan.workers),
            LoadKind::Mixed => self.plan.lists,
        };
        (0..count).map(|list| format!("bench:{{{:x}:{list}}}", self.run)).collect()
    }

    pub fn in_progress(list: &str) -> String {
        format!("{list}:in-progress")
    }

    /// The size of a list item. Where the job is in a hash, that is only its id.
    pub fn item_bytes(&self) -> usize {
        if matches!(self.plan.load, LoadKind::Dispatch | LoadKind::WholeJob) {
            HEADER_BYTES
        } else {
            self.plan.job_bytes as usize
        }
    }

    /// This thread's producers, of which it has at least one.
    fn producers(&self, share: Part) -> Range<u64> {
        // A producer of whole jobs seldom has two in flight, which would cost Redis a second `WAIT`.
        let workers_each = if self.plan.load == LoadKind::WholeJob { 1 } else { 25 };
        let few = (self.plan.workers / workers_each).next_multiple_of(self.nodes.len() as u32);
        let total = self.plan.producers.unwrap_or(few.max(4 * self.nodes.len() as u32));
        share.of(total.max(share.count).into())
    }

    /// The greeting always has a command, whose reply shows that the server took the connection.
    fn endpoint(&self, role: &str, client: u64) -> Endpoint {
        let (plan, node) = (self.plan, &self.nodes[client as usize % self.nodes.len()]);
        let words = |words: &[&str]| words.iter().map(|&word| word.to_owned()).collect();
        let mut greeting = Vec::from_iter(plan.login.command().map(|auth| words(&auth)));
        greeting.push(words(&["CLIENT", "SETNAME", &format!("{role}-{client}")]));
        if let Some(seconds) = plan.hold
            && (plan.hold_in.is_empty() || plan.hold_in.contains(&node.region))
        {
            greeting.push(words(&["WB.HOLD", &(seconds * 1000).to_string()]));
        }
        let region = self.regions.iter().position(|region| *region == node.region);
        Endpoint {
            login: plan.login.clone(),
            addr: node.addr,
            map: self.maps.get(&node.region).cloned(),
            only_key: None,
            region: region.expect("a region of the nodes"),
            greeting,
        }
    }

    /// The endpoints of a thread's workers, followed by those of its producers.
    fn queue_endpoints(&self, workers: Range<u64>, producers: Range<u64>) -> Vec<Endpoint> {
        let workers = workers.map(|worker| self.endpoint("worker", worker));
        workers.chain(producers.map(|producer| self.endpoint("producer", producer))).collect()
    }
}

/// One generator thread's share of a load.
pub(super) struct Share {
    pub part: Part,
    pub ids: JobIds,
}

/// A Poisson process whose arrivals go to a range of connections in turn.
struct Arrivals {
    due: f64,
    mean_gap: f64,
    connections: Range<usize>,
    turn: usize,
    random: SmallRng,
}

impl Arrivals {
    fn new(per_second: f64, connections: Range<usize>) -> Arrivals {
        let (mean_gap, random) = (SECOND as f64 / per_second, rand::make_rng());
        let mut arrivals = Arrivals { due: 0.0, mean_gap, connections, turn: 0, random };
        arrivals.take();
        arrivals
    }

    fn next_due(&self) -> Micros {
        self.due as Micros
    }

    /// The next arrival's time and connection.
    fn take(&mut self) -> (Micros, usize) {
        let due = self.next_due();
        self.due += self.mean_gap * self.random.sample::<f64, _>(Exp1);
        self.turn += 1;
        (due, self.connections.start + self.turn % self.connections.len())
    }
}

/// Workers that are waiting to start, or resting after a failure, in the order of their waking.
struct Resting(VecDeque<(Micros, usize)>);

impl Resting {
    /// Workers start one after another, so that they do not move in lockstep.
    fn at_start(workers: usize) -> Resting {
        Resting::spread(REST, 0..workers)
    }

    fn spread(over: Micros, connections: impl ExactSizeIterator<Item = usize>) -> Resting {
        let count = connections.len() as u64;
        Resting((0..).map(|turn| over * turn / count.max(1)).zip(connections).collect())
    }

    fn add(&mut self, now: Micros, worker: usize) {
        let last = self.0.back().map_or(0, |last| last.0);
        self.0.push_back((last.max(now + REST), worker));
    }

    fn next_due(&self) -> Micros {
        self.0.front().map_or(Micros::MAX, |first| first.0)
    }

    fn take(&mut self) -> (Micros, usize) {
        self.0.pop_front().expect("a worker is due")
    }
}

fn length(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}
