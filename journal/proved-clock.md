# A clock that is proved by majorities

> **The proof stands. The rules by which the clock followed wall clocks are replaced** by [order-time-and-calendar.md](order-time-and-calendar.md).

**Decision.** Each node runs a steady clock and votes a span around it. A node's bounds on the cluster's
clock cover what a majority of its shard and a majority of its region vote. Steering is separate from
the proof, and may be as wrong as it likes. [docs/clocks.md](../docs/internals/clocks.md) describes the result.

## The problem

Linearizable local reads wait out the clock error, and are wrong if the error is larger than assumed.
The VMs that we measured on started up to 40 ms apart, and drifted to 15 ms after being set. A constant that
covers that would cost every read of a hot key tens of milliseconds, and would still be an assumption.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Slew only, at a bounded rate | The rate widens every old sample. Closing 40 ms in a second takes 4%, which is 20 ms of error at a sample age of 250 ms. |
| Follow the foremost clock, and never go back | With lopsided links each node can see the next one ahead, and the cluster runs away. |
| A few timekeepers in each region | Each would answer hundreds of pings a second, and they would be special nodes. |
| A majority of the region alone | With half the nodes of a two-shard cluster down, a sound shard would stop. |
| **A small trim, and announced moves** | Built. The trim costs 0.4 ms a second of sample age. A move of any size costs 3.5 s of wide bounds, and only if a majority moves. |

## What the simulator found

The crate's simulator checks the invariant after every event. Its tests take out eleven rules in turn, and
require each to be caught. The final code passes 4,000 seeds. These were wrong in the first draft.

- **The first RTT was believed.** An answer that had waited 900 ms for a paused process was taken for a
  symmetric link, and a node started 195 ms ahead. An estimate is now doubted until independent RTTs agree.
- **A starting node took the middle of a wide span**, and was 0.4 s ahead. It now errs low.
- **The order time on disk is a second ahead of the clock.** Starting from it after a quick restart left the
  cluster ahead for hours. A node now waits for the wall clocks to pass it, if they are near.
- **A starting node's vote did not allow for its own trim.** One seed in 4,000 showed that.
- **Two pairs of nodes closed a gap of 30 ms at only 1.4 ms a second.** The likely cause was that each kept moving to
  where the others had been. A clock now rests for a second before it moves back.
- **A restarted node that heard a bare majority contradicted its former votes**, which a replica that was cut
  off still used. It now waits for those to expire.
- **Good steering hid holes in the proof.** With the region's majority taken out, 100 seeds passed. So a quarter
  of the seeds now run with no steering, each link has its own asymmetry, and a second model steers at random.

Two of the simulator's first checks asked for more than can be true, and were corrected. An `earliest`
that runs on while most of a shard is down can pass every disk, and a restart with slow wall clocks then begins
below it. No replica can apply such a time, so it now counts only up to the time on most disks. And the order
across shards is checked only for proofs that claim it, which needs a region's majority behind every vote.

The cluster simulator then found three more.

- Lanes opened before the node knew the time, so a replica now waits for that as it starts.
- A starting replica's unknown time pulled a running peer's order time back.
- A node that restarted on a lagging link began 60 ms behind, and the cluster's clock could sit 20 ms behind
  sound wall clocks. A node now starts from its own wall clock if that fits what it can prove, and the
  cluster's clock is moved forward once it is 5 ms behind.

An independent audit found one more, which lost data. A shard that restarted before the others took the median of its own three wall
clocks. Two of them were a day ahead, every other shard then followed, and all keys with a TTL of an hour were gone. Starting from the disks'
time instead is no cure, since the leap comes later and takes fresh keys with it. Such a shard now waits to hear most of the cluster's wall clocks.
That costs availability only while half of the nodes or more are down, or have wall clocks that are far behind.

## Numbers

The clock error on one machine, with four regions behind the delay proxy. Each row is every sampled node's
`/report`, twenty times in five seconds. Other work kept the load average between 50 and 80 on 32 cores, so
no row is from a quiet machine.

| Shards | Load | Median | Maximum |
|---|---|---|---|
| 1 | none | 0.51 ms | 0.75 ms |
| 4 | none, two runs | 0.83, 1.03 ms | 1.1, 1.5 ms |
| 4 | the hot queue, with a starved generator | 1.05 ms | 3.4 ms |
| 12 | none | 1.45 ms | 2.0 ms |

The error grows with a region's size, because a node's pings are shared among more peers and each answer
is older. In the simulator it stays under 4 ms with 60 nodes in a region.

The pull towards the wall clocks was meant to be 150 ppm, and a test showed about 90: peers' readings are
old, and seem not to have been trimmed yet. That is less than a crystal may drift, so the pull was raised by half.
