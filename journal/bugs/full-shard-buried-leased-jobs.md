# A full shard buried every leased job

**Fixed.** Found by an independent check of job queues.

**How it showed.** A backlog filled its shard. Each `MULTI; WB.DONE; HSET; EXEC` got `OOM`, so all 168 jobs went to `dead`.

**Cause.** A transaction counted as growth if any of its commands did.

**Fix.** One that has `WB.DONE` runs as a script does, and the meter undoes it only if it adds more than a full shard allows. Past the hard limit that needs level 3.

**What that missed.** An independent check of the core found three more cases.

- *A hash in another full shard* still got `OOM`, on the wrong guess that this is rare. Shards fill evenly, so 125 of 191 jobs died. Now the node lets such a booking pass. A holder above its hard limit lends its keys with the bytes that they may gain, and the decider measures them. Dropping the check altogether would have let one shard's jobs fill another without bound.
- *A script beside `WB.DONE`* was told that the shard is full, and so could not begin with `HSET`. It is now measured too.
- *A booking passed an `OOM` of its own pipeline*, as a pop does, and so left a hole in a list. Node and shard now stop it there like any write that adds data.

**Cost.** A worker whose connection keeps getting `OOM` for other writes books nothing meanwhile. Letting bookings pass would weaken the promise on pipelines.

**Test.** `a_full_shard_books_its_jobs` in `crates/machine/src/state/tests/leasing.rs`, and `a_full_shard_is_sent_what_may_be_a_retry_and_what_books_a_job` in `crates/gateway/tests/pipelines/resends.rs`. For the later cases, `a_job_is_booked_in_another_shard_that_is_full_too` and the two that follow it in `crates/sim/tests/cluster/crossing_limits.rs`.
