# 19. A late reply was in no ledger after a freeze

**Fixed in part.** One case is open, below. What no machine can see is [bug 21](21-one-machines-clock.md).

**How it showed.** A pop was answered after over 4 s, and its job was in neither the list nor the ledger. That happened if all nodes were suspended, if all wall clocks stepped as one node thawed, or if one region was frozen with both its clocks while the others restarted.

**Cause.** The gateway dropped any leap of its wall clock that matched a step of the calendar, and let such a leap hide what order time gained. In the third case the restarted nodes took the time from the frozen ones, so only their wall clocks showed the gap, and nobody looked at those.

**Fix.** Every gap counts towards a reply's age, whichever clock shows it, and even if another has shown it too. A replica's status now says how far most wall clocks are ahead of order time, and a rise of that counts as well. Waiting for the calendar's step was tried first, and came 14 ms after the confirmation had left: a step needs the peers to vote, while their wall clocks are heard a second earlier.

Confirmations are now taken back more often, and that showed an older bug, by which a scheduler's job could be lost. A settlement that doubted one reply in a message of outcomes did not list the other replies there whose follow-ups went on, so the shard took those for confirmed. It now lists them.

**Cost.** A step of the wall clocks ahead lists the pops that are under way as `in-doubt`. A suspension of a second can do so too, since it counts twice. The simulator's judge allows such entries within 2 s of a step.

**Test.** `sim/tests/cluster/suspensions.rs`, from `a_step_of_the_wall_clocks_counts_as_a_suspension` on, and `taking_one_confirmation_back_keeps_the_receipts_beside_it_open` in `gateway/shards/deliveries.rs`.

## What an independent check found

A monotonic clock that had jumped ahead hid as much of a later freeze of both clocks. That happened in three ways, and all are fixed.

- For a second after a *skip*, which is a pause or a jump of over 0.4 s, the gateway ignored what order time gained. It now takes every skip for a jump. What order time then gains counts for each request that came after the skip began.
- Shorter jumps added up, and were forgotten at only 0.4 ms a second. The gateway now expects order time to be no further on than its node's own bounds say.
- A node that was frozen before any replica had told it the time had nothing to compare with. If its wall clock is then over 0.6 s from most others, the replies under way are in doubt.

The cost is needless entries for the pops that reach a node after a pause of 2 s or more but before a replica has told it the time, or after a start with a wrong wall clock.
It first counted for a quarter of a second longer, which failed `a_pop_that_waited_unread_through_a_pause_is_in_doubt` on real processes. It still does once replicas have shown that the skip was a jump, since a later gain is then a freeze. The tests are `a_reply_is_in_doubt_though_its_node_was_frozen_just_after_a_skip` and the three after it.

## What is open

A freeze of both clocks for under 0.6 s is not counted, since a replica's time gains as much when its head start grows. So a reply of up to 2.6 s can be in no ledger after one such freeze. The test is `known_bug_19_a_reply_is_in_doubt_though_a_short_freeze_made_it_just_too_late`. One fix is to confirm a reply only once a witness has told the time since, and to take its age from the two machines' bounds. It has not been tried.
