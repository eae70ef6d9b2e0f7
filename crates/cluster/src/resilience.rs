//! What a layout of replicas survives, in words for an operator.

use std::cmp::Reverse;
use std::fmt;

use crate::{Config, ShardId};

/// The fields are in the order of their importance, so the least value is the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Resilience {
    /// How many replicas may be down while writes go on.
    pub spare_replicas: usize,
    /// How many whole regions may be down while writes go on.
    spare_regions: usize,
    pub replicas: usize,
    regions: usize,
    has_log_only: bool,
}

impl Config {
    pub fn resilience_of(&self, shard: ShardId) -> Resilience {
        let mut regions =
            Vec::from_iter(self.hosts(shard).iter().map(|&it| &self.nodes[it].region));
        regions.sort();
        let by_region = regions.chunk_by(|a, b| a == b).map(<[_]>::len).collect();
        Resilience {
            has_log_only: self.log_only_host(shard).is_some(),
            ..Resilience::new(by_region)
        }
    }

    /// The resilience of the weakest shard.
    pub fn resilience(&self) -> Resilience {
        let shards = self.shard_ids().map(|shard| self.resilience_of(shard));
        shards.min().expect("a cluster has a shard")
    }
}

impl Resilience {
    fn new(mut replicas_by_region: Vec<usize>) -> Resilience {
        let replicas: usize = replicas_by_region.iter().sum();
        let spare_replicas = (replicas - 1) / 2;
        replicas_by_region.sort_by_key(|&count| Reverse(count));
        let mut lost = 0;
        let survived = replicas_by_region.iter().take_while(|&&count| {
            lost += count;
            lost <= spare_replicas
        });
        let spare_regions = survived.count();
        Resilience {
            spare_replicas,
            spare_regions,
            replicas,
            regions: replicas_by_region.len(),
            has_log_only: false,
        }
    }
}

/// One sentence on each line.
impl fmt::Display for Resilience {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Resilience { spare_replicas, spare_regions, replicas, regions, has_log_only } = *self;
        if replicas == 1 {
            return write!(
                f,
                "1 copy: survives a restart, but a shard stops with its node and is lost with its disk."
            );
        }
        let plural = |count| if count == 1 { "" } else { "s" };
        let (copies, log) =
            if has_log_only { (replicas - 1, " and a log") } else { (replicas, "") };
        write!(f, "{copies} copies{log} in {regions} region{}: ", plural(regions))?;
        match (spare_replicas, spare_regions) {
            (0, _) => write!(f, "survives one lost disk, but writes stop while either is down.")?,
            (down, 0) => write!(
                f,
                "writes go on with {down} node{} down or one disk lost, but not with a region down.",
                plural(down)
            )?,
            (_, down) => {
                write!(
                    f,
                    "writes go on with {down} region{} down or one disk lost.",
                    plural(down)
                )?;
            }
        }
        // A replica that starts must hear two peers, and here it has only two.
        if replicas == 3 {
            write!(
                f,
                "\nWith one copy down, restarting another stops writes until the first is back. \
                 Four avoid that."
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_is_spare_only_if_the_largest_is() {
        for (layout, spare_replicas, spare_regions) in [
            (&[1][..], 0, 0),
            (&[1, 1], 0, 0),
            (&[3], 1, 0),
            (&[1, 1, 1], 1, 1),
            (&[1, 2, 1], 1, 0),
            (&[1, 1, 1, 1], 1, 1),
            (&[1, 2, 2], 2, 1),
            (&[1, 1, 1, 1, 1], 2, 2),
        ] {
            let it = Resilience::new(layout.into());
            assert_eq!((it.spare_replicas, it.spare_regions), (spare_replicas, spare_regions));
        }
    }
}
