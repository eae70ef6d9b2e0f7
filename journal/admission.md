# Admitting no more than a shard can commit in time

**Decision.** Each gateway keeps its own window for each shard. The window is the rate that commits have shown, times a time that is the same for all
gateways. It has no floor, and it starts small. Connections that wait for it take equal turns. A write that has waited for it is refused earlier, and a pop
is refused once load has made it so late that its job would go to the ledger.

## The problem

On 240 machines a healthy cluster refused 1.6% of a bulk load, and a minute of overload left 165,000 jobs in the ledger ([fleet.md](fleet.md)).
[Finite nodes](finite-nodes.md) showed five causes. `crates/sim/tests/cluster/admission.rs` has five scenes, all of which fail with the earlier gateway.

1. **The window had a floor**, of 256 KiB for each gateway, or 2 MiB on the direct route. Twenty gateways' floors were more than a slow disk or link carried in 1.4 s. So every batch expired.
2. **It began at 4 MiB**, at every gateway at once.
3. **A write left with 0.4 s to spare**, although an overloaded shard's commits take that long. Under overload nearly every write leaves at its last moment.
4. **The first waiter took all the room.** With several loaders at one gateway, the last waited for a commit of each of the others.
5. **One failure never ended**, as told [below](#one-failure-never-ended).

## Before and after

Four regions at the default distances, in virtual time, one seed each. One job is 10 KB. *Twice* is 8 s at about twice what the shard can carry.
The earlier gateway ran on the same order as the new one.

| | Pops done a second | Jobs in the ledger | Pop p99 3 s afterwards, ms |
|---|---|---|---|
| Twice, short of CPU, 4 gateways | 394, now 453 | 36, now 0 | 170, now 170 |
| The same, 20 gateways | 395, now 485 | 1,686, now 0 | 272, now 271 |
| Twice, disks of 3 MB/s, 20 gateways | 42, now 262 | 1,265, now 0 | all failed, now 164 |
| Twice, links of 1 MB/s, 4 gateways | 157, now 284 | 498, now 0 | 842, now 665 |
| The same, 20 gateways | 122, now 301 | 904, now 13 | all failed, now 205 |
| The same, 8 gateways and twice the distances | 60, now 249 | 997, now 118 | all failed, now 358 |
| Six times, short of CPU | 208, now 167 | 2,100, now 1,505 | 543, now 172 |
| Every link narrows to a quarter of the load | 49, now 21 | 265, now 451 | 158, now 158 |

| Loaders, or one burst | Writes that failed | Writes a second |
|---|---|---|
| 16 with 1 MB in flight each, disks of 3 MB/s | 12,955, now 0 | 0, now 275 |
| The same, links of 1 MB/s | 4,638, now 0 | 265, now 290 |
| The same with 2 MB each, to all four shards | 15,162, now 192 | 563, now 963 |
| 16 with 4 MB each, links of 5 MB/s | 82, now 0 | 1,896, now 1,601 |
| 48 with 1 MB each at 4 gateways, links of 1 MB/s | 213,435, now 6,797 | 13, now 180 |
| Bursts of 3 MB on an idle link of 1 MB/s | 206, now 0 | |
| Bursts of 3 MB on a fast link | None. The p99 was 153 ms, and is 482 | |

The last row is the price. A gateway's first large burst to a shard takes three or four commits and not one. The window then stays open until commits are late.

## Options for the window

These ran for 12 s, on an order that still sealed the lanes of narrow links, so compare them only with each other. Each cell is pops a second, and jobs in the ledger.

| | CPU, 20 gateways | Disks, 20 gateways | Links, 4 gateways | |
|---|---|---|---|---|
| The quickest commit plus 150 ms, with a floor | 362; 2,533 | 28; 3,605 | 83; 1,092 | Before |
| **Each gateway: the rate shown, times a fixed time** | 509; 5 | 259; 6 | 233; 17 | `7528dfc7`, then refined |
| One window for each lane, which its replica divides among the gateways | 535; 225 | 265; 1 | 72; 1,210 | `e9572b4f` |

We expected the replica to win. It has four contenders and not 240, and it learns of a burst in a millisecond. But it does not see what queues before it, on a detour or in its own sockets. And it cannot
hold back the copies that a gateway sends again. It also took a new message and 250 more lines.

**The allowed time cannot come from a gateway's own quickest commit.** One that began behind a queue took that for the path, allowed itself 600 ms, and crowded out those that allowed 270.
So the replica tells the RTT to its farthest peer, and every gateway adds 200 ms to that. Allowing 400 ms and not 330 left more in the ledger on narrow links. We took 350.

We also tried pacing a congested window, and closing it while its oldest batch is late. Pacing cut the median pop beside loaders by about a quarter in two of three loads, and failed no fewer writes. Closing helped nothing.

## Pops that would be late

A reply that comes over 2 s after its pop arrived puts the job in the ledger, even if it is delivered. Replies ahead of a pop used to give it more time without limit. Now a pop is refused once load has held it up for 1.35 s.
Our first rule went by the pop's age alone, and refused one that had only stood behind its own client's blocking pop. So the time counts from when the connection first had to wait for room.
We also counted time in an unread socket. That changed nothing in either load that filled a gateway's thread, and refused pops after any pause of a node, so it is gone.

## One failure never ended

After a failed write, replies gave a pipeline no more time. A loader with two seconds of writes queued then had all of them refused, each refusal renewed the cut, and its next writes met the same end.
Replies now still count while the pipeline has writes that wait their turn at a working shard. On 32 real nodes that shared 4 cores, on a machine with a load of 55, `waybill measure loaders --connections 4 --value-bytes 2000` had 37% failed with the earlier gateway, 39% with the new window alone, and 12% with this too. Each is one run.

## A busy gateway missed its reservations

A pipeline across shards is refused if its run comes after a replica has dropped the reservation. That took 60 ms, which a gateway can spend waiting for a core. Small first windows mean more rounds, and so made this likelier.
With three clusters on two cores of a busy machine, a test that pipelines 9 MB failed 3 times in 12 with the earlier gateway, 9 in 18 with the new one, and once in 12 with reservations of 180 ms, which we kept.
The price is that a node which freezes in the middle of a round holds up those shards for that long.

## Room for a hot queue

`waybill status` now [names a slot that fills its nodes](../docs/reference/monitoring.md#a-hot-slot), and `waybill rebalance --isolate` gives it a shard. A plain `rebalance` did that only for a slot that
costs as much as a whole shard, size included, which a short list among gigabytes seldom does. How full a node is comes from the kernel's count of each thread's time on a core and waiting for one, so the loops pay nothing for it.

The other keys gain most. The queue gains only what they had cost its nodes.

| Three shards, before and after | Pops | Pop p99, ms | Other reads' p99 | Other writes' p99 |
|---|---|---|---|---|
| Simulated, with the queue overloaded | 1,291 and 1,353 a second | 1,046 and 1,133 | 234 and 2 | 2,366 and 167 |
| Simulated, at under half of that | All | 168 and 161 | 3 and 2 | 167 and 169 |
| `waybill measure room --rate 60000 --others 20000`, with the machine's load near 45 | All | 184 and 178 | 59 and 22 | 205 and 175 |
| The same at a load near 50, when the generator then lagged by 365 ms | All | 193 and 644 | 39 and 194 | 190 and 353 |

The real runs give the worst region, and shared their cores with other work. The last measures only that.

## What is left

- Most of that 12% had been overtaken, in a run with 24 logged seals and reservations of 60 ms. A write cannot be sent again once a later one has gone to another shard.
- A window that has grown is too large for one flight when its path suddenly narrows. And at six times the load, requests alone fill the nodes.
- A gateway whose own thread is seconds behind with its replies still sends pops.
- The window takes any slow commit for a queue. If commits average over 350 ms for another reason, such as fsyncs of 200 ms, it shrinks to tens of KB, where the floor used to hold it.
- No feedback loop was removed. The write window lost its estimate of the quickest commit and both its floors.
