//! How much a replica has done, from which a simulator can tell what that would have cost.

use std::iter::Sum;
use std::time::Duration;

/// The totals since the process began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The ops that it has applied, and the reads that it has answered.
    pub ops: u64,
    pub reads: u64,
    /// What the meters say that those took.
    pub metered: Duration,
}

impl Effort {
    pub fn since(self, earlier: Effort) -> Effort {
        Effort {
            ops: self.ops - earlier.ops,
            reads: self.reads - earlier.reads,
            metered: self.metered - earlier.metered,
        }
    }
}

impl Sum for Effort {
    fn sum<I: Iterator<Item = Effort>>(efforts: I) -> Effort {
        efforts.fold(Effort::default(), |sum, it| Effort {
            ops: sum.ops + it.ops,
            reads: sum.reads + it.reads,
            metered: sum.metered + it.metered,
        })
    }
}
