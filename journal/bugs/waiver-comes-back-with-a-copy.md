# An operator's word came back with a copy of the folder

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** A folder was copied between a truthful `trust-disk` and its start. When the copy came back later, it was trusted again, and a job was popped twice. So it was with `--without-shard`.

**Cause.** `trust-disk` and `take-over` were records in the log, and the excused shards were a plain file.

**Fix.** One file holds all three. It names the inode and ctime of the folder's lock, which every start changes and no copy can keep, and the machine's boot. It lapses after 15 minutes. The old records are ignored. A replica also drops its trust if a peer knows of a boot that the disk lacks.
We did not keep the word outside the folder, since the command and the node share nothing else in containers.
A file system's snapshot that is rolled back within those 15 minutes, with no reboot, still has the word. Only the peer's knowledge then guards the trust, and nothing guards the other two.

**Cost.** The command must be run again after a reboot, a `chown`, a start that failed, or 15 minutes.

**Test.** `with_one_of_three_regions_down_a_node_restarts_only_on_a_trusted_disk` in `crates/waybill/tests/deploying.rs`, and `a_disk_is_not_trusted_if_a_peer_knows_of_a_start_that_it_lacks`.
