# Slow or starved nodes moved the date of every expiry

**Fixed.** Part of it came with the fix for [bug 17](17-lives-ended-early.md), whose lives ended early.

**How it showed.** With right clocks, and two clusters of 8 to 12 nodes on two busy cores, `PEXPIRETIME` moved later by 50 to 130 ms, in every key of a shard. A read can then find a key after its time.
In the simulator, a cold start over slow links or with paused nodes moved it by up to 405 ms.

A test of `waybill import` once found that the dates of both its shards had moved. That run was never reproduced, and its logs could not say why. A step of the machine's wall clock would do the same, by design.
So a node now logs `calendar_stepped` and `written_off`.

**Cause.** There were two.

- A starved node's idea of the cluster's clock strays by 10 to 50 ms and returns. Each fall was taken off the other lanes' reach, and each return counted as a leap that nobody had measured.
  These added up, until the shard [wrote off](../../docs/internals/expiry.md) time that had really passed.
- A node that had only late answers started its clock near the earliest time that they allowed. Such clocks could outvote right ones. Order time was then behind, and the calendar stepped.

**Fix.** A fall of order time that only undoes a rise is charged to no lane that has not counted that rise. A starting node takes its own wall clock whenever the answers allow that, which is safe now that
order time ends no life. Each node says how late its neighbours' answers were, and neither a start nor a step of the calendar takes that for a wall clock that is behind.
A shard's only replica is ahead of its region by its neighbours' clocks, and not by their votes, which late answers widen.

A shard still writes off nothing under 0.25 s, since one wrong clock can lower the other lanes' reach by a commit. A giver vouches for no more than 50 ms, and a restored cluster of one node writes off from 50 ms.

**An independent check** starved every node of a new cluster in the simulator, and found a third cause in 10 starts of 389. A node that joined a voter which had stalled compared it with the wall clocks,
and those of late neighbours seemed to be behind. So it took the stall for a jump, and started up to 0.2 s early. Others followed it, and the calendar then stepped by 50 to 60 ms in every shard.
That comparison now allows for late answers too. See `nor_do_neighbours_that_answer_late` in `crates/clock/src/simulation/scenes.rs`. With real processes, 6 of 67 starved starts had stepped the calendar, and then none of 82 did.

It found a fourth cause too. Nodes that were starved for 10 s took that for [a stall of their clocks](../../docs/internals/clocks.md#when-clocks-do-not-meet), and set the calendar to the earliest date that late answers allowed, 0.45 s back.
They now do that only if a wall clock is behind by more than the lateness can explain. See `late_answers_step_no_calendar_however_long_they_last`. Pauses of up to 3 s of all nodes at once, with or without their disks, moved no date.

**Cost.** A wall clock that is ahead by less than the delay of the answers can start order time that much ahead, and the calendar then steps back. A joining node with such a clock takes over a jump of that size.

**Test.** `crates/sim/tests/cluster/dates.rs`, and `no_life_is_longer_for_clocks_that_stray_and_return` in `crates/machine/src/state/ageing.rs`. The simulator's `judge/lives.rs` objects to any shard that moves its dates
while all clocks are right.
