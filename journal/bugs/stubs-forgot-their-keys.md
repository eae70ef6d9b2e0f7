# A stub forgot what its key was

**Found by** an independent comparison of one slot with several shards.

**How it showed.** `MSETEX KEEPTTL` invented a TTL, a renewed lock was evicted, `type_changed` was wrong, and a watch missed the end of a field.

**Cause.** A key that a request only replaces was lent as an empty string with one expiry.

**Fix.** At level 3 a stub has the kind, the key's own expiry, its fields' first and last ends and the lock's mark, and the release stores exactly what was decided. The number of a list is zero, so the kind must be encoded even then: at first a list's stub was empty, which stands for a string.

**Cost.** A few bytes for each stub that is no plain string.

**Test.** `a_key_that_is_replaced_shows_its_kind_and_its_own_expiry` and `a_field_that_ends_between_hold_and_decision_breaks_a_watch`.
