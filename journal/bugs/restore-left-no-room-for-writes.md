# `restore --replace` left a cluster that refused every write

**Fixed.** Found by an independent test of the operator's tools.

- **How it showed.** 58 MiB of data on disks of 170 MiB were restored in place, with exit 0. Every write that adds data then got `OOM`, and nothing named the cause.
- **Cause.** The earlier data stays on the disk for an undo, so the shard had no room for its second checkpoint. The manual's rule for disks left that copy out.
- **Fix.** `restore` works out what the node would, once it has staged the shards. If they would have no room, it replaces nothing, and says how much is lacking. Its output and the manual name the folder.
  Deleting that folder when room runs short would have been simpler, but it may have the only copy of acknowledged writes.
- **Cost.** On such disks the operator must first make room, or move the old folder away.
- **Test.** `a_disk_of_the_advised_size_lacks_room_beside_a_copy_that_is_set_aside` in `crates/host/src/storage/capacity.rs` covers the sum. The refusal was tried by hand, since a test cannot make a small disk.
