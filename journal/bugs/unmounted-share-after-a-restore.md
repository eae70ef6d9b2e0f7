# After a restore, an unmounted share took the archive again

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** The snapshot and the log went to the bare mount point, and `status` found nothing.

**Cause.** The file which says that a replica has used the store went aside with the shard's folder.

**Fix.** `restore` copies that file to the new folder. Nodes with empty disks still cannot tell a bare mount point from a new store.

**Test.** `nothing_goes_to_the_mount_point_of_a_share_that_is_away_even_after_a_restart_or_a_restore` in `crates/waybill/tests/disks/archive.rs`.
