# 13. A pipeline in one slot got a hole

**Closed by [a narrower promise](../fences.md).** Refusals end as the error leaves, and no node sends `MOVED`. A pipeline that takes over 250 ms to arrive needs a strict connection.
The tests are `fences.rs`, `cuts.rs` and `retries.rs` among the gateway's.

## The earlier rules, which are gone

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

The audit saw the 21 s run out in the middle of a later pipeline, which had begun 8 s after the error and never paused. So a burst that began in the first 10 s got 21 s of its own.
It then saw the same for one that began after 19.7 s, from a client that had read every error. That now holds for the first 20 s. On real processes, three such pipelines all had a hole before, and none has now.

We did not end the connection. On a plain close, redis-py and go-redis send the applied writes again. After a line that is not RESP, redis-py throws away the replies
that it has, which lost 593 popped jobs, and Lettuce and node-redis hang.

**What no node can see.** A node sees bytes, their times, and what the client's *host* has acknowledged. It cannot see what the *program* has read: a small read changes no
window, and a host acknowledges replies for a program that is still sending. Take a client A, which reads its error and then sends a write, and a client B,
which sends the same write at the same time as the tail of its pipeline, and reads afterwards. The node sees the same from both, so it must answer both alike. If it ever
serves A, it leaves a hole for B. So it must either refuse a connection for good after one error, which takes down every client that keeps its connection, or choose a point at which to believe A.
These B remain:

1. It pauses until over 10 s after the error.
2. It is still sending 10 s after the error that began the refusals, and then pauses for half a second; or pauses for 20 ms after 20 s; or has been sending for 21 s. That error may be of an earlier pipeline, and the client may have read it.
   A node looks for the short pause five times a second, so it can miss one between two pipelines. The second then has only what is left of the 21 s.
   Refusals that end must end somewhere, so each failure leaves one such moment. It used to need only a pause of 20 ms.
3. Each of its writes so far came alone and was answered before the next came, and the tail comes after the error has been acknowledged. The node also cannot tell
   if it reads the tail only after that acknowledgement, as on one machine, where that takes no time.

The independent check holds this argument to be right. Even proof that a program has read its error would not do, since a client such as ioredis reads replies while it is still sending.

For the same reason nothing proves that a client *has* read its error, so the refusals cannot safely be shorter. An acknowledgement is the host's. A repeat of the failed command is what a pipeline of
`INCR`s or pops sends anyway. Only `WB.WRITES` is proof. It ends the refusals at once, and with `STRICT` there is no hole whatever the timing.

We also weighed a challenge: hold refusals back for random times, and see whether the client falls silent and resumes just as they leave. A client that keeps a fixed number of commands in flight passes it
every time, in the middle of one pipeline, while its caller has seen no reply. So the refusals are as long as they were.
The audit counted those that outlasted a fault as breaches of the promise about polite stops.

Two tests make this exact. `the_late_tail_of_a_pipeline_is_refused_for_ten_seconds` and `known_bug_13_a_client_that_has_read_its_errors_is_served_once_the_fault_is_over` send the same bytes some seconds after the same error, and demand opposite answers.
Suppose that a node also knew exactly what the program had read. The first client may be one that reads as it sends, so the two would still be alike. Only the client can say where its pipeline ends, and each second that is taken off the refusals is a second in which a late tail makes a hole.

So we looked for errors that need not be given. In the simulator, a node was paused for 0.2 s at 40 different moments, under pipelines of 20 writes. No pipeline in one shard failed. One across two shards failed once:
a write was left out of the paused node's shard, and a later one had taken effect in the other. To send it again would break their order, and to prevent that costs a commit at each change of shard, as `WB.WRITES STRICT` pays.
In six more runs of the audit's `crashes`, at load averages near 150, the polite stop failed no write in four. One had three breaches, of which two were a `WB.ONCE` that ran out of time.
The other had eight. There one node's write and read failed after a second during the stop, and the breach that we read was a refusal on that node at the same moment.

## Behind a redirect

A command that cannot be redirected gets `TRYAGAIN` for half a second behind a `MOVED`, with no fault. In four moves, the long refusals behind that gave six ioredis clients 1,043 errors.
We first made those refusals short. That left a hole after a pause of 20 ms, and a busy connection, which always has a refusal queued behind a slower command, was still refused for 31 s.

