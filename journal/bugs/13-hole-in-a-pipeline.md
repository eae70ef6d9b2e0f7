# 13. A pipeline in one slot got a hole

**Fixed in part.** What is left looks to a node exactly like a client that must be served.

**How it showed.** One redis-py pipeline of 4,000 `RPUSH`es on a slow uplink, with a cut of 3 s, left a list that jumped from 1559 to 3000. So did any pipeline whose tail came 20 ms late.

**Cause.** The node took a pause of 20 ms, or a second after the error, for the end of the pipeline, and then took writes to the failed slot again.

**Fix.** The node notes whether a connection has ever *pipelined*. Any of these shows it:

- Something has arrived behind a write whose reply had not left.
- A write has come together with an earlier command for data.
- A write's reply was switched off.
- After a failure, input has come from a host that had not acknowledged the error. Every TCP segment says what its host has received, so this needs no clock.
  It covers a jump of the clock that passes for a pause, and a freeze just before the error leaves.

Such a connection is refused in the failed slots for 10 s, by a count to which a jump or a freeze adds at most 0.25 s. The refusals must then not end in the middle of a *later*
pipeline. So the node holds each refusal back for up to 0.75 s. A client that waits for its replies falls silent exactly where its pipeline ends, and after half a second
of silence it is served again. One that never waits is served after 20 to 21 s. Each second's failures have their own time, so a shard that stays down keeps no other shard's slots refused.

An independent check found two new bugs in this, and both are fixed.

- The `TRYAGAIN` that a cluster client can get behind a `MOVED` began those long refusals too, with no fault. In four moves, six ioredis clients that sent `WB.ONCE` gave their callers 1,043 errors, where they had given one.
  Such refusals now end with their burst of input, as they used to, unless the node that the `MOVED` named has failed without notice. A redirect itself holds later commands back for only half a second.
- The audit saw the 21 s run out in the middle of a later pipeline, which had begun 8 s after the error and never paused. A burst that begins in the first 10 s now has 21 s of its own.

The short refusals behind a `MOVED` left a hole of their own, which the simulator found at seed 3067, and again at default seed 16002302 of `46de2afb`. Both pass with the fix. The refusals ended after a second even if some were still queued behind a slow command,
so a write that arrived before the refusal of an earlier one had left was applied. They now end early only once every refusal has left, and one more refusal takes that end back.
Otherwise they have the same limit as those behind a fault. They can still end between two writes of a client that sends on for over a second, or pauses for 20 ms, without reading the refusals that it has been sent.

We did not end the connection. On a plain close, redis-py and go-redis send the applied writes again. After a line that is not RESP, redis-py throws away the replies
that it has, which lost 593 popped jobs, and Lettuce and node-redis hang.

**What no node can see.** A node sees bytes, their times, and what the client's *host* has acknowledged. It cannot see what the *program* has read: a small read changes no
window, and a host acknowledges replies for a program that is still sending. Take a client A, which reads its error and then sends a write, and a client B,
which sends the same write at the same time as the tail of its pipeline, and reads afterwards. The node sees the same from both, so it must answer both alike. If it ever
serves A, it leaves a hole for B. So it must either refuse a connection for good after one error, which takes down every client that keeps its connection, or choose a point at which to believe A.
These B remain:

1. It pauses until over 10 s after the error.
2. It is still sending 10 s after the error that began the refusals, and then pauses for half a second; or pauses for 20 ms after 20 s; or has been sending for 21 s. That error may be of an earlier pipeline.
   Refusals that end must end somewhere, so each failure leaves one such moment. It used to need only a pause of 20 ms.
3. Each of its writes so far came alone and was answered before the next came, and the tail comes after the error has been acknowledged. The node also cannot tell
   if it reads the tail only after that acknowledgement, as on one machine, where that takes no time.

The independent check holds this argument to be right. Even proof that a program has read its error would not do, since a client such as ioredis reads replies while it is still sending.

