# One replica with a slow way in stopped its region, and throttled its shard

**Decision.** A replica adds the delay of a peer's heartbeat to what that says, so it finds itself left behind even when the news is as late as the envelopes. Head starts
follow the routes' RTTs and not their queues, and allow for no replica that is left behind. A replica calls a lane silent only if another misses its owner too. A gateway
leaves a replica whose replies are queued, without waiting for its word.

## The problem

While 240 machines were loading, one replica in ap was behind for 179 s with idle CPU, and 43 of ap's 60 loaders gave up. It had happened on [88 machines](fleet.md) too.
We then fixed two things that we suspected, without reproducing it. One was to have gateways leave a replica that is *left behind*.

This time we ran [drills](../docs/internals/testing.md#overload) that slow one node in each of six ways, under a loader in every region. A node that is short of CPU or disk was
routed around. One whose connections bring it less than the shard writes, as with a small congestion window, gave the fleet's symptoms: idle CPU, a lag that grows without
end, and errors in its region alone. The fleet left no record of its sockets, so that this was its cause is an inference.

## The trace

This is `waybill-sim overload --replay 30` before the fix. From 5.4 s, each of eu's connections carries 1.5 MB a second, and each lane writes about 2.5.

| Time, s | eu's lag, ms | The others' head starts | |
|---|---|---|---|
| 6.9 | 665 | 121 to 167 | It should have been left behind at 500 |
| 8.4 | 1,463 | 460 to 481 | Every loader is now at a third of its speed |
| 9.9 | 2,714 | 500 | It learns that it is left behind. Its region's writes have been failing for a second |
| 13.9 | 4,592 | 158 to 500 | Pops everywhere still take 500 ms |

There were four faults, and all have one root. Heartbeats carry envelopes, so they wait in the same queue.

1. **It did not know that it was behind.** It compared what it had applied with what its peers said that they had. But their word was as old as its own state. It found out
   only by chance, when one link ran ahead of the others. With a link ten times too slow that took 7 s. Its gateways stayed with it meanwhile.
2. **The queue passed for distance.** RTTs were the least of the last second or two, and a standing queue has no lower sample. Head starts rose to their limit, and a writer that waits
   for its replies slows in proportion. That also shrank the queue, so the shard settled at the pace of its slowest link.
3. **Its own head start became everyone's.** A vouch raises each peer's clock. So even when the others had stopped allowing for it, they stamped 500 ms ahead.
4. **It sealed healthy lanes.** A heartbeat of 128 KiB took most of a second to reach it, so it found lanes silent. One fence is enough to end a term.

## Options

Those that were built are behind switches in `1e30c54b`, or are `9b57ab98`.

| | |
|---|---|
| Send no envelopes with the heartbeats to a peer that lags | It would remove the root, but only once the queue had drained, and that holds seconds by the time that anyone knows. Every peer also gets the same bytes today, which relaying relies on. Not built |
| Close the lane of a replica that is left behind | Its promises are on time, so no one waits for it. And a closed lane's vouches raise the others' clocks just the same. Not built |
| Keep the least RTT for ever | A route that grows longer would never be allowed for. We keep it for 16 s, and stop counting a replica that is left behind, which a growing queue makes it well before then |
| A replica judges no lane while its echoes are late | Built. It cut the seals of healthy lanes from 6 to 1 in 12 drills. That one came 150 ms after the link slowed, before any echo was late. It remains the rule for missing envelopes |
| A lane is not silent if all the others hear its owner, and I do not | Built. 4 seals. A replica on a slow link hears the owner in fits |
| A lane is not silent if all the others hear its owner | Built. No seals in drills of 12 s, but one in 60 s. The replica was by then half a minute behind, and had no other peer present to ask |
| **Another replica must miss the owner too, and a majority's echoes must still come** | No seals in 12 s. Failovers take up to 2 ms longer |

## A slow way out

Here the replica knows within half a second, and closes its lane. But the status that says so waits behind its replies, and in one trace reached the gateway 0.4 s later. The gateway
takes any reply as a sign of life, so it stayed. By the time that it had sent its writes elsewhere, they were a second old and were refused.

So while a write is overdue, the gateway now pings, and takes its writes elsewhere if the answer is 150 ms late. That is a new timer, and had to beat doing without it. In 28 drills that limit
a node's bytes or packets, 1,798 writes failed without it and 66 with it. Surges and busy shards did about as much work, with the same pop p99.

Those drills showed two more faults. The gaps that a queue makes in a lane's heartbeats earned it more time to trail, so the shard stood still for 0.8 s before it was sealed. And our own
correction for late heartbeats made all three healthy replicas think that the slow one was ahead of them. It now counts only the delay that all of a replica's links have.

## Results

This is `waybill-sim overload --seeds 96`, in virtual time, with 12 drills of each kind on three distances and three jitters. Before is `1e30c54b` with no switch set, and after is `75008449`, which also has a
new write window. Times are means over the drills, in ms.

| One node is short of | Writes that failed through other nodes | Least work, of what it did before | Pop p99 in other regions | In its own | Healthy lanes sealed |
|---|---|---|---|---|---|
| Bandwidth in | 272; **0** | 42%; 83% | 653; 179 | 944; 646 | 6; 0 |
| Bandwidth out | 428; **42** | 72%; 79% | 514; 455 | 808; 655 | 0; 0 |
| Packets out | 844; **35** | 70%; 78% | 548; 497 | 908; 704 | 0; 0 |
| CPU | 0; 0 | 80%; 77% | 228; 266 | 448; 521 | 0; 0 |
| Cores | 0; 0 | 84%; 83% | 307; 255 | 543; 470 | 0; 0 |
| Disk | 0; 0 | 80%; 83% | 224; 216 | 332; 319 | 0; 0 |

Of all 96 drills, 3 now break a promise, where 28 did. A node that is short of CPU costs a little more than it did. We take that for the price of [closing lanes less readily](steady-lanes.md).
None of this has been run on real processes with one slow node, since the delay proxy slows whole regions.

The longer memory for RTTs has a second effect. A node whose messages are all 100 ms late on the way out used to pass for distant, and the others' write p99 was 151 / 197 / 217 ms. For the
first 16 s it is now a straggler, and they have 118 / 142 / 142.

## What remains

- **The target of no refusal is missed when a lane opens again** on a node with a slow way out (seeds 4, 12 and 52). Seed 13, with doubled RTTs, also fails when its gateways leave that node, since a detour that has to be dialled takes most of a write's time. [An attempt to cure that failed](bugs/57-errors-and-stalls.md).
- A node that is slow only under its gateways' load takes them back every 4 s or so, and each time its shard waits about half a second.
- In seed 67, with one node short of cores, the read p99 of the other shard rose from 2.5 to 61 ms. Only the slow node's neighbour in its region was affected, for 0.7 s. Its reads
  waited although nothing wrote their keys, and its clock's lower bound was tight. We suspect that the slow node's late pings widened the upper bound, but have not shown that.
- When all routes grow longer at once, reads wait for the difference for 16 s, where it was 2.
- A replica that has been behind for so long that it needs a checkpoint took 6 s to come back (seed 6 with `--seconds 60`, at `b6b00b0b`).
