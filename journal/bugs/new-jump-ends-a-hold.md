# A jump of the monotonic clock ends a hold, and its connection is then refused for 10 s or more

**Fixed in part.** A jump of many minutes still fails two kinds of held command. Nothing is lost.

**How it showed.** In an independent check, one region's monotonic clocks jumped by two hours. The 26 held writes in flight there got `UNKNOWN`. Their three connections were then refused 289 later writes, although those were held too.

**Cause.** A hold ran by the monotonic clock alone. The later refusals used to end after 20 ms, and now last as long as [bug 13's fix](13-hole-in-a-pipeline.md) needs.

**Fix.** A skip of the node's clock does not count towards a hold. The wall clock is not asked, since both clocks can jump together.

The node cannot at first tell a jump from a pause, in which a shard forgets ids and sessions. So after a jump of 5 minutes it still refuses a `WB.ONCE` that it has yet to send, and after one of 45 a blocked pop gets `UNKNOWN`.
Both answers are true. To wait for a replica's time before giving them has not been tried.

**Cost.** A real pause of the node lengthens the holds that are running by as much. A jump of under half a second still counts.

**Test.** `holds::a_jump_of_the_monotonic_clock_takes_nothing_from_a_hold` in the gateway's tests, and `pipelines::held_writes_outlast_a_jump_of_their_nodes_clocks` in the simulator.
The simulator, `waybill check` and the audit no longer excuse other held writes for a jump. `known_bug_a_held_pop_that_is_blocked_outlasts_a_jump_of_hours` is expected to fail.
