# One publisher's messages came out of order

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** A shard was paused for 5 s. Its last messages reached a subscriber after later ones of the same publisher and channel.

**Cause.** Publishers and subscribers go on without a shard that is down, and its last messages were delivered late. The simulator's judge allowed that.

**Fix.** A connection keeps the place of its last message. One that belongs before it closes the connection. The judge now allows no message out of order, and allows that disconnection only if such a message exists.

**Cost.** That subscriber misses the late messages, and knows it. Notifications are exempt, or a shard's return could cost the `expired` events of its whole outage.

**Test.** `the_messages_of_a_shard_out_of_reach_come_late_and_only_to_those_that_had_subscribed` in `crates/sim/tests/cluster/feeds.rs`.
