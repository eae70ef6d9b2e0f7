# A fifth voter with no keys

**Decision.** A shard of four may have a fifth replica that keeps only the log. Its quorums are those of five. It forgets a write only once three full replicas have that on disk.
The code is in `crates/order/src/safety/log_only.rs` and `crates/replica/src/voter.rs`.

## The problem

With one region out, a shard of four has no replica to spare. One more dead node stops its shard, and within seconds every worker has met a job whose hash is there.
A fifth full replica cures that, for 25% more machines.

## The options

| Option | Result |
|---|---|
| Five full regions | It works, and stays. It costs a machine for each shard |
| A second replica in one region | It cannot cover that region's own outage |
| A witness that votes and stores nothing | A write would be on two disks, so two regions could lose it |
| Shrink the shard to three while a region is out | It needs a change of membership under failure, and does not cover two failures at once |
| **A replica with the log and no state** | Kept. No quorum changes, so the model and the rules of five hold as they are |

## When it has the last copy

Regions a and b write with the fifth alone, and then fail just as c and d return. Those three are a majority, and only the fifth has the writes. It has no state to lend.
So it keeps each envelope until three full replicas have it. Holding those in memory would have tied the length of a double outage to the memory of one small machine.
Keeping the log's own segments would have made every restart read them. So each checkpoint writes the uncovered envelopes to a *volume*, and a peer that asks is served from there.

An empty disk cannot fetch what all have forgotten, so it skips to a peer's cut. But its former disk may have been the third copy of something in that cut. So during a start, three full replicas must hold the cut.

## Adding it to a running shard

Three of four and three of five always meet, so commits and seals are safe while only some replicas know of the fifth. A start is not: it hears two peers of four, and those may both have missed a write that the fifth saved.
So messages name the fifth once it has a boot, and a replica that does not know of it cannot read them. Pairs end for the same reason.

## Wrong guesses

- *It needs no state at all.* Lives end only when a majority has timed them, and the cluster's clock needs a majority too. With two regions out, no lease would have expired. It follows an outline of a few hundred bytes.
- *It can join as soon as one peer knows of it.* That peer's messages then shut out the others, and two against two stop the shard. It waits until three have called.
- *Only new messages need widening.* A chunk that had waited in a queue still had four boots when the shard gained its fifth, and the replica panicked. The ordering simulator found that.
- *A gateway's "half of the replicas" still meets every majority.* It reaches only four, and two of those can miss three of five. The shortcut that rested on it is off.

## What each rule gains

In `waybill-sim order --log-only founded` or `added`, two full replicas now and then write with the fifth alone, and then the other two do.
Without `TrimsAwaitThreeCopies` the first seed leaves a saved envelope on two disks, and without `SkipsAwaitThreeCopies` one seed in some hundreds does. The tests require that some seed misses each rule, and `FifthShutsOutFours` too.

Without a fifth, 300 ordering seeds and 12 cluster seeds give the same counts as before.

## Measured

Three shards on real processes, with RTTs of 30 to 150 ms and one log-only node. ap loses power, and then a node in eu. Workers in us-east and us-west took 48 jobs a second before that, and 48 after. Without the fifth they stop.
With ap out, no request failed in us-east or us-west when eu's node died, crashed or lost its disk, or when eu was cut off. Their slowest pops took 350 to 550 ms, on a machine so busy that calm ones took 800 ms.

## What is left

- A second failure is sealed by an ordinary ballot, since the first ballot needs three full replicas. That costs a round trip more.
- When only three of five voters are heard, one replica's debt is a quorum's. In one of 100 seeded runs (`cluster --only --log-only --replay 4`), a full replica that had restarted in a storm thus made every life 182 ms longer, which the judge does not allow for. No life was shorter.
  - **The cause.** The replica was paused as it started, and found the time with bounds 262 ms wide, 207 ms behind the true time. A stopwatch saves up no more than 25 ms beyond its own clock, so it owed the other 182 ms once that clock was right.
    So the bound is the width of a starting node's bounds, less 25 ms. Bounds of over 3 s count as none.
  - **It is not the fifth voter's.** A quorum is all who are heard in any bare majority of an odd shard. By the code, two of three do the same, and did in 0.2.1. Three of four do not.
  - **No promise of 0.2.1 is broken.** Every life still ends at one place in the order, and none early.
  - **Tried.** A large write-off waits a second for the silent replicas, but only if the state has lives, and this replica's state was still behind. We had it wait then too. The seed then failed 0.7 s later, by the same 182 ms.
    The cure is to let a stopwatch run up to `latest`. That weakens what keeps lives from ending early, so we left it. [A narrower form](bugs/slow-answers-lengthened-lives.md) has since fixed this seed.
