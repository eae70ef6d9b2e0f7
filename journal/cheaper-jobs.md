# Cheaper jobs for the queue's thread

**Decision.** No redesign. The profile is flat, so we made many small things cheaper, nearly all with no change to a replicated result, and let verdicts share batches.
A job costs the state machine about a quarter less. That is far from the two thirds that the fleet's VMs would need.

## The problem

At 5,000 jobs a second a job cost the queue's replica thread 160 µs, and 43 flat out. We had guessed that the difference was paid for each turn, envelope or waiter.
A third was. With 32 nodes on five cores of a busy machine, at 3,500 jobs a second, the thread's time was:

| | Percent |
|---|---|
| Applying: five ops and a discard for each job | 68 |
| The order, the stopwatch, the status and the intake, in each turn | 12 |
| Reading and writing sockets, and sleeping | 9 |
| Looking for overdue pledges, ten times a second | 2.5 |

A job that a worker waits for is simply more work than one from a backlog: its take parks, its push is promised, and it has two verdicts. The new scene `hot_path fleet` has those, from 240 sessions.
It took 213,000 instructions for a job, and no function had over 7% of the time. Emptying the core's caches between envelopes added 40 to 50%.

## What was changed

| Change | What it cost before, in that scene |
|---|---|
| A key's lines of waiters are found by its hash, and a place by its turn. One tree had compared copies of the key at each step | 13% |
| A change to a job looks at one line and not three, and postponing one looks at none | 16%, with 9 of those 13 |
| A job on its first try stands in one line, and not also in the line by tries. Cells are smaller, and an entry is cut out of its block in place | 16% |
| Pledges, intents and held keys are found by a hash. Their dates stand beside them, so the look for overdue ones touches no others | 15%, which fell little, and those 2.5% of the thread |
| The undo log keeps a finished job, and not its whole stream, whose next edit then copied a path of four trees | 22% of the thread with three shards, where a third of the bookings are plain transactions |
| A verdict that ends only leases waits up to 30 ms for its gateway's next batch, and so does a discard | Two of the four batches that a worker's gateway sent to the queue for a job |

| `hot_path` | Instructions for a job, before | With the first, third and fourth | µs in three runs in turn, before | After |
|---|---|---|---|---|
| `fleet` | 213,400 | 170,900 | 85; 82; 92 | 66; 70; 71 |
| `bundles` | 53,900 | 42,700 | 19.6; 20.3; 20.9 | 15.1; 14.5; 16.9 |
| `booked` | not counted | | 40; 37; 42 | 25; 23; 23 |

The machine was full, so only the counts are exact. "After" also has two fixes of wrong answers, which cost `fleet` about 5,000 instructions, and it lacks the saving on postponed jobs.

The verdicts' saving is counted in the simulator. With 3 to 8 shards on one machine, the packets of the queue's node differed by less than the runs did. A job stays in doubt up to 30 ms longer, which delays a write that needs its whole stream by as much.

## On real processes

Three shards on a quiet 32-core machine, in three runs of 7 s in turn. `81738015` also has changes to windows, admission and turns, so this is not the gain of these changes alone.

| | `c9ae3623` | `81738015` |
|---|---|---|
| At 5,000 a second: booked p99 in the worst region, in ms | 371; 364; 357 | 347; 328; 357 |
| The queue's thread there, in cores | 0.83; 0.83; 0.81 | 0.78; 0.76; 0.75 |
| Jobs a second, one at a time | 15,300; 15,800; 15,800 | 14,900; 15,700; 15,900 |
| With `COUNT 10` | 53,900; 59,100; 57,100, with no refusal | 64,300; 63,600; 64,400, the last with 260 refusals |

Six more runs with `COUNT 10` did 63,300 to 68,100. One refused four bookings, since "more is being written to the key's shard than can be committed in time". So 100,000 is missed, and that load is no longer always free of errors.
Six runs of `38653ff4`, before bookings waited for those ahead, did 61,500 to 70,800. One of those refused 9,800 requests, and in another 90 pushes had no reply by the end. None of these failures was traced.

## The costs of recent fixes

- **The line by tries** took 40 bytes for each job that were not counted. A job on its first try now has 112 bytes of cells, and any other 152. Each counts for 174, and `keyspace/tests/memory.rs` now has both.
- **The take behind a booking** keeps its own commit. It could pass only if the jobs that it takes from the list were in doubt, and a list never is.
- **The system call for each plain pop** is the gateway's, and was not measured.

## The slow runs with `COUNT 10`

A scratch build named the reason for each request that did not go as parts, with the cluster on five cores. Of 159,000 bookings, 694 were behind another booking that was in flight, 842 began a pipeline and were no bundle, and one bundle was refused.
So holds were a symptom. The cause was that a waiting bundle was made anew in each turn, which an independent test of the limits found by a profile.

We infer that those 694 had been read apart from a booking ahead of them whose hash was in the queue's shard. Such a one needs neither parts nor holds, and all behind it took holds. The simulator shows that. They now wait for it and go as one bundle, in as many commits.

## Workers on many queues

A pop of many keys charged and prepared each absent one as a change. From level 4 it looks first. These are single runs on five busy cores, with `BRPOP` and a timeout of 2 s.

| Workers | Queues | Errors, before | After | Pickup p50 in ms, before | After |
|---|---|---|---|---|---|
| 4,500 | 300 | 0 | 0 | 228 | 217 |
| 1,500 | 1,000 | 233 | 4 | 282 | 254 |

A write to another list took 209 to 232 there. Applying is 41% of that node's time, so the rest of the way is [for a gateway to name a crowd](crowds.md#what-is-left).

## What stands in the way

Of the 165,000 instructions that were left, a promised push takes 52,000, the booking 17,000, the two verdicts 17,000, parking the take 14,000, looking at lines 17,000, and decoding 13,000.

| Not built | Would save | Why not |
|---|---|---|
| Postponing a job only if its lease may end before its verdict | 13% of `fleet`, and 7% of `bundles` | It is a new safety rule, which moves and restores must keep too. A mistake leases a job twice |
| Keeping a prepared hash unpacked | 3% of `bundles` | |
| Huge pages for the heap | Nothing: 56 and 57 µs, against 54 and 62 | |
