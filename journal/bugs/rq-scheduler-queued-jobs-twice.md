# RQ's scheduler queued its jobs twice

**Fixed.** Found by an independent test of the clients.

**How it showed.** A worker's node was killed while its scheduler moved due jobs. Five of six ran twice, in both runs.

**Cause.** Our page gives the worker a client that reconnects, so that its scheduler outlives a restart. That client sends an unanswered transaction again, and the scheduler's has an `RPUSH` for each job and no `WATCH`.
The worker's own retry of a failed job has the same shape.

**Fix.** `SafeWorker` runs each transaction that queues or schedules a job under a `WATCH` of a receipt, which the transaction writes. After a broken connection it writes the receipt itself if that is missing, which aborts a try that is still on its way, and only then tries again. `WB.ONCE` cannot wrap a transaction.
Our first fix left out transactions that RQ watches, since redis-py does not send those again. An independent test showed that RQ does, so a job with a `Repeat` ran once too often.

**Test.** `scripts/queues setups rq` now kills the node in three such moves.

**Cost.** A `WATCH` and a small key for each such transaction.

**What is left.** Two schedulers can move the same jobs if one is cut off amid its move until its lock has lapsed and another has taken it. That is by reading, and RQ does the same on Redis. Its page says so.
