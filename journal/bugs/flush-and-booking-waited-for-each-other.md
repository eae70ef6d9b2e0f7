# A flush and a booking waited for each other

**Fixed.** It was never released. Found by the simulator, in seeds such as 7400005 and 7420047 of `--only --whole-jobs`.

**How it showed.** With no fault, a `FLUSHALL` and a booking both got `TRYAGAIN` after 10 s. Other transactions across shards stood still meanwhile.

**Cause.** The booking was older, so the flush waited for it in the shard of its hash. In the queue's shard the flush had its turn, and turned the booking away.
An older request then leaves a place in its keys' lines, for which the flush gives that turn up. But [a booking takes no place at its stream](one-waiting-booking-sent-all-by-holds.md), and it had no other key there.

**Fix.** A booking that a flush turns away does take that place.

**Cost.** Other bookings of that stream go by holds while the place stands, which happens only around a flush.

**Test.** `a_flush_gives_up_its_turn_for_an_older_booking_that_it_has_turned_away` in `crates/machine`.
