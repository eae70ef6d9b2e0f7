//! What a gateway counts about itself, for `INFO` and the node's report.

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub clients: usize,
    pub connections: u64,
    pub commands: u64,
    /// Answered with `TRYAGAIN` or `OOM`.
    pub refused: u64,
    /// Answered with `UNKNOWN`.
    pub unknown: u64,
    /// Times that a shard's open batches were sent again.
    pub resends: u64,
    /// Reads that got the answer to another connection's.
    pub shared_reads: u64,
    /// Reads that were asked again, because another of their pipeline had made them stale.
    pub repeated_reads: u64,
    pub queued_bytes: usize,
    pub held_bytes: usize,
    pub output_bytes: usize,
}

impl Stats {
    /// Where a command's bytes are counted.
    pub(crate) fn bytes_mut(&mut self, is_held: bool) -> &mut usize {
        if is_held { &mut self.held_bytes } else { &mut self.queued_bytes }
    }
}

/// In how many shards the nearest replica can be used.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    pub readable: usize,
    pub writable: usize,
}
