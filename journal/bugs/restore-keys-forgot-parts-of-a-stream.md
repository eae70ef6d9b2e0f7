# `restore-keys` forgot parts of a stream

**Fixed.** The test that a copy equals its source found it.

**How it showed.** After `restore-keys`, a repeated `XADD IDMP` added its entry a second time. The pending ids of deleted entries were gone, so `XAUTOCLAIM` never reported them, and every consumer looked as if it had just read.

**Cause.** The stream was rebuilt by ordinary commands, and none of those sets these things.

**Fix.** The staging key begins as a `RESTORE` of the stream without its entries, which are then added in pieces as before. Due dates are now exact too.
If that dump is over 1 MiB or too costly, the groups are still built by commands, and lose those three things.
The test then found that `RESTORE` lined up the jobs of one millisecond by their consumers, so `WB.TAKE` gave them in another order. From level 3 it keeps the order of the dump.

**Test.** `a_copy_equals_its_source_after_restore_keys_a_restore_and_a_move` in `crates/waybill/tests/migrating/equality.rs`.
