# A put-back that had failed once failed for ever

**Fixed.** Found by an independent check of job queues.

**How it showed.** After one `WRONGTYPE`, `history --put-back` gave that error even when the key had been deleted.

**Cause.** Its `WB.ONCE` id is fixed, the error was remembered under that, and each try renewed it.

**Fix.** From level 3 the reply to a failed put-back is not remembered.

**Cost.** None.

**Test.** `a_put_back_that_has_failed_can_be_tried_again` in `crates/machine/src/state/tests/recalling.rs`.
