# Judging how long an answer takes

## The problem

With no fault, reads of a cache with TTLs took 14 s on a shared connection, and a producer's pipeline took two commits. After a cut of 2 s, a shared connection was refused for up to 41 s.
Thousands of seeds had passed all the same. There were four reasons.

- A read had no time limit before a run's first fault.
- A write had 1.5 s, which is ten commits. That counted from the reply ahead of it, so a connection could fall behind without end.
- A refusal "for an earlier write" was allowed for 41 s, because the system did that.
- A connection of the seeded workload lasts for a few seconds, and one write in twenty has a TTL.

## The design

**`judge/pace.rs` works out what a commit and a read may cost at each node**, from the plan alone: round trips, jitter, the disks' sync time, the batch interval, the clocks' spread and the nearest witness.
With four regions, a commit may take about a quarter longer than it does. A read may take 23 ms in us-east, and 93 ms in ap, which is the last to learn of its own commits.

**`judge/latency.rs` schedules each connection's calls.** A call's time counts from its sending. It may wait only for what the documents say it waits for.

| Call | Waits for | Then takes |
|---|---|---|
| A read | The writes ahead of it, or a later write that carries it through the log | No commit |
| A write | Reads ahead of it that are outside the log, and up to four time bounds | One commit |
| A script or `WB.ONCE` | The same | Two, since it is loaded or bound first |
| A strict write | The write ahead of it | One |
| Any | A blocking command, `WATCH` or setting ahead of it | |

A call is not judged so within 8 s of a fault or a closed lane, or within a second of a hand-over, a step of all wall clocks or a large value. Nor are writes that go in paced fragments, or runs with narrow links or tiny queues.
Those keep the older limits.

**`judge/service.rs` demands service a second after a heal**, on every connection that is not strict or held and does not block. That is after a cut, a lag, a stall or a pause. After a restart or a wrong clock it is 3 s.

**The feature `cache`** sends about 300 requests a second on two connections that never wait for replies and last through faults: `GET`, `MGET`, `SET PX` with lives of 5 ms to 1 s, `INCRBY` with `PEXPIRE`, and
a `SET` with a push in another shard.

## What was tried

| Option | Result |
|---|---|
| One limit for all, such as 500 ms | Not built. Commits in the seeds take from a few milliseconds to over 300, so it would miss a second commit in most plans. |
| A limit from each run's own median | Not built. A fault that slows every write moves the median too. |
| Limits from the plan, on the old expiry | Named 37 of 50 calm seeds with no features. Reads were up to 237 ms over, and writes 444 ms. |
| The same limits, on the trial of the new expiry | Named 5 of 30, by at most 39 ms. All five were gaps in the schedule: a write behind a read outside the log, and a batch interval for each change of shard. |
| The final schedule with the cache, on the old expiry | Named calm seeds 0, 6 and 13, for 84, 75 and 82 calls. A test now runs those three. |
| One second after every kind of fault | Of 120 stormy seeds, 8 had a later refusal, by up to 2.5 s. Each followed restarts of several nodes or a wrong clock. After cuts and stalls alone, the latest came 0.6 s after the heal. |

## Wrong guesses

- The first start of each node is recorded as a fault at the time zero. With 8 s of settling, that left most of each run unjudged, and the old code passed 11 of 20 seeds. Only the run on the old code showed it.
- We expected that the cache would be needed to show the old fault. The limits alone did, with the few TTLs that seeds already had.

## What the first sweeps found

The goal was 2,000 new default seeds. One costs about 11 s of CPU, and the machine was overloaded, so far fewer ran.

At `e39c23e6`, seeds from 39300000 ran in twenty batches of twenty, and were stopped early. The six finished batches had 116 passes in 120. All twenty had 17 failures.
At `4cdd1138`, 54 of the 55 seeds from 39400000 that finished passed.

| Seeds | Promise | Cause |
|---|---|---|
| 39400001 | `exactly once` | **A wrong answer.** A `WB.ONCE` pop was listed when its connection broke. A repeat did not take those entries over, and still got the items after one had been requeued. |
| 39300009 | `no errors` | **A shard took no more writes.** A word that was full of marks merged each repayment away, so the same put-off was logged at every commit. Fixed in `4cdd1138`. |
| 39300042, 113, 153, 160, 261, 288, 300, 356 | `expiry` | Lives ended late, were put off, or had their dates moved by 60 ms. None ended early. The expiry has had four fixes since, and these were not run again. |
| 39300062, 064, 172 | `answer time` | An error came after 1.65 s. As a connection closes, its last reply waits 250 ms for another look at an earlier pop. |
| 39300087 | `answer time` | Also 1.65 s. Not traced. |
| 39300296 | `holding` | A held `WB.ONCE` was refused just after its node's monotonic clock jumped by a day. |
| 39300363 | `history` | `waybill lost` did not name a dropped job, in a run that removes shards. Not traced. |
| 39300243 | `no errors` | The simulated operator upgraded a shard that had not started. Fixed since. |
| 39300392 | `calm answer time` | A `WB.ONCE` in a streamed pipeline took three commits, which is 6 ms over. Not traced. |

An earlier sweep found one gap in the judge, which the excuse for tiny outboxes had hidden: a restarting replica of three also needs its peers' disks (39100130).

In a scene, a region that was cut off or killed for 5 s has its first writes answered about 0.5 s after its return. So the 2 to 3 s that the trials showed on real processes did not appear in the simulator, and was not traced.
