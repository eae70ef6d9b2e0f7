# Under `ulimit -d`, the first script ended every replica of its shard

**Fixed.** A [test of memory during a heal](../healing.md) met it, with a limit of 1.5 GB.

**Cause.** Each interpreter made its whole region of 4 GiB writable. Linux counts writable pages against that limit, whether or not they are touched.

**Fix.** The region becomes writable 4 MiB at a time, as a script needs it, and all but the first 4 MiB is given up after the call. No address and no price changes.

**Cost.** A script that takes over 4 MiB makes one more system call for each 4 MiB.

**Limits.** A node still ends if a script really needs more than the limit leaves, since an error would set that replica apart.

**The same under `ulimit -v`.** That limit counts reserved address space too, and each interpreter reserved 8 GiB to find a region on a multiple of 4. It now maps only the pages that it uses, at an address that it
chooses far from the system's own. To reserve just the region would still have cost 4 GiB for each thread. Two tests used this bug to end a node, and now give it a script that really does not fit.

**Test.** `scripts_run_under_limits_on_the_data_segment_and_the_address_space` in `crates/waybill/tests/scripts.rs`.
