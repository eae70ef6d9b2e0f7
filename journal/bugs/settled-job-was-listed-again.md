# A settled job was listed again

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** A hung worker's job was put back and ran. The shard then settled 70,000 other entries, the worker died, and the job was in doubt again.

**Cause.** A shard kept only its latest 65,536 [marks](../one-entry-for-a-removal.md), but a gateway keeps its copy of an unread job for any time.

**Fix.** From level 3 an entry's mark belongs to the node of its pop. Every 10 s a gateway adds to a settlement the times of the old pops that it may still report, and only its other marks can then be forgotten.
So a hung worker pins the marks of one commit, and a node that is away pins only those of the entries that it left. Put-backs from the history and repeated `WB.ONCE` pops each have 65,536 marks of their own, which no settlement pushes out.

| Other option | Why not |
|---|---|
| A higher bound | It only moves the fault. |
| Each gateway tells the time of its oldest copy | One idle connection of a pool would pin every later mark. |
| The shard keeps all nodes' words, and marks know no node | A node that is cut off would pin all, or lose its say just when it has most to recall. |

**Cost.** About 30 bytes for each shard in 10 s from a node that pops, and 11 for each commit of which it has an old copy. A mark takes about twice the memory.

A put-back names no node, and repeats can come faster than marks are released. Those got [a fix of their own](put-back-job-was-listed-again.md).

**Test.** `a_settled_job_is_not_listed_again_after_many_later_settlements`, and `a_gateway_names_the_old_pops_that_it_may_still_recall`.
