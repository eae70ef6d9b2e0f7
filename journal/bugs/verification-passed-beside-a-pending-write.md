# `--verify-only` passed while an earlier import's write could land

**Fixed.** A review of the import found it.

**How it showed.** It exited with 0 though a staging key was left, which a paused node could still rename over a real key.

**Cause.** Other imports revoke such writes by deleting the staging keys. This one may write nothing, and ignored them.

**Fix.** It names each as a difference, and exits with 1.

**Test.** `a_verification_fails_while_a_write_of_an_earlier_import_may_land` in `crates/waybill/tests/migrating/copies.rs`.
