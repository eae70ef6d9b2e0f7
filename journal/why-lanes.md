# Why lanes, and why the ordering is our own

## The problem

Five thousand workers in four regions pop one list. Every pop conflicts with every other, no job may be
handed out twice, and no region may be the leader. The figure that counts is the p99 in *each* region,
beside the longest gap when one fails.

## Options

These were weighed before any code was written. The first five rows come from the fantoch simulator and
the others were calculated: one key, 5,000 clients, the default round trips, no CPU cost, no failures.

| Protocol | Copies at the reply | p99, ms: us-east / us-west / eu / ap | On a hot key |
|---|---|---|---|
| EPaxos | 3 | 479 / 456 / 478 / 461 | dependency cycles grew to all 5,000 commands |
| Atlas | 3 | 331 / 313 / 331 / 319 | the same cycles |
| Tempo with real-time clocks | 3 | 220 / 250 / 245 / 253 | flat, with a clock for each key |
| Tempo, smallest quorums | 2 | 155 / 183 / 172 / 187 | flat |
| Paxos led from us-east | 3 | 80 / 140 / 160 / 230 | flat, but it has a leader |
| Lanes | 3 | 110 / 110 / 140 / 150 | flat |

Protocols that track conflicts are fast when conflicts are rare, and ours is the workload in which
everything conflicts. Racing for the head of the list and retrying gives one pop a round trip: etcd's
queue recipe made 6.5 a second. Merging concurrent pops afterwards, as active-active Redis does, hands
one job to two workers.

Lanes never ask what conflicts. They descend from Mencius and Clock-RSM, whose weakness is that everyone
stops when any replica does. Sealing one lane while the others go on is the answer to that
([failover.md](failover.md)), and what waiting for every lane still costs is in
[slow-lanes.md](slow-lanes.md). Once built, the order came within 2 ms of the calculated row in virtual
time, and real processes had a median of 113 / 113 / 144 / 153 ms.

## Why not an existing engine

We did not build a version on one. The reasons are on paper:

- The well-kept engines are Raft or Multi-Paxos, so they have a leader. That costs ap 230 ms a pop, and
  etcd took 1.5 to 4 s to replace a dead one.
- One Raft group for each lane, merged by time, would reuse the most. But each group's leader is fixed by
  design, so its elections are only in the way. Followers learn of a commit from the leader, a trip later
  than by counting acknowledgements themselves. And the horizon, the hard part, would still be ours.
- Those engines trust a node's disk. We wanted a node that comes back with an old or empty one to be safe
  with no operator's help, and that reaches into every vote.

The price is that no one else has tested it. So the order is a pure state machine under a simulator that
has to show that it can fail ([ordering-simulator.md](ordering-simulator.md)).
