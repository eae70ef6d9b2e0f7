# One replica with a slow way in stopped its region, and throttled its shard

**Decision.** A replica adds the delay of a peer's heartbeat to what that says, so it finds itself left behind even when the news is as late as the envelopes. Head starts
follow the routes' RTTs and not their queues, and allow for no replica that is left behind. A replica calls no lane silent whose owner all the others hear.

## The problem

While 240 machines were loading, one replica in ap was behind for 179 s with idle CPU, and 43 of ap's 60 loaders gave up. It had happened on [88 machines](fleet.md) too.
We then fixed two things that we suspected, without reproducing it. One was to have gateways leave a replica that is *left behind*.

This time we ran [drills](../docs/testing.md#overload) that slow one node in each of six ways, under a loader in every region. A node that is short of CPU or disk was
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

| | |
|---|---|
| Send no envelopes with the heartbeats to a peer that lags | It would remove the root, but only once the queue had drained, and that holds seconds by the time that anyone knows. Every peer also gets the same bytes today, which relaying relies on. Not built |
| Close the lane of a replica that is left behind | Its promises are on time, so no one waits for it. And a closed lane's vouches raise the others' clocks just the same. Not built |
| Keep the least RTT for ever | A route that grows longer would never be allowed for. We keep it for 16 s, and stop counting a replica that is left behind, which a growing queue makes it well before then |
| A replica judges no lane while its echoes are late | Built. It cut the seals of healthy lanes from 6 to 1 in 12 drills. That one came 150 ms after the link slowed, before any echo was late. It remains the rule for missing envelopes |
| A lane is not silent if all the others hear its owner, and I do not | Built. 4 seals. A replica on a slow link hears the owner in fits |
| **A lane is not silent if all the others hear its owner** | No seals. Failovers take up to 2 ms longer |

## Results

These are the 12 drills of `waybill-sim overload --seeds 96 --only Inbound`, in virtual time, on four networks. Times are means over the drills, in ms.

| | Before | After |
|---|---|---|
| Writes that failed through the other nodes | 272, in 2 drills | 0 |
| The least work that a drill got done, of what it did before | 42% | 85% |
| Pops in the other regions: p50, p99, slowest | 395, 653, 792 | 157, 179, 195 |
| Pops in the slow node's region: p99 | 944 | 597 |
| Healthy lanes sealed | 6 | 0 |

The longer memory has a second effect. A node whose messages are all 100 ms late on the way out used to pass for distant, and the others' write p99 was 151 / 197 / 217 ms. For the
first 16 s it is now a straggler, and they have 118 / 142 / 142.

## What remains

- A node whose way *out* carries a third of its load or less can still fail its region's writes for a moment. It knows at once, but its status waits behind its replies.
- When all routes grow longer at once, reads wait for the difference for 16 s, where it was 2.
- The slow replica's region waits up to a second before its gateways have moved.
