# Reads at sixty shards

**Decision.** Reads wait in their gateway for twice as long as packets queue, and so share packets. They pass a slow neighbour or witness. A thread rests while it waits for its core, and starts no more threads for that.
The plain address now levels off in the simulator where it collapsed. **The targets are still missed on real machines**, [as below](#what-stands-in-the-way). Times are in ms.

## The problem

On [240 machines](where-the-time-goes.md#reads) the plain address failed 79% of its reads. A gateway has a read for each shard every 7 ms. [Spacing](slow-regions.md) by a quarter of a trip saves nothing there until trips take 30 ms, and by then heartbeats are late too.

## Packets

All rows are `waybill-sim fleet --shards 16 --gateways 16 --rate 2200 --hop 1500 --hop-jitter 1000 --warmup 1500 --duration 700`, which gives each link the fleet's rate. Unchecked, the busiest node sends 8,000 packets a second.

| Read p50; p99 | `--packets 4000` | `--packets 2800` |
|---|---|---|
| Before, three seeds | 73 to 75; 188 to 204 | 1,068 to 1,117, and rising; 2,050 at worst |
| **All changes, three seeds** | 36 to 39; 88 to 99 | 89 to 91; 166 to 183 |
| Without shared requests. The rest have one seed, and lack those too | 36; 90 | 97; 195 |
| Without the beat | 34; 78 | 185; 539 |
| Without the longer gap on a link with a queue | 50; 180 | 131; 239 |
| Waiting once as long as packets queue, and not twice | 43; 104 | 113; 212 |
| Without allowing witnesses the time that all take | | 98; 195 |

The beat helps when a gateway's own packets queue, and the gap when a hot key's replica's do. With no limit on packets, the p50 rose from 6.6 to 7.0.
Sharing saved 3 to 10% of the requests. Its case is the CPU and the bytes of the hottest replica, which were not measured. The last row shows no gain. It cut the questions of a collapsed run from 0.72 to 0.43 for each operation, together with the gap.

**At 2,000 packets the cluster still collapsed**, with every lane sealed, in a trial that waited once as long and had no sharing. The load begins at once, and the queue is long before its trips have been timed. At 2,800 that start also sealed two or three lanes.

## Slow neighbours

| Four shards, one run each. The read that 85% beat | Without | With |
|---|---|---|
| The bypass, with `--gateways 4 --late-node 200` | 210 | 67 |
| Comparing witnesses, with `--late-node 14` | 25 | 13 |

With `--starved 1 --core-wait 300` and 16 shards, the p99 was 403 and 489 without the bypass, and 192 and 483 with it. So that shows no gain. A starved node's own clients are over 1% of all, and nothing helps them.
The bypass goes by pings, since reads also wait for commits, and a detour does not cure that. It remembers no delay: a fading one would keep many shards on detours after each stall, and a connection waits for all of them.

## Threads

A gateway that waited for its core counted as busy, and started reading gateways. That wait now counts only from 15,000 reads a second, which keeps [the case that it was built for](reading-gateways.md#what-the-tests-found).
The gain was not measured by itself. `tuning.gateways = 1` had halved the fleet's read p50.

Counting a node's system calls showed that [it spun after each pop](bugs/gateway-spun-after-each-pop.md).

**We first rested for a quarter of every slow trip.** These are three runs in turn on a quiet 32-core machine, with 24 nodes that each took themselves for three cores, and `--inside-rtt 5 --inside-jitter 4`. The later build also had beats, and did not spin.

| | Cores for a node: before; after | p50: before; after | Worst p99: before; after |
|---|---|---|---|
| Plain reads, 4,000 operations a second for each node | 0.78 to 0.80; 0.40 to 0.43 | 15 to 16; 23 | 26; 35 |
| Direct reads | 0.62 to 0.64; 0.32 to 0.34 | 10; 15 | 20; 28 |
| The whole job, 2,000 a second | 0.52 to 0.54; 0.27 to 0.29 | 344; 376 | 509; 549 |

So half of a node's CPU went to small rounds. But we had guessed at 5 ms for a job, and it paid 32, on a machine with cores to spare. On 64 VMs those rests hardly began, since the least of four trips was short even under load.
A thread there waited for its core for 0.1 of the time that it ran under the job alone, and for 0.45 to 0.6 under the full load. So rests now follow that share, and need a slow trip as well. That rule was run only on a busy machine.

## What stands in the way

On 64 VMs, with the first rests and without sharing, direct reads took 41 at the median where a ping took 6. The plain address at the full load took 227, and failed 7%.

1. **A direct read is two trips, and a hot key's is more.** It waits for the clock error of 8 ms, and then for another answer from its witness. 44% of reads are of such keys, and the others wait behind them. Twice Valkey's time is the two trips alone.
   This is arithmetic, and was not traced. A reply that waits only 2 ms for its witness would weaken a promise.
2. **Hot keys wait for late commits.** In that plain run 42% of reads waited in their replicas, for 45 ms. The margin for jitter stops at 25 ms. A longer one would spare those reads, and add as much to both commits of each job. It was not tried.
3. **Clients' own packets** nearly fill the tunnel, for Valkey too.

Patches of heartbeats took 12% of a node's CPU under the whole job in one profile here, and about 3% on the VMs. A lower level of compression was not tried.
