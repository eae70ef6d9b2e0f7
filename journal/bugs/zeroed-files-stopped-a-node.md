# Files of zeros kept a node from starting

**Fixed.** An independent check of damaged disks found it, on real processes.

**How it showed.** With a `news` file of zeros, the node took its folder for another cluster's, and advised emptying it. A `scripts` file that was padded with zeros named a stopped call.

**Cause.** Zeros are an empty frame with a right checksum, and a list of calls.

**Fix.** A `news` file of zeros, or one that cannot be read, counts as none. Calls of zeros are skipped.

**Test.** `a_node_starts_although_its_small_files_have_zeros` in `crates/waybill/tests/seats/lockouts.rs`.
