# A push behind a save in another database got an error

**Fixed** before any release. Found by an independent check.

**How it showed.** A pipeline of `SELECT 1`, `HSET`, `SELECT 0` and `RPUSH` got `ERR malformed message` for its push, if a `WB.TAKE` waited at the list and database 1 was in another shard.

**Cause.** The push went ahead of its save's commit, and named the save's slot for a pledge. The slots of databases 1 to 15 lie above those that a pact may name.

**Fix.** Such a push waits for its saves, which takes one more commit.

**Test.** `a_waiting_worker_gets_a_job_that_was_saved_in_another_database`, in `crates/sim/tests/cluster/parallel_commits.rs`.
