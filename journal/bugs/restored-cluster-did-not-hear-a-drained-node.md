# A restored cluster never served if a drained node had kept its folder

**Fixed.** An independent check of the fixes to `restore` found it, on real processes. It came with [the fix of a spare's old news](old-spare-unseated-a-restored-cluster.md), and no release has it.

**How it showed.** A seat had been drained to a spare. The holders lost their folders and were restored. The drained node and its successor each took the other for the holder, and the rest waited for good.

**Cause.** Only the drained node knew of the appointment, and restored nodes took no holders from a machine with no seat.

**Fix.** A restored node hears a machine that it takes for a holder on who has followed it in that one seat. An idle spare still has no say, since nobody takes it for a holder.

**Test.** `drained_nodes_that_kept_their_folders_tell_a_restored_cluster_who_followed_them` in `crates/waybill/tests/seats/restoring.rs`.
