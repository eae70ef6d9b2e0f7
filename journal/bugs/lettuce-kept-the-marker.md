# Lettuce kept a marker among its masters for good

**Fixed.** Found by an independent check of stock clients.

**How it showed.** After one node had been stopped for 8 s, Lettuce's cluster client got some events twice, and `DBSIZE` and `FLUSHALL` were refused however often it refreshed its slots.

**Cause.** Lettuce asks every node that it knows, and believes the list that has the most of them. A marker must list itself, so its own list always won, and there it was a master with no slots.

**Fix.** A marker that has no slot shows itself to Lettuce with no role. Lettuce stays connected, so a subscription from the outage keeps getting the events of the home that it lacks.

**Not chosen.** If the marker left the list, Lettuce would end that subscription and [go deaf](cluster-subscribers-lost-a-restarted-master.md).

**Test.** `a_marker_is_a_master_to_lettuce_only_while_it_has_a_slot`.
