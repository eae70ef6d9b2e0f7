# An emptied node that had restarted archived to a bare mount point

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** While a `file://` share was away, an emptied node or a new holder restarted. It created the cluster's folder on its own disk, and its peers dropped their spools. That time could not be restored.

**Cause.** Only its memory knew that it had copied a peer's state, and so could not be the first to write to the store. The replicas of an added shard forgot the same.

**Fix.** Such a replica at once leaves the mark on its disk that it would leave on hearing of an upload.

**Limits.** A folder of 0.2.0 has no mark until the first upload after the upgrade.

**Test.** `nor_does_anything_from_an_emptied_node_that_has_restarted` in `crates/waybill/tests/disks/archive.rs`.
