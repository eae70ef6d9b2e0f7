# A job's requests commit in all their slots at once

**Decision.** A booking, and an enqueue for which a worker waits, take one commit though their keys are in several shards. Each slot logs its own
*part* and keeps a *pledge* of that. The request has committed if the pledges fit together, which any node can learn in its own region.
[Holds](requests-across-shards.md) stay as the route for all other requests, and for any of these that a slot refuses.

## The problem

The README's job is a pipelined `HSET` and `RPUSH`, then `WB.TAKE`, `HGETALL`, and `MULTI` with `WB.DONE` and `HSET`. With three shards its p99 was 750 ms,
against a floor of two commits, or 300 ms. The booking took four: two to give notice of its hold, the hold, and the decision.
Once a push waits for its hash, the enqueue takes two more.

One round needs an entry in each log, and each entry is then in doubt until its shard has heard of the other. So the whole design is about what may be in doubt, and who waits for it.

## The rule

The queue's part is the *decision*. It leaves when the other parts' replicas have given time bounds, which takes a round trip inside the region.
**The request has committed at the decision's time if every other part has a pledge from the 0.7 s before that.** The logs up to that time never change, so everyone gets the same verdict.
This is the commit rule of CockroachDB's parallel commits. Its locks on whole keys would stop a queue, so the queue's *intents* are smaller.

| Part | In doubt until the verdict is logged |
|---|---|
| Writes of strings and hashes | Their keys. The part has been run and rolled back, and the new values wait. |
| `WB.DONE` | Its token. Takes pass over it. |
| A push while a worker waits | That worker's new lease. Its gateway asks for the pledges before it replies. The list is empty either way. |
| The saves ahead of a pipelined push | Nothing. They are plain writes, and a pledge follows them in their batch. |
| A decision that comes again after the other parts have committed | Nothing |

## Options

| Option | Commits for a job | |
|---|---|---|
| Holds, and a booking gives no notice | 4 | Kept, for the bookings that fall back. |
| Holds whose values are first read in the region, and checked when they are logged | 2 | The queue's one thread would unpack, run and pack every hash, and decisions that share a hold would build on ones in doubt. |
| The hash's shard decides, and a lease serves as the hold on its token | 2 | The queue cannot know whom to ask when a lease ends. |
| The queue commits alone, and undoes or delivers later | 2 | After a lost part, a reader sees half a request. |
| Parts that wait unrun in a line for each key, with other writes behind them | 2 | The full design. It turns no write away, and would replace holds. But each write in a line must be judged at its own time for lives, memory and scripts, and is answered in a later envelope. |
| **Parts that are run at once, and hold their keys** | 2 | Chosen. A key with an intent is a held key, so eviction, flushes, watches, client caches and turns already treat it rightly. Lines can be added to it. |

A part has one slot, and not one shard. So a move or a restore onto other shards never splits one, and its pledge is found by the slot map.

## The model

`hold-model/src/intents` explores every schedule of 15 scenes, with one or two requests in up to three slots. Beside them are other commands, reads whose questions come late,
takes, expiry, a full shard, a flush, moves and a restore. From every state it also kills all gateways and checks the recovery. It finds no fault in 229,754 states, and one without each of its 23 rules.
With slow questions and forgets also in the scenes of two requests, and reads in that of three slots, it found none in 5,479,457. That took three minutes on a busy machine, so the test has the smaller form, which takes 12 s of CPU.

`RENAME`, `WB.ONCE`, scripts and holds are one event in it, since each is turned away from an intent, and none is ever a part with keys elsewhere. A move is only checked for what it must carry.
Fairness is checked as safety: no intent is added where a command waits. Floors, sessions, and the timeout of a worker whose verdict does not come are left out.

An earlier sketch had only the queue, the hashes and their writes. These rules were missing from it:

- **The stream of leases can be read.** `XLEN` just after a booking's reply must not count its job, and at 5,000 jobs a second some token is always in doubt. So such a read takes a snapshot and asks for the pledges.
- **A read's question can come after the pledge was dropped**, and would take that for an abort. A slot refuses a question from before the last settling that it has forgotten.
- **A life that may end between a part and the decision** makes the part's reply and value wrong. Such a key goes by holds.
- **A flush that one shard has put off** leaves half of a request, unless the queue's shard takes no decision just after a flush, or while one waits.
- **A verdict from before a restore** would commit a request whose decision has been erased.

## What it gave

Three shards on one shared machine, 5,000 jobs a second in all, and a build with debug assertions. Each row is one run. The target for the worst region's p99 is 345 ms.

| Enqueue | Run | Booked p50 | p99 | Worst region's p99 | |
|---|---|---|---|---|---|
| Pipeline | 8 s, an early build | 290 ms | 335 ms | 337 ms | |
| Pipeline | 15 s | 300 ms | 352 ms | 362 ms | Reads p50 1.2 ms |
| `MULTI` | 8 s, an early build | | 571 ms or more | 619 ms | The machine was overloaded, and the generator fell behind. |
| `MULTI` | 15 s | 313 ms | 389 ms | 409 ms | Reads p50 4.6 ms |

So the job takes two commits, but the target has not been shown to be met. A release build on a quiet machine has not been timed. Of the 190,771 jobs in the longer runs, none was lost, doubled or wrong.

In the simulator a whole job takes under 2.25 commits with either enqueue. It took 5.8.
The `whole-jobs` workload found two faults in the first build: a discard in a gateway's tick left its batch unsent, and some pledges were never dropped.

## What is left

- [Bundles](bundles.md) have since put the parts of many slots and requests in one op, and allowed lives and the next take.
- A booking with a stale token takes two commits.
- If a hash's shard dies during a booking, the stream of leases cannot be read until that shard is back. Its answer depends on the lost verdict.
- The default seeds do not draw the `whole-jobs` workload. It has seeds of its own.
