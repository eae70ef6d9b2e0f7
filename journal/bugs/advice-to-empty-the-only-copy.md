# `status` advised emptying the only copy of the last writes

**Fixed.** Found by an independent test of recovery.

**How it showed.** Under `commit = "nearest"`, an empty node that waited for its partner was told to trust its disk, or to give the partner an empty one. The first is refused, and the second destroys the only copy.

**Cause.** The advice was written for a node that still has its disk.

**Fix.** Neither `status` nor the log advises emptying a disk for that wait. `trust-disk` is offered only to a replica that reports a disk which could be trusted.

**Cost.** None.

**Test.** `a_start_that_waits_for_its_partner_is_never_told_to_give_up_the_only_copy` in `crates/monitor/tests/findings.rs`.
