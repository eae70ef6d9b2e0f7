# Set-ups for libraries that lose or double jobs

**The problem.** Independent tests of the clients found six libraries that lost or doubled jobs with the manual's settings. In each case the node did right: a re-sent push
looks like a new one, and a job that a worker drops has been delivered. So the fix had to be in the client.

| Library | Fault | With the earlier set-up | Chosen |
|---|---|---|---|
| Lettuce, cluster | A node is killed | 6 of 3,509 pushed twice | `REJECT_COMMANDS`, with `autoReconnect` left on |
| redis-rs, cluster | The same | 21 of 4,003 | `retries(0)` |
| Redisson, plain and cluster | The same, with batches | 12 of 3,717, and 43 of 3,514 | `setRetryAttempts(0)` |
| RQ | SIGTERM | 5 jobs lost in 24 stops | A worker that stops only between jobs |
| Dramatiq | A node stops or is killed | 6 messages never ran, in 8 faults | Every script under `WB.ONCE`, until it is answered |
| Celery | A node hangs and is killed, behind HAProxy | 1 task never ran, in 8 faults | Repeat the writes to `unacked`, and claim each message |

`scripts/resends` and `scripts/queues setups` made these figures, in one run each on a very busy machine. With the chosen set-ups, the same runs lost and doubled none.

## Other options

- **Lettuce.** We had assumed that `autoReconnect(false)` stops re-sends, as it does for the plain client. The cluster client then needs `ACCEPT_COMMANDS` to start, and so keeps
  its commands in flight. What fails those is `REJECT_COMMANDS`, whether or not it reconnects. `replayFilter` did not help.
  That setting also rejects the first command for each master. Our first check missed this, since it allowed errors before the first fault. The set-up now connects to all at the start.
- **RQ.** To count as busy once the pop returns leaves the moment in which the reply is on its way. With one queue RQ moves the job, but then marks it as failed.
  The price of never interrupting a pop is that an idle worker listens for only 5 s at a time, with seven writes in between.
- **Dramatiq.** A client that only reconnects sends an `enqueue` twice after a kill, strands the messages of a fetch whose reply was lost, and does not repeat after `TRYAGAIN` or `UNKNOWN`.
- **Celery.** `balance source` lost none in one run. But it keeps two connections on one node only while no node comes or goes, so we did not rely on it.
  A claim by the task's id would also ignore a repeated publish. But `Task.replace` reuses that id, so the claim is by the message's delivery tag.

## What an independent try found

- **Celery's claim dropped tasks.** Any error of the claim failed a task that had been acknowledged: 4 of 4 on a full shard or under a prefix for keys, and 1 of 4 when a cut used up a time limit.
  The claim now goes through the transport's client, takes a quarter of a time limit at most, and lets the task run if it fails.
- **Dramatiq's records fill the shard.** `WB.ONCE` keeps each fetch's reply. With 32 MiB, a hold of ten minutes and messages of 50 kB, `send` got `OOM` after 333 messages. That is the price of the set-up, and its page gives the rule.

## What no set-up can mend

A worker of Celery that is killed between its pop and its next write has the job's only copy, on Redis too. The history has such a job. If the reply was still unread, the reset lists it, and the write follows the read at once.
A move would close that gap, but Celery waits on four lists for each queue inside its event loop, and no blocking move takes several. Its node sees just what it sees of a worker that has recorded its task through another node.
We had said the same of RQ, which [a set-up has since mended](bugs/killed-rq-worker-took-its-job-along.md).
