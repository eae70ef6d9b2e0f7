# ioredis's subscriber stayed deaf after a cut

**Fixed.** Found by an independent check of stock clients.

**How it showed.** After a cut of 25 s, ioredis was connected and ready, and got no message again.

**Cause.** Its `SUBSCRIBE` after the reconnection got `TRYAGAIN`. ioredis remembers only confirmed subscriptions, and sends again only unanswered commands.

**Fix.** No `SUBSCRIBE` gets an error for a gap. A connection with nothing in effect has missed nothing, so it waits while the feed starts over, if it has a hold or has named its library. Any other is closed with no reply, once it has itself waited 10 s.

**Cost.** The cause of a gap is no longer in a reply, unless it is an old cluster file. `waybill status` has it.

**Test.** `a_subscribe_in_a_long_cut_gets_no_error_and_a_librarys_waits_for_the_heal` in `crates/sim/tests/cluster/listeners.rs`.
