# A note in shared memory shows that a disk is not old

**Decision.** After each sync a replica notes the frame's position and header in `/dev/shm`. A restarted replica whose log has that frame counts, for its peers, as one that has started.

## The problem

[Two crashes beside an absent region](bugs/restarts-beside-an-absent-node-waited.md) stopped a shard until an operator came. Processes crash together for ordinary reasons, such as memory.

## The options

| Option | Result |
|---|---|
| A mark on disk at a clean stop | It comes back with a copy, and a crash leaves none |
| The log must end exactly at the note | A busy log is nearly always in a sync, so most crashes would leave one more frame. The log need only hold the noted frame |
| Note every sync | An old disk that waits would write a note, and pass at its next start. Only a replica that has started, or was intact, writes one |
| Name the note for the folder | A run from a copy would leave the first folder's note valid. It is named for the replica, and holds the lock file's inode and ctime, which a run of 0.2.1 changes too |
| Treat a matching note as `trust-disk` | That would also end the wait in a shard of three. But a snapshot of a virtual machine brings its memory back, and one such disk could then lose writes |
| Count the note only for peers | Chosen. One false note is one old disk, and the ordering simulator's seeds plant such notes |

Two false notes are outside the promises. They are still caught if a peer has seen a later start, since a replica says that it is intact only after it has heard its peers.

## What still waits

- Two machines that have lost power, beside an absent one. They are exactly in the state of two old disks.
- A restart in a shard of three while a region is down, as before.

The note costs one `pwrite` to memory for each sync. If shared memory is missing or full, the node logs `no_sync_note` and runs on.
