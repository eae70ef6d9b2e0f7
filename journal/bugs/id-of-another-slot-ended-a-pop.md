# An id that was used in another slot ended a blocked pop

**Fixed.** Found by an independent check of job queues.

**How it showed.** `WB.ONCE r INCR b` gave a waiting `WB.ONCE r BLPOP a` an `UNKNOWN`.

**Cause.** Records of ids belong to slots, but the index of waiters had only the id.

**Fix.** The index has the slot, and level 3 goes by it.

**Cost.** None.

**Test.** `a_blocked_pop_is_taken_over_only_by_its_id_in_its_own_slot` in `crates/machine/src/state/tests.rs`.
