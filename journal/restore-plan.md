# A restore goes by a plan

**Problem.** Each host decided by itself which cluster file and which store a restored cluster had, and the hosts' files were then merged by revision.
So [one stale file brought back the old store](bugs/restore-went-back-to-the-old-store.md), and [a rehearsal wrote to the real archive](bugs/rehearsal-became-the-latest-backup.md).

**Decision.** A whole restore follows a plan: the cluster file with its store, the holders and the date.

- `waybill plan-restore` makes one for every host. It must state its store, or none. Its random id goes into each shard's founding, so replicas with different plans never join.
- A host without one makes its own. A backup's applied file never gives it a store that its host's file lacks, unless its own data folder was archiving there.
- The nodes of a shard compare their plans' stores as they start, and upload nothing until one is in force. A store that the cluster has never had prevails, since only an edit can name one. Otherwise most nodes do.
  The winner is published as an ordinary next revision, which outranks stale hosts and running spares, and which 0.2.1 understands.
- An edition lists every store that the cluster has had. That tells a stale file from an edited one, where `store_since` could not once the store had moved.

| Option | Why not |
|---|---|
| Restore and form only from a plan, and change settings only by `apply` | It was the first design. Every released procedure would break, and a locked-out admin would need a new tool. Both bugs can be closed without that. |
| Each id writes under `NAME/ID/` | A cluster that goes back to 0.2.1 would write elsewhere, nobody would prune the earlier ids, and the restore after a restore would need a new step. Hosts that make their own plans have no common random id, and a derived one is the same for a rehearsal and the real thing. |
| The first `restore` leaves its plan beside the backup | A backup is copied to each host, and may be read-only. A rehearsal's plan would then bind the real restore of the same date. |
| Refuse whenever the host's file lacks the applied store | It halts every rehearsal that follows the manual, and a real restore at the worst time. |
| "No store" always prevails | One host with its first file would end a real cluster's archive. |

None of those was built.

**Cost.** A real restore on empty disks, from files older than `[backup]`, now has no archive until the operator applies the table. It has the same inputs as a rehearsal, so one of the two must yield, and this way nothing is wrong in silence:
`restore` says so, and `status` finds `backup-off`. A restored cluster's first upload comes about 2 s later. The wait of up to 64 s, in which `restore` watched the old archive, remains only for a host's file that names a former store.

**Kept.** `Restoration` still voids what unrestored spares remember, since hosts without a common plan have no id by which to shut them out. `store_since` is only read, from the editions of 0.2.1.

**Limits.** A copy that is restored with the real `[backup]` table at the original's own addresses has told the program that it is the original. Its dates follow the original's in the archive, which all stay. The archive records each restore, and `backups`, `plan-restore` and `restore` name it and the last date before it.
[A copy on other machines](copies-are-told-by-their-machines.md) is kept out, and so is a shard whose hosts all have the stale file.
The simulator has no cluster files or news, so only real processes and unit tests run the plans.

**A wrong guess.** Holding back the uploads seemed enough. A trial with a stale shard still found one new object in the old store, since a node gave that an identity as it looked at it. It now looks only once the store is settled.
