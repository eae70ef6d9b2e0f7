# Pops that `restore --shard` had undone were listed as in doubt

**How it showed.** A node saved a job in doubt as it stopped, and its shard was restored to before the pop. The job was then both in its list and in the ledger. A running node's recall did the same.

**Cause.** Only [a node's own note](saved-jobs-missed-a-replacement-and-a-restore.md) of a whole restore told which pops were undone. The node that recalls a job need not host its shard.

**Fix.** From level 4 the restored state says so itself: for each saved shard, its slots and the time from its stamp to the first envelope after the restore. A recall of a removal in that time is passed over.
These spans go with their slots, in moves and in later backups. To use every cold start instead once [dropped dead workers' jobs](../audit-runs.md).

A backup of level 3 must restore to the same bytes in every release, so it still has only the node's note.

**Tests.** `only_the_pops_that_a_restore_has_undone_are_not_listed`, `a_pop_that_a_restore_has_undone_is_not_listed_after_a_move`, and on real processes `nor_is_it_after_a_restore_of_only_its_shard`.
