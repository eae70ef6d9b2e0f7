# Above the hard limit, a take of many jobs got `OOM` for ever

**Fixed.** Found by an independent check of the core.

**How it showed.** `max_memory` was lowered below a backlog of 70,000 jobs. Each `WB.TAKE ... COUNT 50` got `OOM`, so such workers freed nothing. `XREADGROUP` did the same.

**Cause.** Each job that is handed out adds a pending entry of 160 bytes, and a request may add 4 KiB there. A page was cut short for its work, and not for its memory.

**Fix.** From level 3 a page makes only as many entries pending as fit, and always tries one. A read of several streams stops at the stream for which no room is left.

**Cost.** About a dozen jobs for each request, until the shard is below its hard limit.

**Tests.** `a_full_shard_leases_fewer_jobs_than_asked_for_and_can_be_drained_that_way` and the one that follows it, in `crates/machine/src/state/tests/leasing.rs`.
