# A refused pipeline of jobs froze its node

**Found by** an independent test of the limits.

**How it showed.** One client pipelined 10,000 jobs, each an `HSET` and an `RPUSH`, to a node that was cut off. The node then answered nobody for 25 s. With one tag for all the keys it took 0.1 s.
Producers that died amid such a pipeline did the same with no fault. At ten times its peak load, this was half of a cluster's CPU.

**Cause.** A push must fail behind a failed save in any slot. `Fences` found that out by asking about each slot in which a save had failed, up to three times for each push. The question whether one of them had lacked room always went through them all.

**Fix.** The fences in those slots are also kept by kind and cause. Fences end in the order of their causes, so a push looks back from its own place, and stops at the first that qualifies or has ended.
The old rule ran beside the new one through the gateway's tests, and they never differed.

**Test.** `refusing_a_job_costs_the_same_however_many_have_failed` counts the fences that a refusal looks at.

**Cost.** One more entry in a tree for each failed save.
