# One job in doubt stopped the scripts of its queue's tag

**Fixed.** No release had it for jobs, but a held key could do the same.

- **Who found it.** An independent test of the core.
- **How it showed.** A shard of hashes went down with a booking under way. Every script on the queue's `{tag}` then got `TRYAGAIN` for the whole outage, though it used neither that job nor that shard.
- **Cause.** Some calls of a script are first tried as a read. A read of a script depends on all that is in doubt in its slot, so it asked the shard that was down, and used up the write's time. The next call was then tried too.
- **Fix.** While a verdict is overdue, such a try ends at once, and the script goes through the log. There it waits only for the keys that it uses. To end every try that meets a doubt would send the scripts that only poll a busy queue through the log.
- **Cost.** During such an outage, a script on that tag that changes nothing takes a commit.
- **Test.** `scripts_go_on_beside_a_job_whose_hashs_shard_is_down`, in the simulator's `parallel_commits`.
