# Under `ulimit -d`, the first script ended every replica of its shard

**Fixed.** A [test of memory during a heal](../healing.md) met it, with a limit of 1.5 GB.

**Cause.** Each interpreter made its whole region of 4 GiB writable. Linux counts writable pages against that limit, whether or not they are touched.

**Fix.** The region becomes writable 4 MiB at a time, as a script needs it, and all but the first 4 MiB is given up after the call. No address and no price changes.

**Cost.** A script that takes over 4 MiB makes one more system call for each 4 MiB.

**Limits.** A node still ends if a script really needs more than the limit leaves, since an error would set that replica apart. `ulimit -v` counts the reserved region too, and the manual says to leave it unset.

**Test.** `scripts_run_under_a_limit_on_the_data_segment` in `crates/waybill/tests/scripts.rs`.
