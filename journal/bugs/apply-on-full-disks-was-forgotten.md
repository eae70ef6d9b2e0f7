# `apply` exited with 0 though no node had saved the file

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Something else had filled all disks. `apply` removed an admin, and exited with 0. After a restart of all nodes that admin logged in again, and `status` said `HEALTHY`.

**Cause.** A node rightly uses and passes on a file that it cannot save, but only its log said so.

**Fix.** Its answer to `apply` and its report say so. `apply` exits with 1 and names the nodes, also when it is run again, and `status` finds `file-unsaved` until they have saved it.

**Cost.** None. An `apply` that ends its own login gets no answers, so there only `status` tells.

**Test.** `an_apply_that_a_disk_refuses_fails_until_the_node_has_saved_it` in `crates/waybill/tests/seats/applying.rs`.
