# 22. `UNSUBSCRIBE` skipped messages after a suspension

**Fixed.**

**How it showed.** A subscriber's node was suspended for 3 s. Five messages were published and answered, and then the subscriber sent `UNSUBSCRIBE`. That was confirmed with none of the five, and with no disconnection.

**Cause.** A change of subscription was placed at one replica's `latest`, which is too early on a node that has just woken.

**Fix.** It is placed at or above a second machine's `latest` too. A message is released only once two machines have seen its commit wait end.

That left the case of a node and its witness frozen together. So the end of a subscription now also follows a commit in every shard, which needs no clock. The write is the census report that it caused anyway, and a subscription that the census has no room for causes one too. The first trial waited for any one shard. That was dropped by argument: one shard may have sealed the frozen region's lane and gone on, while another still commits at that region's old time.

**Cost.** An `UNSUBSCRIBE` waits for as long as some shard commits nothing. Otherwise it is as for a read. Where a region has one node, a message comes up to 50 ms later.

**Test.** `nor_does_it_end_a_subscription_in_its_past` and `a_jump_that_is_too_short_to_notice_shows_nothing_early`, in `sim/tests/cluster/freezes.rs`. The frozen region is in `a_region_that_was_frozen_with_both_its_clocks_skips_no_message` and `nor_does_it_for_a_subscription_that_the_census_has_no_room_for`.
