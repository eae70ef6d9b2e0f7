# Plain overload leaves accepted writes `UNKNOWN`

**Open.** The fix worked, but broke the promise of an error within 1.5 s, and was taken back.

**Found by** `scripts/collapses queue-twice`, and by `loaders_that_begin_together_at_every_gateway_are_slowed_and_not_refused`, which fails under 2 of 16 jitters.

**How it showed.** With no fault, up to 133,000 pops and pushes got `UNKNOWN` in 12 s, and errors went on for up to 11 s after the load.

**Cause.** A write in a shard's line gains time from each commit. But once it had left the line, with as little as 650 ms to spare, it gained none. We logged each failure on real processes: most first ones were of a batch that had
queued for 0.7 to 2.7 s, in a shard that had committed for that gateway less than a second before. Each then failed the writes in flight behind it, had the pops beside it listed, and made the window begin anew. The shard did the work all the same.

In the simulated scene, the queue on narrow links had a lane sealed. The batches that were sent again then queued behind another lane's, so some gateways had no commit of their own for 1.4 s, while others had several.

**The first try.** While load made a shard's commits late, a sent write got 1.4 s from that shard's last commit for any gateway, which a pong told of. It waited for 10 s at most,
and for a library that may repeat it, no longer than `late_after`. The scene then passed all 16 jitters.

| Runs side by side on a quiet machine, seven cores each | Without the wait | With it |
|---|---|---|
| `queue-twice`: `UNKNOWN`s | 133,365; 0; 15,993; 19,206 | 2,704; 0; 0; 0 |
| Its recovery, s | 11, 2, 0, 9 | 0, 1, 1, 0 |
| Its share of the peak, % | 26, 99, 65, 69 | 39, 51, 89, 44 |
| `queue-twice-direct`: `UNKNOWN`s | 0; 18,078; 0; 0 | 0; 0; 0; 0 |
| Its share of the peak, % | 58, 35, 57, 73 | 70, 42, 47, 76 |
| `job-twice`: `UNKNOWN`s; share, % | 0, 0, 90; 84, 77, 77 | 0, 0, 0; 77, 82, 82 |
| `job-ten-times`: `UNKNOWN`s; share, % | 200, 1,506, 108; 67, 49, 47 | 0, 32, 0; 51, 41, 73 |

Three later runs of `queue-twice` with the wait had 14,581, 0 and 160, and recovered in 3, 2 and 10 s. In both series the worst run was the first on its machine. We did not trace those.

But an independent test narrowed a region's overloaded links, and pops there got their errors after 1.7 to 2.6 s. Cluster seed 74500032 had a `WB.ONCE` wait for 2.4 s, behind the one commit that its stalled shard made.

**[The second try](../trials/sent-writes-wait-under-load.patch)** counted only the gateway's own commits, and gave pops nothing. That seed's case would remain.

| `queue-twice`, side by side | Without | With it |
|---|---|---|
| `UNKNOWN`s, thousands | 80, 61, 30, 21, 44, 92 | 35, 63, 5, 10, 9, 5 |
| The share of the peak, % | 41, 24, 83, 62, 62, 43 | 60, 40, 89, 72, 74, 73 |
| Recovery, s | 0, 7, 11, 3, 0, 5 | 8, 11, 12, 11, 11, 0 |

**Why no wait can do.** At 1.4 s a gateway cannot know whether a write that queues will commit. So either the promise names overload as an exception, or commits must stay short: see the last row of [this table](empty-pops-starve-pushes-in-their-sockets.md), which was measured only together with the first try.

**Test.** `known_bug_writes_in_flight_get_their_replies_if_an_overloaded_shard_becomes_slower`.
