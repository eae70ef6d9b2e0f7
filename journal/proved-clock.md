# A clock that is proved by majorities

**Decision.** Each node runs a steady clock and votes a span around it. A node's bounds on the cluster's
clock cover what a majority of its shard and a majority of its region vote. Steering is separate from
the proof, and may be as wrong as it likes. [docs/clocks.md](../docs/clocks.md) describes the result.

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
require each to be caught. These were wrong in the first draft.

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

## Numbers

With 16 nodes on one machine behind the delay proxy, at a load average of 64 on 32 cores, 320 readings of the
clock error had a median of 1.03 ms and a maximum of 1.5 ms.
