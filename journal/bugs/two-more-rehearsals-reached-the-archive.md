# Two more rehearsals reached the real archive

**Fixed**, unless both the archive and the rehearsal's folders have seen only release 0.2. Found by an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| Machines that had rehearsed later took over, and uploaded the rehearsal's log | `restore --replace` passes the spool on, for a cluster whose store was away | The restore's note says that the data may be a copy. Its spool is passed on only if the node has since been admitted to that store |
| A rehearsal on machines that had formed a cluster of the same name wrote to an archive of 0.2 | Any data in the folder passed for having run in the archive's cluster | A node with no store says so in `own-archive`. Only a folder that was admitted to this store, or has no such file, is restored in place |

**Cost.** A real restore on new machines that is restored again before it was ever admitted leaves a gap in the archive for that time. Its spool stays in the folder that is set aside.

**Tests.** `machines_that_have_rehearsed_take_over_without_the_rehearsals_log` and the test before it, in `crates/waybill/tests/seats/rehearsing.rs`.
