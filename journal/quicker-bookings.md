# Quicker bookings

**Decision.** From level 4, a booking does not wait for the notice of its job's hash, and its `WB.DONE`s run after its other commands.
The code is in `machine/src/state/holds/notices.rs` and `machine/src/state/bookings.rs`.

## The notice

A booking across shards took four commits, because the producer's pipeline had ended the notice of `job:*`, and so each hash needed its own.

We expected this change to save the README's job two commits. It saves none. Since [a push awaits its save](whole-jobs.md), that producer no longer changes shard behind an unanswered
`HSET`, so the notice stands. The gain is for producers that do, as with a counter between the `HSET` and the `RPUSH`, or with a convoy for queues in several shards.

Three shards in four regions, as processes on one busy machine, with both clients in eu. Each figure is the median of twelve bookings in one run.

| | Before | After |
|---|---|---|
| The README's job | 291 ms | 290 ms |
| The producer also counts its jobs in another shard | 504 ms | 291 ms |
| Errors of a pipeline that writes the job's hash 30 ms after the booking was sent, and then another shard | 0 of 12 | **12 of 12** |
| The same for a counter that the booking raises | 0 of 12, with bookings of 523 ms | 0 of 12, with bookings of 501 ms |

That error is `TRYAGAIN`, and is true. The gateway sends a write again whenever nothing behind it has taken effect, which covers lone writes and those before a hand-out. Otherwise a retry would break the order sent.

The simplest rule would spare a booking the notice of all its keys. But a booking often raises a counter too, which pipelines do race for. So only an existing hash is spared, and only if it has not just been written.
A hash of statistics that is written a few times a second passes that test too. The booking still gives notice, so the window is one commit.

## `WB.DONE` runs last

A transaction's undo log shares each key that it changes, so finishing a job copied parts of the stream of leases. A command that runs when nothing else can stop the request needs no undo log.
That is done only where nobody can tell: no other command names the stream, keyspace events are off, and the shard is not full. Of several tokens, all are checked first.

`hot_path booked` pushes, takes and books 100,000 jobs. These are the CPU times of three alternating runs on a busy machine, in a development build, and include making the requests.
For "in its place", each booking also had an `EXISTS` of the stream, which adds a little.

| µs for a job | In its place | Last |
|---|---|---|
| One job in a booking | 22.3 to 24.8 | 16.3 to 18.6 |
| Ten | 6.7 to 7.8 | 5.8 to 6.7 |

The guests of a request across shards are packed before its `WB.DONE` runs. If the token then proves stale, their new values must be dropped, or the holder would store a booking that had failed.

## Running `WB.DONE` last is taken out again

An independent check lost 2 of 50 jobs with it, and no fault. The edit of the stream is charged after it is made. In a spent envelope that charge can stop the meter, so the other commands
rolled back, the job stayed removed, and the rerun got `STALE`. `WB.DONE` runs in its place again, under the undo log. To bring the gain back, all its charges must come before its first change. The test is `a_booking_in_a_spent_envelope_is_whole_or_changes_nothing`.

## The whole job before it committed in all shards at once

`waybill measure local`, three runs of 8 s each, in turn on a quiet 32-core machine. Times are the worst region's p99 in ms. `a0f098f7` has none of these changes. `707bb757` has both, and its pushes wait for their saves.

| | `a0f098f7` | `707bb757` |
|---|---|---|
| Booked, at 5,000 a second | 726 to 809 | 630 to 642 |
| The same, enqueued in `MULTI` | 647 to 675 | 644 to 773 |
| Picked up | 169 to 197 | 315 to 322 |
| Jobs a second, one at a time | 9,575 to 9,717 | 12,988 to 13,116 |
| With `COUNT 10`, and thousands of refusals in both | 19,642 to 22,649 | 19,776 to 20,249 |
