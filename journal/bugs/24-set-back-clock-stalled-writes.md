# 24. A clock that was set back stalled writes for eight times as long

**Fixed.**

**How it showed.** Three nodes of four were frozen for 2.5 s, and their kernels did not know. Writes then got `UNKNOWN` at every node for up to 20 s.

**Cause.** The sound node was outvoted and set its clock back. But its `earliest` ran on at seven eighths of the speed, and its vote came down at a tenth. It stamped and reported by those, its peers' stamps followed, and every write waited for the clock to get there.

**Fix.** A node whose own bounds are over 0.5 s ahead of a majority's votes stands back: it has no `latest`, and its `earliest` stands still until the majority gets there. Both only take away from what it proves.
Dropping such a clock was tried, and let the calendar step ahead. If the node is needed for the majority, [the latest time wins](23-clocks-that-never-met.md).

**Cost.** Writes still wait once, for as long as the freeze. The node's replica serves nothing for up to half a minute, and its region's commands go to another.

**Test.** `a_clock_that_is_set_back_holds_writes_up_only_once` in `crates/sim/tests/cluster/stalls.rs`, which fails without `StallRule::NodesAheadStandBack`.

An independent check timed the cost in `a_node_that_was_cut_off_while_the_others_restarted_does_not_serve_ahead_of_them`. The node that is ahead has bounds fit for writes after about 30 s, and without the rule after about 18 s.
