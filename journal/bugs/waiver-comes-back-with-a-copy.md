# An operator's word came back with a copy of the folder

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** A folder was copied between a truthful `trust-disk` and its start. When the copy came back later, it was trusted again, and a job was popped twice. So it was with `--without-shard`.

**Cause.** `trust-disk` and `take-over` were records in the log, and the excused shards were a plain file.

**Fix.** One file holds all three. It names the inode and ctime of the folder's lock, which every start changes and no copy can keep. It lapses after 15 minutes. The old records are ignored. A replica also drops its trust if a peer knows of a boot that the disk lacks.

Our first fix named the machine's boot, and kept nothing outside the folder. But a file system's snapshot keeps inodes and their times, so one that was rolled back within the 15 minutes still had the word.
Peers cannot close that gap, since the second start may hear only a peer that missed the first. So the file also names a ticket in `/dev/shm`, which the start deletes. We rejected a mark that the start *makes* there: a new container would lack it, and take the word again.

**Cost.** The command must be run again after a reboot, a `chown`, a start that failed, or 15 minutes. The command and the node must share `/dev/shm`.

**Test.** `with_one_of_three_regions_down_a_node_restarts_only_on_a_trusted_disk` in `crates/waybill/tests/deploying.rs`, `a_waiver_that_comes_back_with_a_snapshot_is_void`, and `a_disk_is_not_trusted_if_a_peer_knows_of_a_start_that_it_lacks`.
