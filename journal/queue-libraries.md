# What eight job-queue libraries taught

**Decision.** The libraries run unchanged, in a database other than 0. A script counts as 2 KiB more than its size wherever a size is
meant to bound work. The limit on one script's work stays, though it refuses some whole-queue calls. This stands.

## What we expected, and what happened

We expected missing commands and differences in Lua. There were none: the list of needs had been made by watching the libraries under `MONITOR`,
and seven of eight ran plain, delayed and retried jobs at the first try. So we wrote a program for each library's other features,
ran it against Redis 7.0 to check the program, and then against Waybill. Every failure came from time or from size.

## A burst of scripts got `TRYAGAIN` on a healthy cluster

BullMQ's `addBulk` is a pipeline with one script for each job. Without a hold, 2,000 jobs could fail part-way.

Batches, windows and envelopes were all bounded in bytes, on the assumption that an op's work is in proportion to its size. A call of a script has a few
hundred bytes and does the work of dozens of commands. So thousands fell into one envelope, whose budget voided all but about the
first thousand. The gateway sent the rest again, one commit later, and a command may be sent only in its first 700 ms.

| Option | 5,000 jobs passed | 10,000 passed | 10,000 took |
|---|---|---|---|
| As it was | 1 of 3 | 0 of 3 | |
| Scripts count for more in batches and envelopes | 3 of 3 | 2 of 3 | 1.4 to 2.2 s |
| **The same, and in the window and a connection's queue** | 3 of 3 | 3 of 3 | 1.3 to 2.3 s |

The three builds ran in turn on a one-shard cluster, on 32 cores at a load of 96 to 147, so the times say little. In two earlier pairs of runs on the same
busy machine, the old build failed from 2,000 jobs up. The chosen one failed once at 10,000, and both refused about two fifths of 5,000 separate
`add` calls made at once. The middle option was never committed. It leaves a client's scripts no backpressure until there are many thousands.

The 2 KiB is an estimate that fits scripts of up to about 80 µs. Costlier ones are still voided and sent again.

## Whole-queue scripts meet the meter

BullMQ's `drain` and `clean`, RQ's `empty` and Asynq's `RunAll...` walk a whole queue in one script, and are refused somewhere between 2,000 and 10,000 jobs.
Redis stalls instead. A higher limit would only move the edge, and would stall every replica, so the limit stays and each library's page gives the sizes.

Dramatiq's case is worse, and is not solved. Its maintenance runs `KEYS` once for each dead worker. If that is refused, the script is rolled back, the dead
workers stay, and every later attempt is refused too. A database of its own avoids it. An index of keys by prefix would cure it, at a cost to every write.

## Slow writes change what a library does

- **arq starves far regions.** Its workers race for each job with `WATCH`, and the nearest win. Our first trial waited three minutes for eu and ap to run a job.
- **A Celery worker can starve on its way back.** In two of three runs of the fault trial with its default settings, the worker in the region that had been cut off ran nothing in the 40 s after the heal.
  We suspected a held `BRPOP` that was never answered, and could not repeat it with all workers in one region. With busy workers elsewhere, its stack showed
  it retrying a `WATCH` of the hash that all workers share. Redis's rules require those aborts, so the cure is a setting of Celery's: one hash for each worker.
- **BullMQ can lose its own locks.** A worker fills its slots one write at a time before it runs anything. With 500 slots it had finished no job after a minute, and then failed
  with a lock mismatch. We first took this for a livelock in Waybill.
- **Gaps between two writes are a thousand times wider.** Sidekiq and Huey remove a due job with a script and then push it. The ledger covers only pops.
  Of the three fault trials that reached their count, one lost a delayed Sidekiq job that fell due as its region was killed. Giving a receipt to whatever a script both removes and returns would
  close the half of that gap in which the reply is lost. That had not been built then; see [follow-ups.md](follow-ups.md).

## A Sidekiq job that ran twice

In two of four runs of `scripts/queues faults sidekiq`, one job ran twice. Had one stored item gone to two pops, that would be our worst bug. So we logged every command and
reply inside Sidekiq's Redis client, and counted each job's pushes and pops.

| Trial | Runs | Pops | Jobs that ran twice | Jobs with more pops than pushes |
|---|---|---|---|---|
| The same trial | 10 | 9,659 | 0 | 0 |
| Seven cuts of 7 s, healed at a random moment | 3 | 2,900 | 15 | 0 |
| The same, with `reconnect_attempts: 0` | 3 | 2,719 | 0 | 0 |

Each of the 15 was pushed in the region that was cut off, timed out after 5 s, and was sent again by the client, with no error for the program. Either the cut healed just before the timeout, so that the held
push was on its way to a commit, or it began just after the push had been saved elsewhere. The trial cuts for 15 s, three timeouts, so it comes close to the first case. The two original runs kept no such log.
A second push is a second job, as on Redis, and [Sidekiq's page](../docs/libraries/sidekiq.md#when-sidekiq-runs-a-job-twice) now has the setting.

It happened once more after the later fixes, so the trial now records each push that the client repeats, and fails if a job runs more often than it was pushed. It never requeues from the ledger.
In its next run one job of 838 ran twice, and its push had been repeated. In two runs with 14 cuts of 4 to 15 s each, 14 of 8,232 did. The client had repeated the pushes of 563 jobs, and all 14 were among them.
An independent check broke a connection just before the reply to a push. With a `network_timeout` above the hold the job was still queued twice, and with `reconnect_attempts: 0` once.

## The trials of faults and restarts at `da9cfe78`

`scripts/queues faults` kills a region with its workers for 15 s, brings it back, and cuts another off for 15 s.
The cluster has a hold. One run, on a busy machine, gave this:

| Library | Acknowledged | Ran once | Ran twice | In the ledger | Missing |
|---|---|---|---|---|---|
| Sidekiq | 838 | 828 | 0 | 10 | 0 |
| BullMQ | 853 | 853 | 0 | 0 | 0 |
| Celery | 853 | 852 | 0 | 1 | 0 |
| RQ | 828 | 828 | 0 | 0 | 0 |
| Dramatiq | 828 | 828 | 0 | 0 | 0 |
| Asynq | 842 | 842 | 0 | 0 | 0 |
| Huey | 828 | 815 | 0 | 13 | 0 |
| arq | 854 | 854 | 0 | 0 | 0 |

In a second run, one of arq's jobs had not run by the count. That happens when the killed worker has claimed a job, which then stays queued for 310 s. Earlier runs failed too. Without its setting, Celery's worker in the region that was cut off does not resume while the others are busy.

Four earlier runs of `scripts/queues faults sidekiq` each had 839 acknowledged jobs and lost none. They left 6 to 10 in the ledger, and in two of them one job ran twice.
Sidekiq's client sends a push again after a timeout, which explains every such job that we have traced.
The trial now records those pushes, and fails if one of Sidekiq's jobs runs more often than it was pushed.

`scripts/queues restarts sidekiq huey` restarts nodes while delayed jobs fall due. In two runs, all 484 jobs of each library ran through six clean restarts. Through six kills,
each of 480 more ran or was in the ledger. The clean restarts put nothing in doubt. In a run that counted labels, the kills left 58 entries in doubt for Sidekiq, which had 47 jobs that had not run, and 264 for Huey, which had 108. Nearly every other delayed job was `unseen`.
