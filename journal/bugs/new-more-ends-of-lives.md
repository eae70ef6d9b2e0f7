# Two fast nodes, or a short freeze, end a life early, and a pipelined read finds one that is over

**Fixed in part.** An independent check found these by holding the documents' caveats against the promises. They belong with [bug 17](17-lives-ended-early.md). The first and the third are fixed, and no time was left for the second.

**How it showed.**

1. With three shards in four regions, both clocks of two replicas of one shard gained a minute in 12 s. A life of an hour was then 57 s short. They are half of that shard, but a minority of the nodes.
2. One node of four froze for 220 ms while the others were down, a life of 300 s began, and the cluster restarted. Over links of a few milliseconds the key was gone 182 ms early. Over the default links, a commit hides that.
3. With no fault, the pipeline `SET {a}x 1`, `GET {b}key`, `SET {b}x 1` found a key 30 ms after its time, in five tries of six. At `3a93944a` it never did.

**Cause.**

1. The reach of half of the lanes counts, and only a shard's only replica was checked by its region.
2. A leap of order time under 0.25 s is never written off. Replicas count 0.1% fast, and so make it up within 250 s. The simulator's judge of lives allows that share.
3. The read is ordered with the writes around it, and in a pipeline across shards only a write that adds data was held back for a due key. That is [fixed](17-lives-ended-early.md).

**Fix.** For the first, no replica counts the time in which its clock is over 0.5 s ahead of its region's. Its grant says how much it has left out, so that a fall of order time still shows.

**Cost.** Lives are longer by the stall that the fast nodes cause. In a region of two nodes, a frozen neighbour can keep one lane from counting an outage.

**Test.** `two_fast_nodes_of_twelve_end_no_life_early` shows that fix. `known_bug_17_a_short_freeze_of_one_node_ends_no_life_early_over_short_links`, in `crates/sim/tests/cluster/lives.rs`, is expected to fail.
The third has `a_read_in_a_pipeline_across_shards_finds_no_key_whose_time_is_up` there, and the audit's `lives` profile.
