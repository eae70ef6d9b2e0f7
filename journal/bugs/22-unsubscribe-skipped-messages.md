# 22. `UNSUBSCRIBE` skipped messages after a suspension

**Fixed in part.** It still does if a node and its witness were frozen together with both their clocks, for [the reason of bug 21](21-one-machines-clock.md#what-has-no-fix). `reads = "quorum"` is safe from a whole region's freeze.

**How it showed.** A subscriber's node was suspended for 3 s. Five messages were published and answered, and then the subscriber sent `UNSUBSCRIBE`. That was confirmed with none of the five, and with no disconnection.

**Cause.** A change of subscription was placed at one replica's `latest`, which is too early on a node that has just woken.

**Fix.** It is placed at or above a second machine's `latest` too. A message is released only once two machines have seen its commit wait end.

**Cost.** As for a read. Where a region has one node, a message comes up to 50 ms later.

**Test.** `nor_does_it_end_a_subscription_in_its_past` and `a_jump_that_is_too_short_to_notice_shows_nothing_early`, in `sim/tests/cluster/freezes.rs`. The open case is `known_bug_22_a_region_that_was_frozen_with_both_its_clocks_skips_no_message`.
