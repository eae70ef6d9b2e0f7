# A read of the stream of leases failed its pipeline

**Fixed.** No release had it.

- **Who found it.** An independent test of the core.
- **How it showed.** While workers booked jobs, `INCR`, `XLEN` of their stream and an `INCR` in another shard got `TRYAGAIN` in 16 to 19 of 20 tries, with no fault.
- **Cause.** A read between writes goes through the log, where it waits for the verdicts on its stream's jobs. No notice told the gateway so. It let the next write go ahead in another shard, and the read could not come again in order.
- **Fix.** A job that is put in doubt gives notice of its stream. That has a fingerprint of its own, so that takes and bookings wait for nothing.
- **Cost.** A pipeline that uses such a stream, by a script too, waits for that command's reply before it changes shard. The first job in doubt after a quiet spell has no notice ahead of it, so a pipeline that races it can still get `TRYAGAIN`.
- **Test.** `a_pipeline_that_uses_the_stream_of_leases_does_not_fail_for_a_job_in_doubt`, in the simulator's `parallel_commits`.
