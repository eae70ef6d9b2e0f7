# 19. A late reply was in no ledger after a freeze

**Fixed**, but for one case that is argued below to have no fix. Its job is in the history. What no machine can see is [bug 21](21-one-machines-clock.md).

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

## Short freezes, and freezes behind a jump

**A freeze of both clocks for under 0.6 s was not counted**, since a replica's time gains as much when its head start grows. The bounds on the cluster's clock have no head start, so a reply's age is now counted by those too (`gateway/freezes.rs`).
The first attempt used only `earliest`, and missed the freeze: the frozen node's vote covers both times for 3.5 s, and so do its neighbour's bounds. So a reply is judged by a witness's `latest`, told after the reply arrived (`gateway/confirmations.rs`).
With `reads = "local"`, or fewer than three nodes, it is the node's own. The test is `a_reply_is_in_doubt_though_a_short_freeze_made_it_just_too_late`.

**Seed 15000074** was a shard's only replica, which was frozen, and confirmed a reply while it was cut off. That is within [bug 21's argument](21-one-machines-clock.md#what-has-no-fix), but such a node need not confirm alone, and now waits for a witness.
The test is `a_reply_is_late_though_its_frozen_node_confirms_it_alone`.

**A freeze within a second of a jump passed for a pause**, which does not count for the requests that arrive after it. A skip is now a pause only if order time gains just its length, and no witness has shown a jump first.
The test is `a_jump_does_not_make_the_freeze_behind_it_pass_for_a_pause`.

**Seed 15000257** had a needless entry. A step of the wall clocks took back a confirmation that the shard had applied 2 s before, since a follow-up still kept its receipt. An applied confirmation is now final.
The test is `a_step_of_the_wall_clocks_long_after_the_reply_puts_no_follow_up_in_doubt`, in `follow_ups.rs`.

These cost a question to a witness for each round trip in which replies are confirmed. A pause counts for up to 0.6 s against the pops that follow it at once, and wide bounds add their width, so a reply of under 2 s can be listed.
A node that stops while it hears no witness waits for a second, and lists its last pops.

An independent check gave a sound node's witness each fault of a clock, a pause and a crash, and found no needless entry (`no_prompt_reply_is_in_doubt_for_a_fault_of_a_witness`).
Seed 19 of `--moves` had the same cause as seed 15000257.

## What has no fix

A jump of both clocks and a freeze of the same length, to within 0.6 s, with no turn between them, leave every machine with the clocks and messages of a pause. A request that waited that out in the network then looks like one that was sent after the pause.
To list it, we would have to list the pops that follow every pause, and `a_pop_that_waited_unread_through_a_pause_is_in_doubt` forbids that. No node sees any other delay in the network either.
The test is `limit_a_late_reply_is_in_no_ledger_if_a_freeze_has_undone_a_jump_at_once`.
