//! How much data the shard may hold: `limits.max_memory`, or less if a majority's disks have no room for that.

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DataLimit {
    /// Gateways refuse writes that add data above this, and cache keys are evicted near it.
    pub soft: usize,
    /// What envelopes carry. The room for receipts and for the replies of `WB.ONCE` is a share of it, and workers
    /// need those to drain the shard. So a full disk never takes it below what the shard already holds.
    pub hard: usize,
}

impl DataLimit {
    pub fn new(max_memory: usize) -> DataLimit {
        DataLimit { soft: max_memory, hard: max_memory }
    }

    pub fn revised(self, max_memory: usize, disks: Option<u64>, used_bytes: usize) -> DataLimit {
        let soft = disks.map_or(max_memory, |it| max_memory.min(it as usize));
        DataLimit { soft, hard: soft.max(self.hard.min(used_bytes)).min(max_memory) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hard_limit_follows_the_data_down_but_not_up() {
        let mut limit = DataLimit::new(1000);
        let mut step = |disks, used| {
            limit = limit.revised(1000, disks, used);
            (limit.soft, limit.hard)
        };
        assert_eq!(step(Some(5000), 1100), (1000, 1000));
        assert_eq!(step(Some(0), 600), (0, 600));
        assert_eq!(step(Some(0), 700), (0, 600));
        assert_eq!(step(Some(300), 400), (300, 400));
        assert_eq!(step(Some(300), 100), (300, 300));
        assert_eq!(step(None, 100), (1000, 1000));
    }
}
