# Questions about pledges made every job slower

**Fixed.** Found in a run on 64 VMs, where shards that only had the job's hashes ran with head starts of 152 to 183 ms.

**Cause.** A question about a pledge often waits for a write, and so counted as a contended read. Its shard then took the long head start and a margin for jitter, and each booking carried that to the queue.

**Fix.** Such a question does not count. [The journal](../slices.md#questions-about-pledges) has the figures.

**Cost.** None was seen.

**Test.** `starved::on_calm_machines_no_job_is_picked_up_much_later_than_a_commit_takes` in the simulator.
