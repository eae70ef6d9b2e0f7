# A full shard made queue libraries drop jobs

**Fixed** in the libraries' set-ups, but for Celery's chords. Found by an independent test of the clients.

**How it showed.** Another queue filled the shard for 8 s. Huey popped and dropped all 11 of its delayed tasks, and a Celery worker exited with the task that it had popped. Dramatiq left 4 of 12 messages until its worker ended. The ledger was empty.

**Cause.** A full shard lets pops pass, as Redis does. These libraries then write the job elsewhere, get `OOM`, and give up. Our set-ups repeated only writes that a fault had failed.

**The first fix.** The set-ups waited for room, with the job in hand. Huey has gained one for that.
We first had Celery run its task without the record, so that it would go on draining. Such a task is then missing when the worker puts back what it has fetched, which is a new loss.
An independent test of the fix found two faults. Celery still dropped a retry and a chain's next link. And Huey, which at first waited for every write, stood still on its own backlog, since it waited to store results. Its results are now dropped, as before.

**Test.** `scripts/queues setups` wakes each library's workers to a backlog in a full shard. That fails for the former set-ups of Huey and Celery. It also showed that Huey drops a retry if it cannot store the task's error.
Dramatiq's former set-up passes it, since it fetches nothing then. Only the finder's script, whose workers are amid their jobs, shows its fault and its fix.

Those workers did not drain a shard that their own backlog had filled, once each held a job that it could not record. Sidekiq and RQ had no such set-up.
In 15 s of a full shard, Sidekiq dropped all 8 delayed and retried jobs, and RQ's workers exited.

## The second fix

A script with `allow-oom` may use the room between `max_memory` and the hard limit, which is there so that workers can drain a shard. So a worker's write that gets `OOM` goes again as such a script, and waits only if that is refused too.
Sidekiq has gained a file for it. Dramatiq's workers and RQ's scripts always have the flag, since a retry under `WB.ONCE` must be the same command. So do RQ's watched transactions, since a watch ends with the first try.

| Other option | Why not |
|---|---|
| A node lets a write pass that follows a pop | The write comes on another connection, which looks like a producer's |
| A full shard takes as many bytes as have been popped | Producers would take that room first |
| List every pop of a full shard in the ledger | Each finished job would be listed, and the ledger would stop the drain |

An independent test of this fix found four gaps. Sidekiq's file missed keys in a namespace. Celery dropped tasks under `task_track_started`, and now skips that write. Its chords still may never end: they are counted by several scripts of its result backend. Huey dropped those with a lock or a rate limit, and a chord's callback.
Dramatiq took an asynchronous actor for a producer, by its thread, and now goes by the process. The trial has Celery's setting and Huey's lock.

**Test.** `scripts/queues setups` now demands that the backlog runs while the shard stays full. BullMQ does that with no set-up. Asynq's delayed tasks wait for room.
The workers of arq exit. All its jobs ran once in one try, and in another one waited for its claim of five minutes to end, so the trial leaves arq out.
Backlogs of their own, of about 500 to 700 jobs of 50 kB, were drained by Huey, Dramatiq and Celery. That showed that a worker of Celery could not start on a full shard, for its bindings and a lock. The trial now starts one.

**Cost.** A refused write takes a second try. Jobs that a running job queues use the same room. Dramatiq's producers wait where they got `OOM`. The file for Sidekiq changes its Redis client, and that for the others changes two methods of redis-py.

## The third fix

The same test found four more faults.

| Fault | Fix | Since then |
|---|---|---|
| Each push of Huey's scheduler waited 250 ms for its `OOM`. So a clean stop of the node left 238 of 400 due tasks unrun, and in the ledger | The scheduler's first try is the script | All 400 run, and none is listed |
| Sidekiq's due jobs ran, and were also listed as in doubt, since any write that their node refuses [may have been their push](../follow-ups.md). That filled the ledger, and stopped the schedule at 250 of 400 | The same, also for its heartbeat | All 400 run, and 8 to 10 are listed. So are 4 or 5 pops, for the workers' own first `OOM` |
| RQ's watched transactions are always scripts. For a user who may run none, each job ran three times and failed | The worker does not start, and gives the node's `NOPERM`. Scripts only after an `OOM` would have put that failure off until the shard is full | No job is taken |
| An idle Celery worker exited beyond the hard limit, where a pop that would block gets `OOM` | That counts as an empty reply | It waits |

We first only wrote by script for a minute after an `OOM`, as workers still do. That left 60 to 99 of Sidekiq's jobs listed, since its heartbeat was refused every 5 s.

`unique_pushes` does not screen a script, and Sidekiq's client re-sends. So its scheduler's push goes under `WB.ONCE`, with the command's digest for an id. Huey's client does not re-send.
Sidekiq's file asks at its start whether it may do that, so it still works on Redis and for a user without scripts.

That also let us repeat the push until it is answered. In one run of an independent test, a retried job never ran, and the log shows a push of the scheduler's that lost its connection as a stopping node ended.
That run's cluster was gone, so we could not match the two, or see whether its ledger had the job. With the node killed between the pop and the push, the former file left a job unrun and in the ledger. This one runs it.

The ledger and `waybill lost` follow a push in a script. With room they list nothing. `waybill lost` names the job of a Sidekiq that dies before its push, and both list the tasks of a Huey whose node is killed.

**Test.** `scripts/queues setups` has Huey and Sidekiq move due jobs in a full shard, none of which may be listed, and leaves Celery's workers no room to block. Each failed before its fix.
The trial's cluster has no users, so RQ's refusal was checked only by the finder's script. The repeated push was checked only by hand.

**Cost.** Each job that Sidekiq's scheduler moves takes the memory of a `WB.ONCE` id. A Sidekiq server that holds a due job does not stop until its node is back.

## What is left

Any other `OOM` at the scheduler's node still lists the due jobs of that moment: a producer's, a worker's first in each minute, or that of a result of Huey's. With results, all of Huey's 400 tasks ran and were listed.
Enough such entries fill the ledger, which stops the schedule until they are dropped. Nothing is lost. None of these was built:

| Option | Why not |
|---|---|
| A worker's first try is always a script | Its pushes would escape `unique_pushes` on a shard with room, and results would use up the room for draining |
| One script moves the job | It would skip Sidekiq's middleware, and Huey's dating of `expires` |
| An `OOM` raises only a weak doubt | A scheduler without the set-up does drop those jobs. The full ledger is what stops it, and lists them all |
