# A busy shard keeps its lanes open

**Decision.** On busy machines, the silence that seals a lane stretches by four times their stalls and not by two. It takes three long delays to make a straggler, not two. A lane reopens at most once in 4 s.
Failovers on quiet machines take as long as before.

## The problem

On 240 machines with no fault, the hot shard closed and reopened lanes every few seconds, and pops took up to 2 s. One node was "slow" for 43 ms.

The [drills](../docs/internals/testing.md#overload) in which all four nodes wait for their cores show the same: 17 seals in 16 drills of 12 s, and a straggler that was one for 114 ms. A surge of load alone closes no lane.
We had expected to find stragglers. But most seals were for silence, often on one replica's word. The patience was twice the longest recent stall, and a busy machine soon has one that is longer.

## Options

These are `waybill-sim overload --seeds 128 --only busy`, with the switches of `1e30c54b`. Each row adds to the one before, unless it is in brackets. Seals in a drill's first 4 s are allowed, since a
node that stalls with no warning cannot be told from a dead one.

| | Seals | Drills with a lane closed after 4 s | Pop p99, ms |
|---|---|---|---|
| Before | 17 | 7 | 756 |
| A replica with late echoes judges no lane | 15 | 2 | 757 |
| (Three times the stall) | 8 | 1 | 731 |
| (Four times the stall) | 3 | 1 | 731 |
| Four times what the stall has beyond 35 ms, and [a witness](one-slow-replica.md) | 7 | 2 | 721 |
| **A straggler from 180 ms of lateness, not 120** | 5 | 1 | 728 |
| (From 240 ms) | 5 | 1 | 728 |
| (No stragglers) | 5 | 0 | 726 |

A flat factor of four seals least. But real machines at their peak have stalls of 30 to 50 ms, and every failover there would take 60 to 100 ms longer. Ours adds nothing up to 35 ms, and 30 ms at 50.

We first stretched the patience itself. That also sets when a link counts as stalled and is relayed around, and with 0.1% loss the write p99 went from 187 to 210 ms. Now only the suspicion stretches.

From 240 ms, a disk whose fsyncs take 500 ms made reads wait 60 ms before its lane closed. We also tried to demand that the peers be on time outright, and not just three times better. It changed no seal.

## Is the shard better off without a slow replica?

Only if the others are well. Where one node waits for its cores, the others' reads have a p99 of 55 ms with stragglers and 86 without. Where all four do, it makes no difference. So a replica becomes a
straggler only if a majority have been three times better for several seconds. A replica whose lane was closed already used to need less, and that made the stragglers of a few milliseconds.

## Reopening

A replica that is slow only under load seems well as soon as its lane is closed. The wait before it knocked doubled from 0.5 to 8 s. So it flapped quickly at first, and in the end broke the rule that all is well
within 5 s. In 8 drills with a slow way out:

| | Closures | Drills in which it reopened twice within 3 s |
|---|---|---|
| No wait | 19 | 4 |
| The doubling wait | 19 | 4 |
| **At most once in 4 s** | 17 | 0 |

## Lanes that closed long after the heal

In cluster seeds 12012705, 12013944, 12016683 and 12004058 (at `6b06d6e5`), a healthy replica became a straggler, or stayed one, seconds after the last fault. We suspected the rule for reopening. The cause was an RTT.

When a peer's monotonic clock jumps, or a replica's own is suspended, an echo seems to have been held for longer than it was away. We counted that as an RTT of zero. One such sample is forgiven, but two within
16 s became the route's RTT. The replica's head start shrank (in 12016683 its clock led by 26 ms, and not by 91), so its promises arrived late and its lane closed each time that it reopened.

Such a sample is now dropped. `crates/order/tests/jumps.rs` fails without that. The four seeds pass, and no serving replica in them reports an RTT of zero, though their runs differ from the first jump on.
A jump that is shorter than the RTT still shortens a sample by its length, since it cannot be told from a quicker route.

## Results

In the 12 such drills among 96 seeds, seals fell from 15 to 4, and drills with a lane closed after 4 s from 6 to none. At the commit before, other dice left one. So **a busy shard can still close a lane**,
about once in two or three minutes where every node stalls for hundreds of milliseconds. It has not been measured again on real machines.

| `waybill-sim latency`, the slowest write elsewhere in ms | Before | After |
|---|---|---|
| A region is killed or cut | 285 to 297 | 286 to 297 |
| A cut also loses what is in flight | 310 to 333 | the same |
| A disk hangs | 279 to 312 | 279 to 313 |
| A kill, with doubled RTTs | 540 | 542 |
| Seals when each region in turn stops a quarter of the time | 9 | 3 |
