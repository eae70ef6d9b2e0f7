# After a restore, an unmounted share took the archive again

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** The snapshot and the log went to the bare mount point, and `status` found nothing.

**Cause.** The file which says that a replica has used the store went aside with the shard's folder.

**Fix.** `restore` copies that file to the new folder.

An empty disk has no such file, so `restore` also writes one if the store should have the cluster's folder already. A backup now says which store its cluster used. Where the source cannot tell, a missing `to` folder counts as not mounted.
Never creating the folder after a restore was simpler, but a new cluster that begins from another's backup would then have archived nothing.

**Cost.** After a restore from an archive or an older backup, the operator must create the folder of a new `file://` store. `restore` and `status` say so.

**Test.** `nothing_goes_to_the_mount_point_of_a_share_that_is_away_even_after_a_restart_or_a_restore`, `an_empty_mount_point_is_no_new_store_if_the_backups_cluster_has_used_it` and the next, in `crates/waybill/tests/disks/archive.rs`.
