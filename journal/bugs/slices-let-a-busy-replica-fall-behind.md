# Slices let a busy replica fall behind

**Found by** timing the whole job flat out, before and after [slices](../slices.md).

**How it showed.** The job's p99 rose from about 1,000 ms to as much as 1,650, and one region's reads went to another.

**Cause.** With slices, a replica whose thread was nearly full fell 200 to 400 ms behind its peers. Without them none did. We had first blamed the rule by which gateways then leave it.

**Fix.** A replica that trails a peer takes whole turns. [The numbers](../slices.md#it-was-the-slices) are of two neighbouring forms, and this one is still to be timed on a quiet machine.

**Cost.** Its peers then wait for its whole turns, as they did before slices.

**Test.** `pace::a_replica_trails_before_it_is_left_behind_and_only_while_it_is_slow` in `order` covers the signal. No test covers the node's use of it, since the simulator has no slices.
