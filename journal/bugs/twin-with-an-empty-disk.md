# A twin with an empty disk split the majority

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** A second machine with a running node's address and an empty disk formed a majority of its own. In a shard of two, an empty disk joined a former holder.

**Cause.** Only a machine with another address or generation had to bid for its lane, and with two replicas one peer could grant a bid.

**Fix.** An empty disk bids too. In a shard of two, a successor needs `take-over`.

**Cost.** An empty disk starts two round trips later, and needs all three peers or an excuse.

**Test.** `an_empty_disk_needs_its_third_peer_or_an_excuse_in_any_generation` in `crates/sim/tests/former_holders.rs`.
