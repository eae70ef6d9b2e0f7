# The archive went to the mount point of a share

**Fixed.** Found by an independent check of backups.

**How it showed.** While a share was not mounted, nodes archived to their own disks and `status` found nothing.

**Cause.** A writer created any folder that was missing.

**Fix.** A replica notes on disk that the archive has begun. It then never creates the cluster's folder, and looks for it before each object.

**Cost.** An operator who deletes that folder must create it again. A share that is away for the very first upload still goes unnoticed.

**Test.** `nothing_goes_to_the_mount_point_of_a_share_that_is_away_even_after_a_restart_or_a_restore` in `crates/waybill/tests/disks/archive.rs`.
