# Scripts of one commit shared their `TIME`

**Found by** an independent test of the clients.

**How it showed.** The usual sliding-window limiter names each request by `TIME`. With a limit of 10 it admitted 100 of 100 clients, and on Redis 10.

**Cause.** `TIME` gave the envelope's stamp.

**Fix.** From level 4 a shard keeps the least time that its next script may see, which is a microsecond after the last that one has read. Adding a call's place in its envelope would not do, since the next envelope can be fewer microseconds later than this one has scripts.

**Cost.** One number in the checkpoint. `TIME` can be ahead of the stamp by a microsecond for each script of a burst. Scripts that change nothing are reads at any replica, and may still share a time. To order them would cost each a commit.

**Test.** `each_logged_script_sees_a_later_time_than_the_last`. `known_bug_scripts_that_change_nothing_share_their_time` shows what is left.

## Scripts that are reads

The reads of one turn share their order time, so a whole pipeline of such scripts can see one `TIME`. Redis 7.0 and 8.8 and Valkey 9.1 each gave 100,000 different times to as many such calls.

**[An attempt](../trials/own-time-for-reads.patch) failed.** Each replica gave every such script a microsecond more than the last. But a pipeline's reads do not run in their order, since one may wait for a write to its key.
An independent test then saw `TIME` go backward on one connection, in 155 of 62,407 scripts, and in none of 68,314 without the change. That is worse than a shared time, so it was taken out.

Under heavy load `TIME` went backward without it too, which [is fixed](time-of-reading-scripts-went-backward.md).

| Other option | Why not |
|---|---|
| A script that calls `TIME` goes through the log | A rate limiter's refusals would each take a commit, just when it is flooded. `EVAL_RO` must work on a node that is cut off |
| Each replica has its own microseconds, as every fifth | It has the fault of the attempt, and a burst would run ahead of the clock |
