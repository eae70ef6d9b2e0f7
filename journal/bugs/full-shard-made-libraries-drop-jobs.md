# A full shard made queue libraries drop jobs

**Fixed for Celery, Huey and Dramatiq. Open for Sidekiq and RQ.** Found by an independent test of the clients.

**How it showed.** Another queue filled the shard for 8 s. Huey popped and dropped all 11 of its delayed tasks, and a Celery worker exited with the task that it had popped. Dramatiq left 4 of 12 messages until its worker ended. The ledger was empty.

**Cause.** A full shard lets pops pass, as Redis does. These libraries then write the job elsewhere, get `OOM`, and give up. Our set-ups repeated only writes that a fault had failed.

**Fix.** The set-ups wait for room, with the job in hand. Huey has gained one for that.
We first had Celery run its task without the record, so that it would go on draining. Such a task is then missing when the worker puts back what it has fetched, which is a new loss.
An independent test of the fix found two faults. Celery still dropped a retry and a chain's next link. And Huey, which at first waited for every write, stood still on its own backlog, since it waited to store results. Its results are now dropped, as before.

**Test.** `scripts/queues setups` wakes each library's workers to a backlog in a full shard. That fails for the former set-ups of Huey and Celery. It also showed that Huey drops a retry if it cannot store the task's error.
Dramatiq's former set-up passes it, since it fetches nothing then. Only the finder's script, whose workers are amid their jobs, shows its fault and its fix.

**Cost.** These workers do not drain a shard that their own backlog has filled, once each holds a job that it cannot record. Dramatiq's producers wait where they got `OOM`.

**What is left.** Sidekiq's write of a retry, and RQ's of a job's state, can still get `OOM`. The tester saw one orphaned job of RQ. No set-up has been tried for those two. The node cannot tell which pop such a write belongs to, since it comes on another connection.
