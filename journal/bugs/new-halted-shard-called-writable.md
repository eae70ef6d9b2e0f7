# `status` called a shard writable that refused every write

**Fixed.**

**How it showed.** In a region of three nodes with a shard each, two were killed. The third answered `TRYAGAIN` to everything, but `status` said "1 of 3 shards writable", and showed its lane as open.
The metric `waybill_writable_shards` comes from the gateway, and does not have this flaw.

**Cause.** A shard's only replica [halts](17-lives-ended-early.md) while it hears only a minority of such a region. Its report did not say so, and it is always a majority by itself.
`--can-stop` did not know the rule either. Where a shard of one replica shares a region with shards of several, it said that it was safe to stop all of that replica's neighbours.

**Fix.** The report says that the replica is halted, and `status` counts it as cut off. `--can-stop` asks its other neighbours, and needs enough that run.
An independent check killed, stopped and paused neighbours in regions of two, three and five, and `status` agreed with what clients got. But the metrics and `INFO` still said that the replica had a majority, and that its lane took writes.
`waybill_replica_hears_majority`, `waybill_lane_open` and the `majority` of `INFO` now say 0.

**Cost.** None.

**Test.** `an_only_replica_that_hears_none_of_its_region_is_not_called_writable`, in `crates/waybill/tests/seeing.rs`, and `stopping_leaves_no_only_replica_in_a_minority_of_its_region`, in `crates/monitor/tests`.
