# A shard was added to nodes that were stopping

**Fixed.** The manual had it as a known issue.

- **How it showed.** Two nodes of different shards were stopping in their turns, which can take a minute. A new shard on both opened, could be given slots, and then lost its majority.
- **Cause.** A turn covers only the shards that a node has when it takes it.
- **Fix.** A node that is stopping refuses a file that gives it a shard, so `apply` changes nothing and says why. If it begins to stop just after its check, it takes the shard up at its next start. Until then it counts as down, and a shard without a majority gets no slots.
- **Cost.** Such an `apply` must be run again.
- **Test.** `no_shard_is_added_to_a_node_that_is_stopping` in `crates/waybill/tests/seats/growing.rs`.
