# A job that was promised to a dead node's worker waited out its lease

**Fixed.** No release had it.

- **Who found it.** An independent test of the core.
- **How it showed.** A node was killed just before a pipelined `HSET` and `RPUSH` reached its waiting worker. The next worker got the job after the whole lease of 6 s. With a lone `RPUSH` that took 0.5 s.
- **Cause.** After a death, replicas hand back the leases that later outcomes name. A promise names its lease only inside its reply, and that cannot be handed back while it is in doubt.
- **Fix.** They also read the promises that are later than the death, and hand each back once it has been settled.
- **Cost.** None. Such a job is due about a second after the death, since its verdict must first be overdue.
- **Test.** `so_is_a_job_that_was_promised_to_such_a_process`, in the simulator's `absent_workers`.
