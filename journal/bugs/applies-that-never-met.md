# Two edits that never met both succeeded

**Fixed.** We had known it from the design of `apply`.

**How it showed.** One `apply` reached only the lowest shard's nodes, and one with `--via-shard` only the others. Both exited with 0, and one edit was lost.

**Cause.** They shared no log and no machine.

**Fix.** Success takes half of the holders, and with `--via-shard` more than half. Machines that the file replaces do not count, nor do those of unused or closed shards.
Refusing every edit below that would have kept an operator from removing a user during an outage. So one edit of settings is still published, with a time of zero that loses to any rival, and the command exits with 1.

**Cost.** With most nodes down, `apply` exits with 1, and cannot add or remove shards.

**Test.** `of_two_edits_that_reach_no_machine_in_common_only_the_one_that_stays_succeeds` in `crates/waybill/tests/seats/rivals.rs`.
