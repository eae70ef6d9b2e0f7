# A bundle carried a strict connection's writes past a refused one

**Fixed.** No release had it.

- **Who found it.** An independent test of the core.
- **How it showed.** With no fault, a strict connection pipelined three jobs, and the second `HSET` got `NOPERM`. All three were pushed. The same went for `CROSSSLOT`, `EXECABORT` and a string that was too long.
- **Cause.** Only a bundle's first command was asked whether it might leave. And a bundle is one transaction, which goes on behind a command's error.
- **Fix.** A strict connection forms no bundles. A lone booking or enqueue still commits in all its shards at once.
- **Cost.** A strict pipeline of jobs takes a commit for each change of shard, and one of bookings two commits, as in release 0.2.1.
- **Test.** `no_job_of_a_strict_pipeline_passes_a_refused_write`, in the simulator's `parallel_commits`.
