# A hand-over and a notice used up a request's time

**Fixed.** Found by a default seed, once those sent `MSET` and `RENAME` across shards. With no fault, a transaction got `TRYAGAIN`.

**Cause.** It waited 380 ms for a hand-over, as long for its notice, and then for its holds. A hand-over earned time only if it came after a first attempt.

**Fix.** One that holds up the first attempt counts too.

**Test.** `late_takes::a_request_across_shards_has_time_for_a_hand_over_and_then_a_notice`.
