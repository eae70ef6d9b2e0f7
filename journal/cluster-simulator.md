# The cluster simulator, and what it found

> **Partly replaced.** Its judge of causal order for connections and pools gave way to [one of strict serializability](judging-real-time.md).

The gateway and the replica had been reasoned about and compiled, but never run. `waybill-sim
cluster` runs them, with the order, the keyspace, the log, checkpoints and state transfer, on 1 to 4
shards of 1 to 5 replicas, behind Redis clients on simulated TCP. Only the event loop and its threads
are stand-ins. A seed is 3 to 12 virtual seconds and about 4,700 calls, and took about 0.7 s of a
core on a busy machine.

## How to judge a history

Options considered; only the last was built.

- **Search for a serial order.** General checkers give no verdict on a queue with 8 overlapping calls.
- **Infer it from the values.** That works for strings that are only appended to. But a nil pop, a
  timeout or a write whose reply was lost leaves no trace of its place, and those are the cases that
  matter.
- **Ask the replicas, and believe nothing.** Each reports the ops it ran (`Replica::take_trail`). The
  judge runs the clients' own commands in that order on a small model that shares no code with the
  keyspace, and every answer must come out. Then one graph joins key order, reads, connections, pools,
  reconnects and tokens, and must have no cycle. The cost is one hook in the replica, and that no two
  writes may be spelt alike: a pop names a second key that never exists.

The model takes a replica's word for two things: that a `WATCH` aborted, and that a ledger entry was
there. Two checks look inside: order times follow each connection's order, and with right clocks no
replica stamps behind the wall or applies ahead of it. They were added because a misordering shows
to clients only if a lagging reader happens to look. The clock bug in row 8 made one cycle in 600
seeds; the inside check then found its relatives at 3 in 600.

Every run ends by healing, demanding a write through every node, reading all lists and ledgers, and
leaping the clocks until sessions, waiters and ids are gone.

## Bugs

| | What went wrong | How it showed | Fix |
|---|---|---|---|
| 1 | A pop that parked and was woken in one batch got its item *before* "parked". Its gateway then renewed and cancelled it for ever. | 5 of the first 60 calm seeds | Post the batch's outcomes before waking anyone (8d4ae37) |
| 2 | After a leap of the clocks, a gateway's first batch looked older than a forgotten session, and was refused until it timed out. | The other 55, through the wind-down's leap | Replicas announce a clock that jumps; a session is forgotten in two steps; the gateway gives up on ancient batches (8d4ae37) |
| 3 | A hole in a pipeline: a cut ended while refusals behind it were unreported, or not yet made. | 6 of 200 storms; a first fix still left 18 of 1,000 | The cut stays open, or reopens, until they have left (fe327b6) |
| 4 | A link whose replica last said "starting" and then lost power was never pinged, so never dialled again. | 1 of 200 storms: `TRYAGAIN` a minute after the heal | Ping while a status is awaited (c86b137) |
| 5 | **A read saw the second half of a run without the first.** Lanes that share a time get stamps a few ticks on, and an answer was called valid up to its stamp. | Suspected in review; 1 of 1,000 seeds once clocks could step back | Valid only up to the applied time (45c13a5) |
| 6 | With right clocks, writes were applied up to 120 ms before their time, so a client could reconnect and write behind what it had seen. Runs through a distant replica and restarts both did it. | The inside check, 12 of 200 | Wait for the wall, up to 500 ms (1ed983e); wait out the ceiling after a long start too (76148e3) |
| 7 | A `WB.ONCE` pop was listed as `undelivered`, which invites a requeue, and its repeat then delivered it. | Review; then 3 of 600 | Such pops are always `in-doubt` (47ddfe3) |
| 8 | **A reconnected client's write was ordered before what it had read**, with right clocks. A replica that heard its peers 200 ms late took them for 200 ms behind, and set its own clock back. | A cycle, 1 of 600 | Overrule a clock only when no delay can explain the difference (76fdf6f, f2a4940) |
| 9 | A pause that passed for a slow fsync put the ceiling 3.3 s ahead, beyond what a restart would wait for. | The inside check | Wait as long as a ceiling can be (76fdf6f) |
| 10 | A rolling restart failed a write: reservations held a lane's promises until a peer called it silent. | One rolling seed in a sweep of 1,000 | Twice the patience while the owner still beats (50b8d54) |
| 11 | A hole again: the node froze between queueing an error and writing it. | 1 of 400 storms | The cut ends when the error is written (e469fb9) |
| 12 | A blocking pop whose lease lapsed after its timeout was given all its time again, and answered seconds late. | 3 of 4,000 (seeds 10390, 10496, 13192) | Its clock restarts only once |

Two more: a blocked `WB.ONCE` that another copy had replaced was answered `UNKNOWN` without cutting its
pipeline (4 of 400 storms). And, found in review, the fix for row 6 let a made-up token stall a shard for 500 ms at a time, so a token may
now be only 100 ms ahead.

