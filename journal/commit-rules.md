# How many disks a write waits for

**By default a write waits for a majority of disks.** Two faster rules were built and later removed. `2415558` is the last commit that had them.
[Pairs](nearest-commit.md) have since met the main objections below, and are a setting.

## The problem

us-east is 80 ms from a majority, yet its writes take 110. It must learn that us-west's write just before
its own is on three disks, and that news goes us-west, eu, us-east. With four replicas any *two* disks meet
every majority, so waiting for three is more than a seal needs. What would waiting for less cost?

## Options

All three were built, as `commit_rule`. Times are in ms for us-east / us-west / eu / ap.

| | `saved-at-majority` | `ordered-at-half` | `saved-at-half` |
|---|---|---|---|
| Disks for its own write, and for others' before it | 3, 3 | 3, 2 | 2, 2 |
| p99 in virtual time | 111 / 111 / 140 / 150 | 81 / 101 / 140 / 150 | 76 / 72 / 81 / 101 |
| p50 on real processes, best of three | 113 / 113 / 144 / 153 | 84 / 104 / 144 / 153 | 79 / 73 / 85 / 105 |
| p50, worst | 119 / 120 / 150 / 158 | 85 / 105 / 145 / 154 | 79 / 74 / 85 / 105 |
| p99, best | 127 / 129 / 156 / 162 | 102 / 121 / 159 / 168 | 87 / 81 / 98 / 115 |
| p99, worst | 143 / 145 / 177 / 180 | 106 / 130 / 166 / 186 | 102 / 104 / 125 / 129 |
| Simulator seeds, all clean | 300,000 | 50,000 | 50,000 |
| `waybill check`, 90 s with 24 faults | | passed | passed |
| One disk is lost | rebuilt from any two peers | needs all three | needs all three |
| A node restarts while a region is down | writes go on | **no writes until it is back** | **the same** |

The real runs alternated, with 400 workers and 4,000 pops a second, on a 32-core machine at a load of 80 to
100 from other work; their p99 says more about that machine than about the rules. Failover takes the same
time under all three. We tried the last row on real processes for the first and third rule: `INCR` answered
1 under one, and `TRYAGAIN` under the other until the dead region was started.

A restarted node cannot tell that its disk is intact. If it was one of only two holders, the other may be
the one that is down, so it has to hear all three peers.

## The choice

The default keeps its slack: a restart during an outage is just when an operator needs things to work. Both
faster rules stayed as settings for a while.

We removed them when reads became linearizable. They helped only shards of four replicas, each needed its own small
print in the promises, and every node had to agree on the rule, which could be changed only with the whole cluster stopped.
They also tripled the cases that every argument about clocks and restarts had to cover.

## How much skew each rule tolerates

The promise of 40 ms was argued for the default rule, and we feared that the faster ones would shrink it. They
do not: the horizon needs a majority's clocks under every rule, and those are 40 ms away at the least. But
when the simulator was given clocks just that far apart, 5 of 200 seeds broke the bound, three of them under
the *default* rule, and by the whole skew. The argument assumes that a write is stamped by the wall clock. A
token, a run through a distant replica or a head start stamps it ahead, and then the replica waited only for
its own wall: a client could be answered at the very time of its write, with no margin left.

Now a replica waits until its wall is past the time by half the shard's shortest round trip to a majority.
For any other write that has passed before it commits. `crates/sim/tests/cluster/clocks.rs` tries each rule,
and three seeds in ten run at the limit.

## The prize that cannot be had

We wanted a p99 within 1.1 times the majority round trip in all four regions, with no slack lost.
`ordered-at-half` has the latency but not the slack. With the slack it is impossible on this network.

Keeping the slack means that no reply may depend on a write that is in fewer than three regions. Take
conflicting writes from us-east and us-west. Whichever comes second must hear that the first is in three
regions, and that takes 110 ms in either direction. Let us-east answer within *E* ms. A us-west write made
just over *E* − 110 ms after a us-east one cannot be confirmed in time to come first. So it comes second,
and waits until 110 ms after the us-east write: at least 220 − *E* ms. The two latencies sum to 220 or
more, and the prize allows 1.1 × (80 + 100) = 198. In a hot queue such pairs are every write, not the rare
one.

One can only move the wait around. With us-west's clock 5 ms ahead, the simulator gives 105 and 116 in place
of 110 and 111. When writes are rare, no pair is that close, and the median is 81 / 100 / 140 / 150.
