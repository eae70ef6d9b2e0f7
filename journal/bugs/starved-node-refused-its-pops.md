# A starved node refused its region's pops

**Fixed, as long as the node can still carry its clients.** Found on 240 VMs whose hosts took their cores, where such a node refused over 90% of its pops.

**How it showed.** One node was stopped for 50 to 500 ms at a time, nine tenths of the time. Its lane closed, and it wrote through another region, but it refused pops with `TRYAGAIN`.

**Causes.**

1. After a stall of 400 ms, a gateway wrote nothing until its replica had told the time again, since the stall might have been a jump of its clock. On a detour that answer came during the next stall, which put it in doubt again.
2. Its commits were timed with its own stalls in them. So the write window closed on a shard that had room, and pops were held back as too late to commit.

**Fix.** A status that has been heard since the stall stays good, and a witness in the region can clear the others. A commit's time leaves out three times the node's longest late turn since the batch left, up to 600 ms.

| Failures, in three runs | Before | With the second fix | With both |
|---|---|---|---|
| Simulated, of 20,000 pops at that node | 5,702; 19; 4,897 | | 0; 0; 0 |
| Real processes, 25,000 pops a second from cluster clients | 1,102; 264; 0 | 0; 0; 0 | |
| Real processes, the whole job | 125; 267; 114 | 1; 20; 16 | |

**A wrong guess.** We took the window for the whole cause. In the simulator that fix alone left 8,375 of 8,963 failures.

**Cost.** That node's pops take up to 1.7 s where they were refused, and a late one is listed in the ledger. A gateway whose own turns are long gives a full shard up to 600 ms more of queue.

**What is left.** A command that has waited a second before it can be sent is still refused. With a fifth of a core under 25,000 pops a second, two of nine runs had thousands of failures, with either build, and the other regions' p99 reached 730 ms.
Four more runs did not show that again, and we did not trace it. One run of the whole job with the second fix had 1,101 failures.

**Tests.** `starved::a_node_that_runs_for_a_tenth_of_the_time_refuses_no_pop` in the simulator, and two in `gateway/src/shards/window.rs`.

**Where it stops.** Later runs gave one of four nodes less and less of a core, under 25,000 pops a second on the plain address. With a fifth, its pops had a p99 of about 1 s, and none failed in four runs. With a seventh they took 1.3 to 2 s, and three runs of ten had failures.
With a tenth, half failed. No pop failed in another region. So a node fails when it cannot carry its own clients, and a run near that edge goes either way.
