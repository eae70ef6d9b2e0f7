# Scripts of one commit shared their `TIME`

**Found by** an independent test of the clients.

**How it showed.** The usual sliding-window limiter names each request by `TIME`. With a limit of 10 it admitted 100 of 100 clients, and on Redis 10.

**Cause.** `TIME` gave the envelope's stamp.

**Fix.** From level 4 a shard keeps the least time that its next script may see, which is a microsecond after the last one's. Adding a call's place in its envelope would not do, since the next envelope can be fewer microseconds later than this one has scripts.

**Cost.** One number in the checkpoint. `TIME` can be ahead of the stamp by a microsecond for each script of a burst.

**Test.** `each_logged_script_sees_a_later_time_than_the_last`.

## Scripts that are reads

A script that changes nothing is a read, and the reads of one turn share their order time. So a whole pipeline of them saw one `TIME`. Redis 7.0 and 8.8 and Valkey 9.1 each gave 100,000 different times to as many such calls.

Each replica now keeps the least time that its next such script may see, outside the replicated state. A script takes over a microsecond, so these times stay behind the clock, and no later request sees an earlier one.
That costs one atomic number. The test is `so_does_each_script_that_one_replica_runs_as_a_read`.

Two replicas can still give out the same microsecond, as two replicas of Redis can.

| Option | Why not |
|---|---|
| A script that calls `TIME` goes through the log | A rate limiter's refusals would each take a commit, just when it is flooded. `EVAL_RO` must work on a node that is cut off |
| Each replica has its own microseconds, as every fifth | A burst would then run ahead of the clock, and the next request could see an earlier time. Shards would still share theirs |
