# Full disks stopped their shard

**How it showed.** Four replicas on disks of 200 MiB took 119 MB with no `OOM`. Checkpoints then failed, the log grew without a limit, and all four exited at its first
failed write. They exited again after each start, so nobody could pop or delete.

**Cause.** Admission knew only `max_memory`. A shard that cannot write a second checkpoint can never cut its log, and any error of the log ended the node.

**Fix.** There are three parts, and none changes what a log means.

1. Each replica works out how much data its disk can checkpoint (`host/storage/capacity.rs`). Heartbeats carry that if it is below `max_memory`, and each replica lowers its own limit to what a majority has.
   The existing ways of refusing, evicting and stopping a move then apply.
2. The log keeps a reserve, and goes on in it when something else has filled the disk.
3. An append that finds no room is tried again. To the order that is a slow disk, which it already handles. A failed *sync* still ends the node.

| Option | Why not |
|---|---|
| Each replica goes by its own disk | One full disk would give its region `OOM` while the shard is well, and would still fill from the other lanes. |
| The smallest disk decides | One full disk would stop every producer. |
| Log the capacities | It needs a level, and a replica with a full disk cannot log. |
| Replace packs one by one | The log holds commands, so a checkpoint must be of one time in all its slots. |
| Drop the old checkpoint on one replica at a time | It makes an empty disk on purpose, just when the shard is in trouble. |
| Preallocate the whole log | A gigabyte for every replica of every trial cluster. The reserve is 4 MiB until the data passes 64. |
| Lower the envelopes' hard limit to nothing | Receipts and `WB.ONCE` get shares of it, so pops would be refused. It only follows the data down. |

With the default `log_size`, disks of 200 MiB refuse at 75.4 MiB, drain, and refuse at 75.4 again. With all four filled by another file, 1,000 pops passed and a `SET` got `OOM`.

**What remains.** On disks that something else has filled, deletes cannot make room, since that takes a checkpoint. The shard drains until the reserves are used up, and then waits.
Like the sizing rule, the limit counts data by its size in memory, which overstates the checkpoints of small keys.

**A trap.** A write can fail in the zeroes *after* a frame that is whole. If the log then went on in another segment, the frame would be there twice, and the log would look damaged.
So the failed write is first cut off and synced.

**Tests.** `full_disks` in the simulator, the last two tests of full disks in `store/tests/crashes.rs`, `sick_nodes`, and `waybill check --faults full-disks`.
That last one showed that the check's judge took the `TRYAGAIN` behind an `OOM` for a hole in a pipeline. The manual and the simulator's judge allow pops to pass it.
