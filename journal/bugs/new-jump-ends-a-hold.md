# A jump of the monotonic clock ends a hold, and its connection is then refused for 10 s or more

**Fixed in part.**

**How it showed.** In an independent check, one region's monotonic clocks jumped by two hours. The 26 held writes in flight there got `UNKNOWN`. Their three connections were then refused 289 later writes, although those were held too.

**Cause.** A hold ran by the monotonic clock alone. The later refusals used to end after 20 ms, and now last as long as [bug 13's fix](13-hole-in-a-pipeline.md) needs.

**Fix.** A skip of the node's clock does not count towards a hold. The wall clock is not asked, since both clocks can jump together.

The node cannot at first tell a jump from a pause, in which a shard forgets ids. So a jump of 5 minutes still failed a `WB.ONCE` that had yet to be sent. But after a skip no write leaves until a replica
has told the time again, and ids age by that order time. So the node now counts only as much of a skip as order time has moved on. If what it is told is stale, so is the deadline of its copy, which the shard then rejects.

A skip does not count towards the 45 minutes of silence after which a node gives up its blocked pops either. A shard that has really forgotten them says so at their next renewal.

An independent check paused a node for 30 s, 400 s, 50 minutes and over two hours in the simulator. Held writes were in flight or unsent, and a `WB.ONCE` was repeated elsewhere. Nothing was applied twice, and no job was lost:
a shard refuses a batch that is older than its memory, and the age of an id still includes the pause. That was before the change for `WB.ONCE`.

A second check broke that change. A copy's deadline also follows from its floor, which a witness, a time bound or a reservation can bring up to date while every status is still from before the pause.
The write then seemed young, and left in time to run again after its id was forgotten. So it did after a freeze that no clock showed. Its age is now also measured by that floor, just before it is sent:
`holds::a_once_is_as_old_as_the_floor_that_it_would_be_sent_with`.
A third found that another connection could bring such a floor into the same batch. The age now goes by the latest time that any replica has placed a write at: `holds::and_as_any_floor_that_another_connection_may_bring`.

A node that has just started has no order time from before a jump, so it took the jump for a pause, and refused the write (default seeds 17600761 and 39800085, and about 1 in 70 stormy seeds with clock faults).
But its disks have an order time from before it started, and no request is older than that. The age is now bounded by it too: `holds::a_held_once_outlasts_a_jump_before_its_node_has_heard_the_time`.

**What cannot be fixed.** If the node has no such disk, or was down for five minutes, a jump just after its start looks like a pause after an earlier start. Only its wall clock could tell the two apart, and a real pause
shows the same if that clock is wrong. The write could then run twice, so it is refused, and nothing is applied: `holds::limit_it_does_not_if_its_disks_are_as_old_as_the_skip`.

A fourth found a held `WB.ONCE` that still ran twice. A pause ended its round before its own shard had been asked, and a round's clients are served before shards are steered. So it joined a batch while the pause
still counted as a jump, and that batch left unchecked once the time had been told again. A shard whose link takes no writes is now not ready: `suspensions::nor_does_one_whose_round_is_ended_by_a_pause` in the simulator.

One more such batch was found by reading. A round's client was served in the turn in which its session moved to another replica, and its batch waited while over 4 MiB of earlier ones were sent again. After a pause
between those turns it left unchecked. The batch is now sent before the session moves, so it is checked like any other that is sent again, and the simulator asserts that no op stays gathered beyond its turn:
`holds::a_once_does_not_age_unchecked_behind_batches_that_are_sent_again`.

**Cost.** A real pause of the node lengthens the holds that are running by as much. A jump of under half a second still counts.

**Test.** `holds::a_jump_of_the_monotonic_clock_takes_nothing_from_a_hold` in the gateway's tests, and `pipelines::held_writes_outlast_a_jump_of_their_nodes_clocks` in the simulator.
The simulator, `waybill check` and the audit no longer excuse a held write for a jump. `holds::a_pop_that_is_blocked_outlasts_a_jump_of_hours` shows the blocked pop.
`holds::a_held_once_that_is_unsent_outlasts_a_jump_of_minutes` and `…_does_not_outlast_a_pause_of_minutes` show the `WB.ONCE`.
