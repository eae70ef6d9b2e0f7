# A node that starts on a lopsided link draws the cluster's clock 20 ms ahead

**Fixed.**

**How it showed.** `waybill-sim cluster --replay 1049 --weather stormy --backlogs` at `259575bf` said that a write was applied 18 ms early.
Every node's clock was 20 ms ahead of the true time, and they agreed with each other, so only dates were off.

**Cause.** Under a delay in one direction, the true time is at the very end of a starting node's reading of a voter. Its wall clock could miss the upper end by a little, but not the lower.
It then started 20 ms into the reading, and the others followed.

**Fix.** The wall clock may miss either end (`clock/span.rs`).

**Cost.** None.

**Test.** `a_sound_wall_clock_may_just_miss_either_end_of_a_lopsided_reading`, in that file.