For the same reason nothing proves that a client *has* read its error, so the refusals cannot safely be shorter. An acknowledgement is the host's. A repeat of the failed command is what a pipeline of
`INCR`s or pops sends anyway. Only `WB.WRITES` is proof. It ends the refusals at once, and with `STRICT` there is no hole whatever the timing.

We also weighed a challenge: hold refusals back for random times, and see whether the client falls silent and resumes just as they leave. That would show that it has read the first error.
But the refusals would then end early in a *later* pipeline that pauses for half a second, which is safe today. So the refusals are as long as they were.
The audit [charges them to the fault](../../audit/README.md#what-a-polite-stop-is-not-charged-with) behind their first error.

**A tail that is repeated.** go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`. With one shard down, and a stall of the uplink between the second and the third of three pushes, it
pushed the third to a healthy shard four times, as a plain and as a cluster client. A first command with anything behind it now gets `UNKNOWN` on a connection that has pipelined, and the push is applied once.
Other cluster clients repeat refused commands one by one, so they would leave out the first and make a hole. On the cluster address the rule therefore holds only for a client that names its library as go-redis, as that does by default.

An independent check stalled go-redis behind two reads, and it still pushed four times. For a client that names itself so, any second command is now enough. The check also found that
[a refused sum](15-short-scans-and-early-nil.md) made it repeat a pipeline.

The repeat remains if only the first command had arrived, or only reads from a client that hides its library and has never pipelined a write. The node then sees a lone command, and must answer both alike.
The only exact rule is never to give go-redis a first `TRYAGAIN`. No lone write of any Go program would then be known to be unapplied, and none would be retried through a short fault. We judged that worse than the bug,
which needs a stall exactly at the end of the first command, and the re-sends that the guide says to turn off.
`waybill check` briefly judged this for dripped pipelines too, and failed now and then. It judges it for whole ones, as it always has.

**Cost.** After a `TRYAGAIN`, `UNKNOWN` or `OOM` for a write, a connection that has ever pipelined cannot write to that slot for 10 to 11 s, or for 21 s, and at worst 31 s, if it never waits for a reply.
It was 20 ms to 1 s. From 10 to 20 s, all its replies can be 0.75 s late. Outside database 0 the slot is the whole database. After `OOM`, pops and deletes still pass.
A pipeline that is refused whole begins with `UNKNOWN`, so go-redis no longer retries it by itself, even if it only reads. A connection that has always waited for its replies pays nothing.
Behind a `MOVED` with no fault, a connection so busy that some refusal is always queued behind a slower command is refused for as long, where it was 1 s.
An independent check sent a `WB.ONCE` and an `INCR` every 10 ms on one connection while the first one's slot moved. It was still refused when the run ended 29 s later, where it had been refused for 1.1 s,
and replies for the other slot took up to 0.8 s. `redirects::known_bug_a_redirect_with_no_fault_keeps_no_slot_of_a_shared_connection_refused_for_long` is expected to fail. No time was left for a fix.

**Test.** `cuts.rs` in the gateway's tests, from `the_late_tail_of_a_pipeline_is_refused_for_ten_seconds` on, and `pipelines::a_write_that_crosses_the_error_of_the_one_before_it_is_refused` in the simulator.
`redirects::a_redirect_with_no_fault_keeps_no_slot_refused_for_long` and `cuts::a_later_pipeline_has_as_long_as_the_one_that_failed` show the two later bugs. `cuts::a_pipeline_whose_tail_may_yet_come_does_not_begin_with_tryagain` and `cuts::go_redis_is_kept_from_repeating_a_pipeline_of_which_only_reads_have_come` show the repeat.
`redirects::refusals_behind_a_redirect_last_while_one_waits_behind_a_write` and `…_a_read` show the hole behind a `MOVED`.
The tests named `known_bug_13_…` show the first and the third case, and what remains of the repeat. The simulator's judge now allows a hole only after 20 s, and makes no allowance for a gateway that is short of CPU.
`waybill check` now judges pipelines that are sent in pieces, and writes that add data behind an `OOM`.
