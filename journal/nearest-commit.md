# Committing at the nearest region

**Decision.** Under `commit = "nearest"`, a shard of four answers a write once its owner and one named partner have it. It is off by default.
[The protocol](../docs/internals/protocol.md#pairs) has the rules and the argument, and [the manual](../docs/reference/operations.md#committing-at-the-nearest-region) the table of faults.

## The problem

A write that waits for three regions takes at least 110 / 110 / 140 / 150 ms on the default network. With two it could take 75 / 70 / 80 / 100, and no system with a leader
can do better than 200 in its worst region. [Two such rules](commit-rules.md) were built and removed before. Under them a node could not restart while a region was down,
and all nodes had to agree on the rule.

Both faults came from one cause: a starter could not tell who else might hold what it had acknowledged. If each envelope names the partners of the next, it can.

| p99 in virtual time, ms | Majority | Nearest |
|---|---|---|
| The default network | 118 / 118 / 142 / 152 | 93 / 88 / 93 / 102 |
| All round trips 60, or 150 | 68, 158 | the same |

On real processes, with 5,000 workers in a closed loop on a quiet 32-core machine, the worst of three runs of 5 s, in turn:

| | Pops a second | p99, ms |
|---|---|---|
| `da9cfe78`, one node in each region | 28,800 | 176 / 177 / 188 / 186 |
| Majority, one node; three | 36,700; 36,600 | 128 / 128 / 152 / 161; 127 / 126 / 155 / 165 |
| Nearest, one node; three | 50,300; 50,200 | 106 / 100 / 104 / 115; 104 / 99 / 104 / 117 |
| Valkey 9.1, `WAITAOF 1 2` | 30,300 | 147 / 205 / 219 / 292 |
| Valkey 9.1, `WAITAOF 1 1` | 34,300 | 143 / 191 / 219 / 274 |

The step from the first row to the second is the witnesses', and that to the third is the pairs' alone. **The target of 100 / 95 / 100 / 110 is missed by 4 to 7 ms.** The trial had
101 / 96 / 101 / 109 in its quietest run. Two of the difference in ap are the tick that envelopes and fsyncs have since been given, and the rest is not traced.
Valkey did 20 to 30 ms better in the trial, with another load generator.

A promise needs no fsync, so the head start could leave most of its margin off the promise's trip. By calculation that gains 5 ms in three regions. We did not try it,
since under jitter every read would then wait sooner.

Writes in us-east and us-west do not reach the floor, because the head start still covers the longest one-way trip, so that no read waits.
In a stall, reads begin to wait 25 to 30 ms sooner.

## Why it is off

Three rows of the table are worse, and **no rule that answers from two regions avoids them**. If X is silent and Y cannot trust its disk, the others cannot tell whether those two
acknowledged a write. In the simulator the two must fail within 140 ms of each other in a busy shard, and 200 ms in an idle one.

| Option | Why not |
|---|---|
| Keep a copy, or the log's high-water mark, on a neighbour's disk | It ends the two waits, but puts a second machine into every acknowledgement |
| Skip the tie after a clean shutdown | An old copy of the disk has that mark too |
| Pairs in a shard of five | Two failures are a minority there. The model loses a write at seed 15 |
| Seal in one trip as well | One missing replica may have saved the next envelope or decided the seal, and nobody can tell which |

## What had changed since the trial

- **Former holders.** A bid already needs all three peers, and a tentative boot never starts, so only the boot that follows it is tied. `take-over` waives the bid's third peer, but not a tie.
- **Older builds.** The trial feared a downgrade to a build that ignores the names. Release 0.1 neither links with this one nor opens its folders, so there is no such build, and no code for it.
- **Expiry** took an envelope that came late to two peers for one that was never acknowledged, which is false of a pair. It now counts a life from when half of the replicas
  had its envelope (`replica/src/stopwatch/quorum.rs`). That is no later than the reply under either rule.
- **Checkpoints** must keep the names of their last envelopes. That is now a rule with a switch.

## How it is checked

The model ran 4 million schedules of four replicas during the trial, with 39 million envelopes saved by pairs, and catches each of its 13 switches.
Half of the ordering seeds with four replicas have pairs. Partners are named only in good health, which a run of faults seldom allows, so those seeds have calm spells, and a scene that
parts a pair from the rest. Without that scene the trial missed a removed rule in 20,000 seeds.

The judge demands three disks of every envelope but those whose predecessor named partners, and that all replicas agree on which those are.

| Without | First default seed of four replicas that fails |
|---|---|
| `named-partners` | 0 |
| `tied-by-own-lane` | 1036 |
| `tied-by-peers-lane` | 1001 |
| `cut-keeps-partners` | 1 |

45,000 default seeds of four replicas passed, and so did 10,000 with pairs forced on, of which 5,000 had former holders, 1,500 an operator and 1,500 narrow links. At `090aba2f` the first 480,000 default seeds passed. The rest of the million is still to run.
The audit's `crashes`, `links` and `double` ran under both rules with the same seeds, on a crowded machine, and `disks` under pairs. No job was lost or repeated.
Under pairs the only breach was of `healed`, in `crashes` (5 calls), `links` and `double`. The default had it in the last two.

Both simulators allow the waits of the table, and no others: a dead replica is lent back only while a start is tied to it. They learn of that from the replica itself, so
`crates/sim/tests/pairs.rs` bounds when a start may be tied at all. `crates/waybill/tests/nearest.rs` plays the rows on real processes, but for the two lost disks.
