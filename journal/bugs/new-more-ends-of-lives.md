# Two fast nodes, or a short freeze, end a life early, and a pipelined read finds one that is over

**Fixed in part.** An independent check found these by holding the documents' caveats against the promises. They belong with [bug 17](17-lives-ended-early.md). The third is fixed, and the others in part.

**How it showed.**

1. With three shards in four regions, both clocks of two replicas of one shard gained a minute in 12 s. A life of an hour was then 57 s short. They are half of that shard, but a minority of the nodes.
2. One node of four froze for 220 ms while the others were down, a life of 300 s began, and the cluster restarted. Over links of a few milliseconds the key was gone 182 ms early. Over the default links, a commit hides that.
3. With no fault, the pipeline `SET {a}x 1`, `GET {b}key`, `SET {b}x 1` found a key 30 ms after its time, in five tries of six. At `3a93944a` it never did.

**Cause.**

1. The reach of half of the lanes counts, and only a shard's only replica was checked by its region.
2. A leap of order time under 0.25 s is never written off. Replicas count 0.1% fast, and so made it up within 250 s. The simulator's judge of lives allowed that share.
3. The read is ordered with the writes around it, and in a pipeline across shards only a write that adds data was held back for a due key. That is [fixed](17-lives-ended-early.md).

**Fix.** For the first, no replica counts the time in which its clock is over 0.5 s ahead of its region's. Its grant says how much it has left out, so that a fall of order time still shows.

For the second, the measured age stays behind by any leap that half of the lanes have seen together. Nothing is written off for it, so no date moves. A lane also counts no more than its wall clock shows, since a thousandth of
a long outage hid a longer leap. The judge now allows only for the rate of the cluster's clock itself, 0.03%. An attempt to write a short leap off when the calendar steps back failed, since a brief fall steps no calendar.

An independent check found that a giver forgot its doubt over such a leap once the lanes' reach had made it up, so a move ended lives up to 0.3 s early.
The leap itself now counts: `a_giver_stays_in_doubt_for_as_long_as_a_leap_is_unmeasured`.

A leap of under 0.1 s puts no giver in doubt, and a taker that had no lives then had forgotten it, so a life that moved ended early by most of it. Each shipment now names that leap, and the taker's measured age stays behind by it too.
No date moves: `nor_does_it_if_the_life_then_moves`.
An independent check found that a slightly longer leap was not named, though the age of the giver's grants could keep it out of doubt: `a_giver_that_is_in_no_doubt_over_a_leap_names_it`.

**Still open.** Two nodes that gain in short steps take their neighbours' clocks along, so no region finds them ahead. [Bug 17](17-lives-ended-early.md) has that case and its tests.
A leap that fewer than half of the lanes have seen is made up as before. One lane's word cannot be told from a freeze of its own clock, and believing it would delay every expiry after any such freeze.
An attempt to believe it mended this case, but then the short freezes of single nodes added up to a leap, on the way to a write-off that moves every date: `short_freezes_of_one_lane_after_another_are_no_leap` failed. It was undone.

**Cost.** Lives are longer by the stall that the fast nodes cause. In a region of two nodes, a frozen neighbour can keep one lane from counting an outage.
After a short leap, a command on a key whose time is just up waits that much longer for as long as the shard has lives, and no longer just for minutes. If the leap was over 0.1 s, a move then adds its hand-over to the lives that it takes.

**Test.** `two_fast_nodes_of_twelve_end_no_life_early` and `a_short_freeze_of_one_node_ends_no_life_early_over_short_links` are in `crates/sim/tests/cluster/lives.rs`.
`a_long_outage_hides_no_leap` is in `crates/machine/src/state/ageing.rs`, with `known_bug_17_no_short_leap_is_made_up_that_only_one_lane_has_seen`, which is expected to fail.
The third has `a_read_in_a_pipeline_across_shards_finds_no_key_whose_time_is_up`, and the audit's `lives` profile.
