# 48. While a majority's disks hang, the queue drains into the ledger

**Fixed.**

**How it showed.** Two disks of four hung for 25 s, while 40 workers popped a queue of 600 jobs. Every pop got `UNKNOWN`, and afterwards all 600 were in the ledger. None was lost.

**Cause.** A replica takes writes for as long as it hears a majority's heartbeats, and those go on without a disk.

**Fix.** A gateway whose batch has gone unanswered sends that shard no pop, script or transaction until an empty batch has committed within 0.7 s ([now the write window decides that](../company.md#loops)).
They wait, and get `TRYAGAIN` after a second. That covers any cause of late commits. A held pop is sent if it has twice the time that commits now take.
A replica that has been unable to apply for 3 s also takes no writes at all (`replica/stall.rs`), so that they do not pile up.
With hung disks, syncs of 2 s and hung checkpoints, the same run now strands 40, 40 and 30 jobs. Those are the pops that were in flight when the fault began.
An independent check found that one hang then refused pops for good on a shard whose commits took a steady 0.77 s. So twelve empty batches in a row within 1 s end the wait too.
A limit of 1.3 s was tried, and stranded five jobs instead of one where syncs took 0.6 s.

**Cost.** After an outage of over a second, a gateway's first pops may wait for one more commit. Once a batch has been overdue, a shard whose commits stay above 1 s refuses pops that have no hold,
though some might have been answered in time. Where the RTTs alone are longer, that limit is 0.2 s above them.

**Test.** `pops_are_refused_while_a_majority_of_disks_hang` and the tests around it, in `crates/sim/tests/cluster/backlogs.rs`. Default seeds draw hung and slow disks with the feature `backlogs`.
