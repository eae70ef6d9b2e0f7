# Lettuce lost a master's notifications when restarts followed each other closely

**Fixed, but for a limit.** Found by an independent check of stock clients. The fix for [a restarted master](cluster-subscribers-lost-a-restarted-master.md) had left this gap.

**How it showed.** A region's three nodes were killed, and one started 8 s before the others. Lettuce then heard 8 of 24 events, for good. After two nodes had been stopped in turn, 2 s apart, it heard 12.

**Cause.** A node listed a failed home only for hosts from which Lettuce subscribed at that moment. Lettuce refreshed its list before its subscriber had reconnected, and so dropped the home.
The same gap opened whenever a node disconnected its subscribers.

**Fix.** A host counts for 40 s after its last subscription, and every host counts for 40 s after a restart. That is Lettuce's longest pause between attempts to reconnect, plus one attempt.
The time is counted in the node's reviews, so a freeze uses up none of it, and it comes to about 48 s on an idle node.

**Not chosen.** Listing failed nodes for every Lettuce at all times needs no timer, but its `scriptLoad` would fail throughout each outage.

**Cost.** It does fail while one node is down and another has restarted within that time, as in a rolling restart.

**Limit.** The gap remains for a Lettuce with a longer `reconnectDelay`, and at a node that comes back with an empty disk, since that takes the start for its first.

**Test.** `lettuce_is_told_of_a_home_that_is_away_while_it_may_be_about_to_subscribe_again`.
