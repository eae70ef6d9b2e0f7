# A full shard buried every leased job

**Fixed.** Found by an independent check of job queues.

**How it showed.** A backlog filled its shard. Each `MULTI; WB.DONE; HSET; EXEC` got `OOM`, so all 168 jobs went to `dead`.

**Cause.** A transaction counted as growth if any of its commands did.

**Fix.** One that has `WB.DONE` runs as a script does, and the meter undoes it only if it adds more than a full shard allows. Past the hard limit that needs level 3.

**Cost.** A hash in another shard that is full too still gets `OOM`, since the job frees nothing there.

**Test.** `a_full_shard_books_its_jobs` in `crates/machine/src/state/tests/leasing.rs`, and `a_full_shard_is_sent_what_may_be_a_retry_and_what_books_a_job` in `crates/gateway/tests/pipelines/resends.rs`.
