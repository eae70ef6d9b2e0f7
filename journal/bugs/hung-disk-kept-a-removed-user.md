# A node whose disk hung kept a removed user

**Fixed.** Found by an independent check of the fleet.

**How it showed.** 30 s after `apply`, the removed user still logged in and wrote through that node.

**Cause.** News was saved under the lock of all news, and a file is taken up only after its revision is on disk. A disk that failed had the same effect.

**Fix.** A save runs on a thread of its own, and counts as failed after 5 s. Users and bans go from the news straight to the gateway, whatever becomes of the rest of the file.

**Cost.** A save that takes over 5 s is reported as a failure until it ends.

**Test.** `a_node_whose_disk_hangs_drops_a_removed_user` in `crates/waybill/tests/seats/access.rs`.
