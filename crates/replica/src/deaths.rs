//! Makes due the jobs that were leased to the workers of a process which had already ended.
//!
//! No outcome leaves a replica before the cluster's clock has reached its time. So a process that had ended by some time
//! has delivered no outcome with a later one. A last word proves such an end, and is signed with the session of its node's
//! gateway. Each peer that hears it tells every shard. A closed link or a sealed lane proves nothing, and ends no lease.

use cluster::ShardId;
use order::{MAX_REPLICAS, Order, Time};
use wire::intents::Promise;
use wire::{Death, Errand, Outcome, WAITER_LEASE};

use crate::Tables;

/// The most deaths that are followed at once. The leases of any others run out by themselves.
const DEATHS_MAX: usize = 1024;

#[derive(Default)]
pub struct Deaths {
    /// By lane, the last signature that has been passed on.
    announced: [Option<u64>; MAX_REPLICAS],
    /// Each with the number of the last of its session's outcomes that has been looked at.
    followed: Vec<(Death, u64)>,
    /// The jobs that were promised to those sessions, and whose verdicts are still to come.
    promised: Vec<Promise>,
}

impl Deaths {
    /// A peer's death that the shards have yet to hear of. `latest` must be read after its last word arrived.
    pub fn next_to_announce(
        &mut self,
        order: &Order,
        latest: impl FnOnce() -> Option<Time>,
    ) -> Option<Death> {
        let signed = (0..order.replicas()).filter_map(|it| Some((it, order.last_signature(it)?)));
        let (lane, session) = { signed }.find(|&(lane, it)| self.announced[lane] != Some(it))?;
        let by = latest()?;
        self.announced[lane] = Some(session);
        Some(Death { session, by })
    }

    pub fn follow(&mut self, death: Death) {
        if self.followed.len() < DEATHS_MAX {
            self.followed.push((death, 0));
        }
    }

    /// The errands for the leases that have been applied since the last call.
    pub fn take_errands(&mut self, shard: ShardId, tables: &Tables) -> Vec<Errand> {
        let mut errands = Vec::new();
        self.followed.retain_mut(|(death, seen)| {
            for outcomes in tables.outcomes_after(death.session, *seen) {
                *seen = outcomes.number;
                if outcomes.time > death.by {
                    errands.extend(outcomes.leases.iter().flat_map(|it| it.hand_back(shard)));
                    let parked =
                        outcomes.iter().filter(|it| it.1 == Outcome::Parked && !it.2.is_empty());
                    self.promised.extend(parked.filter_map(|it| Promise::in_outcome(it.2)));
                }
            }
            tables.stamp <= death.by + WAITER_LEASE
        });
        // The token of one that has not committed is stale.
        let settled = self.promised.extract_if(.., |it| !tables.holds.doubts(it.pact.id));
        errands.extend(settled.flat_map(|it| Vec::from_iter(it.leases.hand_back(shard))));
        errands
    }
}
