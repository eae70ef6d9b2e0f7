# The job at full size

**The target is missed.** Beside 2 million operations a second and 300 GB, the job's p99 on 240 small VMs is 3.3 to 3.5 s, where 600 ms is the aim, and some requests fail.
Alone it takes 740 to 970 ms there, and 500 with little data. The queue's four machines are full, and the others are not. No job was lost or doubled, and no answer was wrong, in any run.

## The questions

[The first run on 240 machines](where-the-time-goes.md) timed the job alone, and the reads beside a bare queue. One machine cannot answer these, since it has no hosts that withhold cores, no tunnel, and a tenth of the fleet's CPU.

1. A commit took 70 to 80 ms over its limit there, with idle cores. How much of that is the network's own, and how much is ours? 64 machines answer that, with the fleet's load on each and the whole job.
2. After the changes, how long does the job take beside 2 million operations a second and 300 GB, and does anything fail when a replica of the queue starves or dies, or a region is cut off? That takes 240.

## Method

The VMs had three cores and 12 GB, and packets of 1,500 bytes. The 240 were held for 37 minutes, and 64 twice for about nine. In each run the hosts took over a core from 9 to 33 of the 240.
The steps were those of `waybill measure fleet`, with one `run --whole-job` on the plain address and one of the mixed load at the same time. Runs lasted 8 s after 3 of warm-up, and the queue was in shard 7.
Each machine read `/proc/stat` and every thread's `stat` and `schedstat` before and after. It also sent a `PING` every 100 ms to an idle Valkey on a neighbour and on its peers, which shows the network's own time.
*Before* is `c9ae3623`, and *after* is `5d82a897`. Times are in ms. A job's time joins two machines' wall clocks.

## The table

The build is *after*, with 40 million keys and 5.2 GB on each machine, 5,000 jobs a second, and 2 million operations a second from cluster clients. This is the better of two runs, over all regions.
The limit is one round trip to the worst region's majority for each commit, and 2 for each trip inside a region. The network's column counts the same trips by the median `PING` under that load, which took 9 inside a region and 158 between eu and ap.

| Phase | Limit | The network's | Typical | Slowest 1% | The other run | Machines' medians: half; 90%; last | The job alone, the middle run of three |
|---|---|---|---|---|---|---|---|
| Enqueued, which is part of the next row | 154 | 176 | 741 | 1,935 | 771; 1,987 | 745; 1,021; 1,178 | 196; 371 |
| Picked up | 154 | 176 | 1,350 | 2,298 | 1,726; 2,712 | 1,372; 1,464; 1,520 | 205; 362 |
| Hash read | 4 | 18 | 31 | 263 | 31; 239 | 30; 43; 78 | 5; 51 |
| Booked | 154 | 176 | 471 | 1,118 | 509; 1,151 | 511; 664; 715 | 194; 368 |
| **The whole job** | **312** | **370** | **1,845** | **3,031** | 2,236; 3,363 | 1,915; 2,126; 2,236 | 404; 695 |

It booked 4,354 and 4,134 jobs a second, so a backlog grew. About 0.4% of takes failed, and 2,200 saves and pushes of 80,000.

| Cores, of three | The server | The tunnel | The VM's own services | The generator | Idle | Waiting for the disk | Taken by the host | Server's threads that wait for a core |
|---|---|---|---|---|---|---|---|---|
| The median machine | 0.46 | 0.56 | 0.81 | 0.20 | 0.74 | 0.02 | 0.28 | 0.51 |
| The queue's four | 0.71 to 0.74 | 0.56 to 0.63 | 0.75 to 0.81 | 0.19 to 0.23 | 0.17 to 0.36 | under 0.01 | 0.48 to 0.56 | 1.4 to 1.7 |
| The median, with Valkey | 0.16 | 0.56 | 0.85 | 0.21 | 1.06 | 0 | 0.27 | |
| The median, with the job alone | 0.41 | 0.25 | 0.33 | 0.01 | 1.86 | 0.04 | 0.13 | 0.07 |

Medians do not add up. The tunnel and the services grow with the packets, of which a machine sent 23,000 a second, and 21,000 with Valkey. A sync took 1.4 ms.

**The job waits for the queue's replica thread, and that waits for a core.** It ran 0.39 to 0.41 of the time and stood in the run queue for 0.48 to 0.53, so it hardly slept. Writes to all shards together took 228, and bookings 471.
A worker needs two commits and a read, so at that pace 5,000 workers are too few. None waits any more, each push then takes two commits, and its job queues.

**The last were eu's machines**, 23 of the slowest 24. Their replica of the queue got the least CPU, and their majority is far. For reads the last tenth had lost 1.2 cores to their hosts, and the rest 0.3.

| Loading 300 GB | Limit | Half of the loaders | 90% | The last |
|---|---|---|---|---|
| Seconds | 125, at the 30 MB/s that a tunnel carries | 213 | 273 | 275 |

No loader gave up, where 159 had before.

## From no load to the whole