Wrong guesses. For row 6 the first fix only made the gateway hold a run back; 3 of 1,000 seeds
remained, so the wait moved into the replica. For row 8 the first fix bounded only one side, by the
latest round trip, and needed two more. The price of row 8 is that a clock which is off by less than
a one-way delay is now believed rather than corrected.

Not every alarm was a bug. Four were the harness's: it did not heal a cut that no lane had noticed yet,
demanded that the first write on a silently dead link succeed, overloaded its own audit, and skewed
most of a shard's clocks by a day and then expected `WB.ONCE` ids to last. Now only one region's
clocks are off by a day, and the others by up to 20 s. The judge also had to learn the promise's own
limit: a connection that never pauses is refused for a second, not for ever.

## Can it fail?

`tests/cluster/planted.rs` gives a real history 18 flaws, and each must get the right verdict. Then 22
rules were removed from the code, one at a time, and 250 or 300 seeds run:

| Result | Rule removed (first failing seed) |
|---|---|
| Caught, 15 | Repeating stale parallel reads (0), looking at unapplied writes (0), a checkpointed counter (3), the cut (4), a run's time in the write floor (5), distinct stamps (5), a new connection's barrier (6), not resending pinned writes (6), refusing copies from before a stall (6), the pool's floor (8), the write floor (18), distinct run times (61), row 5's fix (88), the reservation check (108), repeating doubts (110) |
| Caught later | A batch's deadline, once links could stall for 3 s (136, storms only). By scripts: taking a repeated `WB.ONCE` off the ledger, and not resending a write that is nearly out of time. |
| **Not caught by seeds** | Refusing an older attempt, and a copy from before a skipped batch: both now have unit tests. So do the last two since: not running behind a resent write, and ending a read's validity at an expiry. |

The bent-message test found no panic in 5,000 seeds; it does find a planted overflow.

## Not covered

The real event loop and sockets, `SCAN` beyond not panicking,
damaged disks, and anything about CPU.

The largest sweep was seeds 10,000 to 13,999 at e469fb9: 18.9 million calls, 7.3 million writes and
5,873 state transfers. It found row 12 and nothing else.

## Found by the last seeds
One of 5,000 fresh seeds at `c92020e` (7003205) had a pipelined write ordered before the one sent ahead of
it, in another shard. A replica raised its clock to a write's floor only if the clock was below it. But the
clock is partly the wall, whose correction can fall back before the write is stamped, a moment later. The
floor is now always recorded. No run on real processes had shown it. `crates/replica/tests/floors.rs`
keeps the case, and `crates/gateway/tests/pipelines/runs.rs` now covers the rule about runs behind a re-sent write.

## A wider net

One bug in the last 5,000 seeds meant that there were more. The profile is flat (the order's `advance` is
first, at 11%), so there was no cheap way to much more speed. Drawing what had never been drawn paid better:
the faster commit rules, clocks as far apart as the promises allow, clients that stop reading, moves between
slots, one of a node's two threads stalling, full logs, the batching of small machines, pipelines of 800, strict pipelines, and runs of up to 72 s with long faults and idle clients. The
judge now also demands that held writes wait, that a waiter keeps its place, that no key expires early, and
that a connection's writes and tokens are above all that was answered before it opened.

| | What went wrong | How it showed | Fix |
|---|---|---|---|
| 13 | A write from the future was applied at once if a filler stood before it. The replica checked the filler's time, and the order skipped it and returned the next envelope. | Seed 20004158 of the old adversary: 29 ms early | Ask for the time of the envelope that will be returned |
| 14 | The tolerated skew was nil for writes stamped ahead of the wall. | 5 of the first 200 seeds with such clocks | [commit-rules.md](commit-rules.md) |
| 15 | **A reconnected client saw the second half of a pipeline and then missed the first**, with right clocks. A barrier was made of beats, which stop at the ceiling while disks stall. A lone replica's ignored the wall altogether. | A cycle, 1 of 500, with one region; the case with three came from reading | A barrier is never below the wall clock of its instant |
| 16 | While commits took over 500 ms, a gateway repeated its settlement for ever: only the latest copy counted as confirmed. | A gateway that never went idle, 1 of 7,000 | Any copy confirms it |
| 17 | A token could fall below what its client had written on an earlier connection. The gateway believed the last reading of the time, even one that had been held up for 200 ms. | Found by reading; a script then showed it | A reading lowers the estimate only as far as its round trip proves |
| 18 | With wrong clocks, a pipelined write that got `UNKNOWN` took effect after the one behind it, in another shard. Only its deadline kept it in place, and that was in its own shard's time. | 1 of 5,000 | That deadline becomes the floor of the connection's later writes. The judge's excuse for wrong clocks now covers only parked pops |

Each has a test, most in `tests/cluster/clocks.rs`. Two more alarms were the harness's: the long runs drew
pauses that outlasted the wind-down, which now ends them. Rows 3, 5, 9, 10 and 12, which only seeds had guarded, now
have tests too. Each of these tests was run with its fix taken out, and failed.

After row 18, 68,000 seeds from 24,000,000 up ran clean, on four successive commits. The last 28,000 were all
stormy, at `5c37846`. `FLUSHALL`, `DEL`, a change of a key's expiry, and a replaced machine were [drawn later](deleting-and-replacing.md).

