# Hand-overs put off the error of a request across shards

**Fixed**, where no round trip between regions is over 200 ms. Release 0.2.1 has the same code. Found while tracing [a failure of `waybill check`](check-allowed-no-turns.md), in which it played no part.

**Cause.** Any change of the slot map counted as a turn at held keys, and so did the notice and the holds that followed it. Each gave the request another second, up to 10 s, though it had no rival.
In a scene, a lone `MSET` met a hand-over, and its shards then lost their majorities. It got `UNKNOWN` after 1.75 s. With regions 2.6 times as far apart, it got `TRYAGAIN` after 1.98 s.

**Fix.** Those three are now *steps*. They extend a request's time to 1.4 s from when a shard last turned it away, and no further. One that was never turned away keeps the deadline of its arrival.
So that it is not refused more often, its decision may leave 150 ms later than other writes.

**What is left.** Steps still count as turns for a request with large values, and where regions are further apart.
The first try had no such exception, and failed `a_request_across_shards_has_time_for_a_hand_over_and_then_a_notice`. At its distances, a hand-over, a notice and two commits do not fit in 1.5 s, so the request is either late or refused.
A request that has to change its deciding shard, and a bundle that falls back to holds, also still get one second from then.

**Cost.** A request that would have succeeded late can now be refused. In calm seeds 0 to 99 of `--only --moves --crossings`, where slots move all the time, that befell one.
In seed 85 an `MSET` meets hand-overs in a row. It gets `TRYAGAIN` after 1.15 s, where it had succeeded after 1.49 s, so that seed now fails. No node can know by 1.4 s whether such a commit will come,
and the documents promise the time. Seeds 35, 43 and 67 have the same late answers with the fix as without it.

**Test.** `late_takes::a_request_across_shards_that_cannot_commit_after_a_hand_over_is_answered_in_time`.
