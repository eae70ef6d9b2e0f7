# A region that woke from a suspension let one wrong wall clock step the calendar

**Fixed.**

**How it showed.** In seed 18100063 of `waybill-sim cluster --only --clocks --pubsub --weather stormy`, one wall clock of three was 100 ms ahead, and another node was suspended for a second.
As that one woke, the calendar stepped to the wrong wall clock. For a moment `EXPIREAT` would have deleted keys early, by the lesser of that error and the suspension.

**Cause.** A wall clock is measured against its own region's time. After a suspension that time is behind, so a right wall clock seems to be ahead, and two of three then were.
A node could tell that it had slept only from a neighbour, so not if it was alone in its region, or if all of that had slept.

**Fix.** The wall clocks of a region whose time is over 50 ms behind the median count as ahead only by what that lag cannot explain.
Half of the wall clocks are not enough while those of a node that may have slept are left out. A node whose wall clock has gained on its monotonic one proposes no step until it has new answers.

**Cost.** After a real step of the wall clocks, the calendar follows a round trip later. In two regions it can be some seconds, if one region's clocks have just jumped.

**Test.** `simulation::scenes::nor_does_one_wall_clock_when_another_region_wakes` in `crates/clock`, which also takes the rule out.
The test of an older rule, `nor_does_a_node_that_its_waking_peers_have_set_back`, now plays its scene with every rule, and then without this one, since either ends that scene's danger.

**An independent check** stepped all wall clocks both ways, just after suspensions and jumps, in clusters of one to five regions. The calendar always followed.
But the first fix left a waking region's wall clocks out, and half are enough when the rest are not heard. So if half of the regions woke, and the others' wall clocks were an hour ahead, the calendar stepped by that hour, where before it had stepped by the suspension.
The older rule for a node that may have slept had the same flaw, and one wall clock of four was enough. Both are fixed, and the two tests that use `wake_beside_wrong_walls` show them.
A region that is silent for long still counts as down. If most regions' wall clocks are then wrong, the calendar follows them, though they may be few of the nodes.

**Another independent check** traced two more seeds to this at `aef93c37`: default 18001122, 1.93 s ahead, and stormy 18100633 with `--only --streams --clocks`, 106 ms ahead. With the first fix, both draw the same faults and pass.
It then suspended a region, or part of one, in 600 random clusters in which just under half of the wall clocks were ahead. The calendar still stepped in 22. The five that it traced had two causes.

- A ping that had waited through the suspension was answered on waking. That round trip is as long as the suspension, so it does not show that the region's time is behind. One wrong wall clock of three was enough.
- A node whose two clocks had both stood still took its old answers for new. Its neighbours' right wall clocks then seemed ahead.

A step forward now waits until every answer in use is to a ping that left after the step was first called for. A step back does not wait, nor does a node that has just found the time, since its date may be far behind.
That delays a real step forward by up to 0.25 s and a round trip, or by 2 s if a replica has just fallen silent. The calendar then stepped in none of those 600, nor in 600 others.
`nor_does_it_when_the_waking_region_answers_an_old_ping` and `nor_does_a_minority_when_a_frozen_node_wakes_with_its_region` each also take the rule out. The tests of two older rules take it out too, since it ends their danger as well.
