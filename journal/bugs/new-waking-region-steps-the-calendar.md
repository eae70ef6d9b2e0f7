# A region that woke from a suspension let one wrong wall clock step the calendar

**Fixed.**

**How it showed.** In seed 18100063 of `waybill-sim cluster --only --clocks --pubsub --weather stormy`, one wall clock of three was 100 ms ahead, and another node was suspended for a second.
As that one woke, the calendar stepped to the wrong wall clock. For a moment `EXPIREAT` would have deleted keys early, by the lesser of that error and the suspension.

**Cause.** A wall clock is measured against its own region's time. After a suspension that time is behind, so a right wall clock seems to be ahead, and two of three then were.
A node could tell that it had slept only from a neighbour, so not if it was alone in its region, or if all of that had slept.

**Fix.** The wall clocks of a region whose time is over 50 ms behind the median are not counted. A node whose wall clock has gained on its monotonic one proposes no step until it has new answers.

**Cost.** After a real step of the wall clocks, the calendar follows a round trip later.

**Test.** `simulation::scenes::nor_does_one_wall_clock_when_another_region_wakes` in `crates/clock`, which also takes the rule out.
The test of an older rule, `nor_does_a_node_that_its_waking_peers_have_set_back`, now takes this one out too, since either ends that scene's danger.