Now the first refusal is avoided. A first redirect is only advice, so a connection that pipelines, and has sent a write that would rather stay, gets none. All its commands are served in order, whatever the timing.
A connection that was redirected first goes on being redirected, until a write to that shard is served on it over 10 s later. Its `WB.ONCE`s and `PUBLISH`es follow. They stop following if something else is refused, since each `MOVED` would prolong that.

In four moves and two polite restarts, default clients of ioredis, go-redis and redis-py sent plain writes, `WB.ONCE` and `PUBLISH`. Their callers got no error, where those of ioredis had got 82.

At first what was still refused cut its pipeline like any failure, and the simulator's judge allowed that. An independent check found refusals of 10 to 31 s with no fault in six of the first nine calm seeds with moves and redirects.
It also had clients redirected before their first `WB.ONCE` or `PUBLISH`. In three moves, node-redis then gave its callers 1,129 errors, over 20 s and more. go-redis gave 6 where it had given none, since it [no longer retries](#a-tail-that-is-repeated).
So `PUBLISH` now follows too, and go-redis counts as pipelining here. A redirect leads those commands for only 10 s, since a client that sends them to any node would be redirected for good.
And unless the home had failed, the refusals lasted for as long as the redirect is remembered, which is half a second, and then ended at a pause of 20 ms.
In the same moves, twice, the only error left was one `WATCH` of go-redis. The tab cannot be confined further, since any lone command may be the head of a pipeline.

A write is still refused with no fault if its home stops within the half second, if its slot comes to the node itself, or for a `WATCH` or a command for several slots on a connection that has been redirected.
A pipeline that came slowly, with pauses of 20 ms, then had a hole after half a second. Now those refusals end as any others do, at half a second of silence, for which each is held back. They only lack the 10 s.
A client that waits for its replies gets one error, half a second late, and is then served. redis-py got 1 error in place of 12. One that sends its writes one by one shows that it pipelines while the first refusal is held.

We tried that for every client. In one of two runs of ioredis and node-redis through five moves, a node went on refusing a slot for over 13 s, as it would for 20 s to any shared connection.
So ioredis, node-redis and Lettuce keep the short pause. So does a client that gives no name and writes in lower case, as an old ioredis does. They write a pipeline at once, so only the network can spread it out, and that seldom stops exactly between two commands.
A stall of 20 ms in the middle of a command therefore brings the longer rule back. The simulator's clients are none of those, and may never be silent, so its judge allows these refusals until a connection has been idle for 1.25 s.

An independent check confirmed that cost on real processes. Clients that named no library and wrote every 10 to 450 ms were refused for 20 to 29 s with no fault, and ioredis and node-redis for 0.6 s. Of 2,867 pops behind held refusals,
none took over 0.82 s and none was stranded. We keep the rule, since a hole is worse than a refusal. No promise forbids the refusal after a move. After a polite stop it breaks the promise that no write fails, and is a known issue.
So once a node has stopped politely, the judge allows only 1.25 s in all, as it did before: `redirects::known_bug_13_a_busy_client_is_soon_served_after_a_polite_stop_behind_a_redirect`.
Two seeds of the tests show it too. The simulator reports it as `short refusals in a polite stop`, and those two seeds are marked as expected to fail by just that.
The audit's profile `redirects` does not reach these refusals, since its `WB.ONCE`s follow the redirect.

Three cases are left. In each, the node sees the same from a client that has repeated the redirected command and from one that is still sending.

- A pipeline pauses for half a second behind such a refusal, and gets a hole. To refuse it for 10 s would fail every pooled connection for as long, with no fault.
- A pipeline of one of those clients pauses for 20 ms, only ever between commands, once half a second has passed.
- A command that cannot be redirected comes half a second after the last `MOVED`, and passes it. To refuse it for longer would fail a `WATCH` for as long after each move, and every write after a polite stop.
Only a node that never redirects would be exact. ioredis and redis-py reload their slots on `MOVED`, so by default they would then keep an old list of masters for good, which makes [bug 15](15-short-scans-and-early-nil.md) common.

## A tail that is repeated

go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`. With one shard down, and a stall of the uplink between the second and the third of three pushes, it
pushed the third to a healthy shard four times, as a plain and as a cluster client. A first command with anything behind it now gets `UNKNOWN` on a connection that has pipelined, and the push is applied once.
Other cluster clients repeat refused commands one by one, so they would leave out the first and make a hole. On the cluster address the rule therefore holds only for a client that names its library as go-redis, as that does by default.

An independent check stalled go-redis behind two reads, and it still pushed four times. For a client that names itself so, any second command is now enough. The check also found that
[a refused sum](15-short-scans-and-early-nil.md) made it repeat a pipeline.

If only the first command has arrived, the node sees a lone command. To answer `UNKNOWN` would leave no lone write of any Go program known to be unapplied, and to hold the error only helps against a shorter stall.
But go-redis retries only if a space follows the code, in 9.14 and 9.24 alike. So it now gets a tab there, and its caller still learns that nothing was applied. Stalled behind a first write or read, go-redis 9.24 pushed once,
as a plain and as a cluster client, where it had pushed four times. The repeat would return if a later go-redis matched the code alone.

With `DisableIdentity` it still pushed four times. But go-redis spells its commands in lower case, from `hello` on, so a connection that does so and gives no name now gets the tab too. An old ioredis looks the same.
Its cluster client finds the code by splitting at spaces, and with a tab would repeat every refused command but the first. One text suits both: `TRYAGAIN` with nothing behind it. So that is the reply on the cluster address.
go-redis 9.24 with `DisableIdentity` then pushed once, as a plain and as a cluster client. redis-cli, Ruby's redis 4.8 and an ioredis with no name all took the tab and the bare code for an ordinary error. What remains is go-redis 8, which sends no `hello`, on a connection that has carried only `Do` with names in capitals.
That looks like an old redis-py, whose callers catch `TryAgainError` and need the reason.

`waybill check` briefly judged this for dripped pipelines too, and failed now and then. It judges it for whole ones, as it always has.

## Cost and tests

**Cost.** After a `TRYAGAIN`, `UNKNOWN` or `OOM` for a write, a connection that has ever pipelined cannot write to that slot for 10 to 11 s, or for 21 s, and at worst 41 s, if it never waits for a reply.
It was 20 ms to 1 s. From 10 to 20 s, all its replies can be 0.75 s late. Outside database 0 the slot is the whole database. After `OOM`, pops and deletes still pass. A connection that has always waited for its replies pays nothing.

go-redis retries no `TRYAGAIN` by itself, and `redis.IsTryAgainError` does not know a lone one. With a shard's majority paused for 1.5 s, its callers got 25 errors in place of 24.

A client with no name that writes in lower case gets a tab behind the code of a pipeline's first error, and on the cluster address no reason for it.

With no fault, a write that is refused behind a `MOVED` is answered up to 0.75 s late, and so is all behind it. On a shared connection that is not recognised as such, its slot can stay refused for 21 s, and at worst 41 s, where it was half a second. That takes a write which cannot be redirected, within half a second of a `MOVED`.

A cluster client that pipelines `WB.ONCE`, `PUBLISH` or watched transactions returns to the direct route only when it refreshes its slots.

**Test.** `cuts.rs` in the gateway's tests, from `the_late_tail_of_a_pipeline_is_refused_for_ten_seconds` on, and `pipelines::a_write_that_crosses_the_error_of_the_one_before_it_is_refused` in the simulator.
`cuts::a_later_pipeline_has_as_long_as_the_one_that_failed` and the test behind it show the later pipeline. `cuts::a_pipeline_whose_tail_may_yet_come_does_not_begin_with_tryagain` and the tests named `go_redis_is_kept_from_…` show the repeat.
`redirects.rs` has the rules behind a `MOVED`, such as `a_slow_pipeline_has_no_hole_behind_a_refusal_with_no_fault`, and its `known_bug_…` tests show what is left there.
The tests named `known_bug_13_…` show the three cases, and what remains of the repeat and behind a redirect. The simulator's judge now allows a hole only after 20 s, and makes no allowance for a gateway that is short of CPU.
Calm seed 16 with `--moves --redirects` listed a delivered job as in doubt, which we had put down to a refusal behind a `MOVED`. In fact a flush had left a later transaction of the job's own connection with `EXECABORT`.
That may have been the job's push, so the entry is right, and the judge had overlooked this one error: `follow_ups::a_transaction_that_a_flush_leaves_undecided_puts_its_connections_job_in_doubt`.
`waybill check` now judges pipelines that are sent in pieces, and writes that add data behind an `OOM`.
