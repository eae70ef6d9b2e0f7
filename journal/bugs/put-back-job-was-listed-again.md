# A job that was put back, or popped again, was listed after 65,536 later ones

**Fixed, but for two corners.** Left open by [the fix for requeues](settled-job-was-listed-again.md).

**How it showed.** Two workers hung with their replies unread. One job was put back from the history, and the other's `WB.ONCE` pop was repeated. After 72,000 more of each the workers died, and both jobs were in doubt.

**Cause.** These marks know no node, so only a count bounded them.

**Fix.** From level 3 a shard notes the seconds in which each node has popped, and the node's word narrows those to the times of the copies that it still has. A mark that is pushed out goes to a node whose times cover it.

| Other option | Why not |
|---|---|
| The put-back names the node | Its id must stay as release 0.2 writes it, and a node that pops no more would keep its marks for good. |
| A word pins the marks that it names | An idle or cut-off node sends none, and the put-back may come after the last. |
| One span from a node's last word to its last pop | A node that pops once an hour would pin an hour of everybody's marks. |

**Cost.** One look-up for each batch that pops, and about 20 spans of 35 bytes for each node that pops, or 4,096 at most. No mark is kept this way once the shard has 524,288.

**Level 4.** Three gaps were left. A repeated pop's put-back has the first answer's time, and the copy has the repeat's, so a repeat now leaves a span that ties the two. Spans stayed behind in a move, and now go with *take*.
The cap of 524,288 is gone, since the nodes' words already bound these marks. Each gap's test had failed before.

Two more were closed later. A node's pops were not noted once it had 4,096 spans, and now its latest span is widened to cover them. A restore kept the marks but not the spans, and now keeps both.

**Tests.** `a_job_that_was_put_back_or_popped_again_is_not_listed_after_many_later_ones`, and the one after it.