## After the faster reads
22,000 fresh seeds found two more, and a third in the first fix. Each but that one has a test in
`gateway/tests/pipelines/timeouts.rs`.

| Seed | What broke | Fix |
|---|---|---|
| 30005780 | A node that was stopping ended its clients' holds, and at once answered `UNKNOWN` to a held write that had just been sent and would have committed. | Such a write gets a copy's life more. |
| 31014180, and two like it | That extra time could outlast the hold itself. | It is capped by the hold. |
| 31013473 | With all clocks set back, a blocking pop got `UNKNOWN`, stayed parked, and was served after the next write of its pipeline, in another shard. | A blocking pop in doubt stops its pipeline in every slot. |

The next 20,000, at `bc5867a`, found two more. Both have a test in `gateway/tests`.

| Seed | What broke | Fix |
|---|---|---|
| 90012692 | A node paused for 4 s before it first heard a serving replica. It took that old reading for the present, and gave a token below its client's past. | No token until a ping has fetched the time promptly. An independent check then showed the same with a pause of 450 ms, so a token also allows for that ping's whole trip. |
| 90016366 | In a rolling restart, an idle gateway had dialled no other replica, and gave a run to the leaving one 3 ms before it stopped waiting. The pipeline was cut short. | The others are dialled as soon as the nearest says that it is leaving. |

## A pop in doubt
19,800 fresh seeds were clean at `f3fe161`. Of 10,500 more at `763b8af`, one was not. In seed 93007534 a `BLPOP` got
`UNKNOWN` while links were stalled, and was served after its connection's next write, with right clocks. Seed 31013473
above had the same cause. [leases.md](leases.md) has the cure for both, which also ends the judge's last excuse in row 18.

## The token's clock, once more
Row 17, seed 90012692 and its sequel were three patches on one estimate, which by then had five constants and a
state of doubt. `gateway/src/clock.rs` replaces them with an earliest and a latest estimate, each moved only as far
as a reading proves it wrong. A token rests on the latest, and the limit on tokens on the earliest. A low reading
now prompts a ping, where it used to be doubted for two seconds. Nothing says how long a trip may be: a node just
gives no token that it would not take.

## Fresh seeds from 100,000,000
| Seed, and commit | What broke | Fix |
|---|---|---|
| 100007055, `e5e6eeb` | The harness. A disk stall of 0.1 s replaced its record of one of 40 s, whose write was already scheduled, so the wind-down demanded progress of a disk that it was still holding up. | A stall never shortens another. |
| 100008666, just before `62156f4` | A node was stopped a second time while a held strict pipeline was crossing regions for each commit. All its writes that had waited 1.45 s were refused at once, with every shard in reach. The promise allowed that, but the judge rightly found no reason for it. | A stopping node counts a held write's time from the stop. |
| 100218539, `5c1f70f` | **Two shards applied two pipelines in opposite orders.** A replaced machine that had not heard of it yet and its successor had one index, so they could give two runs one time. Clocks that were set back made that likely, but right ones allow it too. | A run's time also carries the machine's generation. |
| 100324309, `dc83a5c` | Two clocks of four were 5 s behind, and one of those replicas had a backlog. It waits for a write that is up to a second ahead of its wall, and with steady writes there was always one. So it trailed by 5 s for ever, and never served. | No waiting once the horizon is over a second ahead of the wall. |
| 100410368, `2f7e1f5` | With no fault and one replica a shard, an `MGET` of hot keys was repeated until it timed out. A lone replica's barrier is its horizon, and an aimed read took that only when its aim came, so it was pushed past the aim again and again. | It takes its barrier when it arrives. |
| 130000277, `2790994`, and 100502377, `f043bf7` | The judge. A strict pipeline on a node that had just restarted ran out of time after six commits of 170 to 370 ms, each through the next region. The judge allowed 200 ms for a commit, whatever its path. | It adds the round trip to that region, only for a shard whose nearest lane is on record as closed at the time. |

Those came from about 100,000 seeds on six successive commits, and one from a separate run. The next 45,000, at
`1365b3e`, were clean.

## The last alarm

Of 3,000 more at `3cff46b`, seed 100702828 failed, with no wrong answer. The wind-down's probe, which is meant to find
silently dead links, is one pipeline. It was refused in its first shard, where a dial to a machine that had lost power
took its 3 s to time out, and never reached the second. The clocks then leapt six days. So the audit's write went out on a
dead link, dated by that link's clock from before the leap. The gateway found the link dead at once and had another in 56 ms,
but then took the batch for one that the shard might have applied and forgotten, and answered `UNKNOWN`.

Our first thought was to probe each shard apart. But the gateway knew better than it acted: the write followed a stamp from
after the leap, and no copy is applied below its floor. A batch is now dated no earlier than its floor, and the seed passes
with the test unchanged. A write with no such floor can still get `UNKNOWN` if its link died unnoticed and the clocks then
leapt by an hour. That answer is true, and on real sockets TCP keepalive probes an idle link after a minute.
