# A copy is told from its original by its machines

**Problem.** The [restore plan](restore-plan.md) left three ways from a rehearsal to the original.

1. A plan took the holders from the archive with their addresses, and so [joined the two clusters](bugs/planned-rehearsal-joined-the-original.md).
2. A copy whose file still had the real `[backup]` wrote to the real archive. So did one that was restored on a copy of a data folder.
3. Plans were compared only within a shard, so a shard whose hosts all had the stale file could write there though the others' files had none.

**Decision.** A copy has the original's name, data and perhaps its files, but it cannot have its addresses while both can run. So backups and archives list those.

- A node checks the list where it opens the store, which every write passes. The list only grows, so no mistake on a copy can shut the original out.
- A data folder remembers that it was admitted, so a cluster that changes all its addresses goes on. A restore clears that, and only a plan that names the store sets it.
- A restore on other machines takes no holder from the source, drops the source's machines from the saved news, and refuses a file that lists one.
- Without a plan, a node uses a former store only once most of every shard has answered that it wants one. That replaces a wait of 2 s, which a slow node with the new store could also miss.

| Option | Why not |
|---|---|
| The plan's id in every hello | A real restore must reach spares that were not restored, and those have no id. |
| Refuse a hello whose file shares no address with ours | A running cluster that renames all its hosts in one edit would split as it rolls. |
| One owner, which a restore replaces | A plan that is undone, or never started, would leave the original locked out. |
| Only watch whether the archive still grows | It cannot see a stopped original. It remains as a check on a plan that takes the archive to other machines. |

None of those was built.

**Cost.** A real restore on all-new machines without a plan has no archive until the operator deletes the list. It has a rehearsal's inputs, and so says what to do, in `restore` and in `status`. Its log waits in the spool.

**A wrong guess.** The first test of the third case started one shard long before the other. But a restored shard serves only once all have answered, so that case is a race of seconds. It lasts only where no file was ever applied, and no revision settles it.

**Limits.** Release 0.2 wrote no list, so its archives admit anyone until an upgraded node has run. Machines on which the cluster once ran count as its own for good.
A node that was emptied and not restored goes by its host's file until it hears the restored cluster's revision.