| Beside 300 GB, and these operations a second | Runs | The job's p50 and p99 in the worst region | Failed takes | Read p50 | Failed reads |
|---|---|---|---|---|---|
| None | 3 | 446 to 536; 738 to 972 | None | | |
| 0.5 million, direct | 1 | 957; 1,343 | None | 14 | None |
| 1 million, direct | 1 | 1,315; 2,142 | 7 | 21 | None |
| 2 million, direct | 2 | 2,126 to 2,372; 3,326 to 3,494 | 129 to 141 | 44 | 0.6 to 0.8% |
| 1 million, plain | 1 | 2,875; 4,923 | 929 | 125 | 110 |
| 2 million, Valkey with the same keys and no job | 1 | | | 7.7 | None |

Offered 13,900 jobs a second alone, the fleet booked 8,760, in a run in which one of the queue's machines had lost 2.3 cores. A second run of Valkey was cut off by our own time limit.

## Before and after

These had 1.2 million small keys, since 300 GB had not loaded before. Each cell is one run on the same 240 machines, four minutes apart. Valkey's reads took 6.8 between them.

| | The job's p50 and p99 in the worst region | Failed takes; saves and pushes | Read p50 and p99 | Failed reads |
|---|---|---|---|---|
| The job alone | 450; 581, and then **365; 501** | None | | |
| 2 million, direct | 1,599; 2,818, and then **1,284; 2,163** | 172; 2,887, and then **13; 240** | 40; 2,974, and then **32; 373** | 183,000, and then **none** |
| 1 million, plain | 2,187; 3,531, and then **1,438; 2,486** | 219; 1,345, and then **41; 375** | 113; 1,042, and then **59; 447** | 2,669, and then **none** |
| 2 million, plain, only after | 3,592; 5,292 | 1,476; 4,213 | 333; 3,105 | 0.4%. But half of the other writes failed |

The last row had failed 79% of its reads in the first run. The hosts took less in the later runs, so some of each gain may be theirs.
The changes were [cheaper jobs](cheaper-jobs.md), [slices and head starts](slices.md), [gathered reads](reads-at-sixty-shards.md), and [patience with slow commits](slow-commits.md). Those entries have each one's own gain.

On 64 machines the job alone had taken 393 over a network that added 2 ms to a trip, which answers the first question: the rest was ours. The arbiter's questions [lengthened the head starts](bugs/pledges-lengthened-head-starts.md), and a commit waited for several of a busy replica's turns.

## Faults

In a run of 105 s with 300 GB, the queue's replica in us-west was stopped for 150 ms in every 200, from 10 to 25 s. That in eu was killed at 35 and started at 48. ap was cut off for about ten from 74.
`waybill check` recorded 3,200 more clients from one machine meanwhile, which added to the load. *Elsewhere* is the three regions without the fault.

| | Beside 0.5 million: the job's p50 elsewhere; failed takes; the slowest booking | Beside 2 million |
|---|---|---|
| Before any fault | 1,072; 32; 2,073 | 1,519; 10; 2,159 |
| One replica starves | 1,364; 117; 2,142 | 3,469; 32; 2,138 |
| One is dead, or loads its keys | 1,106; 64; 2,318 | **20,400**; 4,769; 2,437 |
| A region is cut off | 792; none; 1,290 | 26,200; 445; 2,105 |

The starved replica's own region had 0 and 15 failed takes. At the lighter load ap failed for 12 s in all, and the others' median stayed under 1,130 in the seconds after the heal.
At the whole load the fleet booked 2,700 jobs a second while a replica was missing, and 122,000 of 506,000 were still listed at the end.
Both records passed, with 416,445 and 347,450 operations. They had no list of the faults, so the promises about a minority and about the time of an answer were not judged.

The killed replica's lane opened **77 and 80 s** after its start. It had to load 5 GB and catch up on a full machine. Which of those took the time was not measured.

## What stands in the way

1. **The queue's thread needs 0.6 of these cores for 5,000 jobs a second, and gets 0.4 beside the whole load.** Its profile is flat, and [the next saving](cheaper-jobs.md#what-stands-in-the-way) is 13%. The tunnel and the VM's services take twice what the server does.
   Raising the node's priority by ten did not help, on 64 machines. A queue with a shard to itself, or with more cores, was not tried.
2. **The queue's shard writes checkpoints of all its 5 GB.** One was under way in three of the five runs that we looked at. Four came in six minutes. Each takes half a minute or more, and 0.2 to 0.4 cores, on the machines that have none to spare. Why the job's writes make it rewrite everything so often was not traced.
3. **The network's own tail.** At the whole load a tenth of the `PING`s inside a region took over 19 ms on the median machine, and over 60 on every tenth machine. Valkey's own reads had a p99 of 200. A job has six such trips and two between regions.
4. **A read is two trips and the clocks' error**, which was 10 ms. Twice Valkey's time is the two trips alone.
5. **Lanes are still sealed with no fault**, 24 to 37 times in 8 s as the four replicas count them, and the hottest key's shard refuses reads while one of its replicas lags. We infer the latter from that shard's waits.
