# 48. While a majority's disks hang, the queue drains into the ledger

**Open.** No fix has been attempted yet.

**How it showed.** Two disks of four hung for 25 s, while 40 workers popped a queue of 600 jobs. Every pop got `UNKNOWN`, and afterwards all 600 were in the ledger. None was lost.

**Cause.** A replica takes writes for as long as it hears a majority's heartbeats, and those go on without a disk.

**Fix.** Planned: refuse pops while commits are not timely.

**Test.** `known_bug_48_pops_are_refused_while_a_majority_of_disks_hang`, in `crates/sim/tests/cluster/known_bugs.rs`, is expected to fail.
