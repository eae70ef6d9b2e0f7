# `waybill lost` named jobs that had run

**Fixed.** Found by an independent check of job queues.

**How it showed.** A scheduler pipelined `ZREM` and `RPUSH` across two shards. All 180 jobs ran, and `--put-back` ran 84 again. So it did with a job that several polling scripts took and returned in one commit.

**Cause.** Records were ordered by time and index. But the shards of a pipeline apply it at one time, and each counts its own indexes, so a pop could seem to precede its take.
And two takes of one job in one commit were always held to be equal twins.

**Fix.** A trace within a microsecond of a take counts as later, for sightings too. Takes of one commit are twins only if they left a list, and not by a script.

**Cost.** If one script takes two equal items from a list and only one is delivered, the other is not named. Jobs with ids of their own are not affected.

**Test.** The tests in `crates/host/src/history/lost.rs`, and `a_job_that_one_commit_takes_several_times_is_lost_once_at_most` in `crates/waybill/tests/history/lost.rs`.
