# Requests across shards

## The problem

`MSET`, `DEL`, `RENAME` and `MULTI` got `CROSSSLOT` unless all their keys had one tag. Django's `set_many`, Spring's `cache.clear()` and Spring Session's
`RENAME` failed, and a job could be booked together with its `WB.DONE` only if all job hashes lived in the queue's slot.

If a request is atomic, all its shards but one must wait to learn its fate. We make that one the queue's. [transactions.md](../docs/internals/transactions.md) has the protocol.

## Options

None of the rejected ones was built, so their costs are reasoned and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who waits | One shard decides, and the others hold keys | Calvin, Janus, Accord and the like take one commit, but a key's later ops wait for news of another shard, and so would pops. |
| What travels | Values, so that any command runs unchanged in one place | Commands, tried at the hold and run again at the release. That has no limit on size, but the second run must meet the same expiries and limits, and `RENAME` and `MSETNX` need code of their own. |
| Rivals | Requests with one anchor share a hold | Exclusive holds, as first designed, allow about four requests a second on a key. Sharing only blind writes, with the last one winning, does not serve `DEL` or `INCR`, and needs an order for ties across shards. |
| Reads of held keys | The holder's replica asks the decider, and reads a snapshot | Waiting for the release starves a read, since a shared hold need never end. Having the gateway ask would not make `KEYS` exact. |
| Expiry | The holder sweeps as usual, and a decision that would depend on the end of a life is void | Keeping a held key alive makes its life late, and needs a second index. |
| `FLUSHALL` | It waits for the releases | Dropping the holds lets a request see a value that a reader has already seen flushed, unless all shards flush at one time. On the cluster address they do not. |
| Where holds live | In the tables, and in *take* | In the slots, which would change the chunk format and every patch. |
| The anchor | The first slot of the lowest shard, and slot 0 after a refusal | The key with the least hash spreads the load, but overlapping requests would agree less often. The choice does load the low shards of a large cluster. |

## The model

`hold-model` has two requests that share a hold, need each other's key, or want one key for two deciders. Beside them are a plain write, an expiry, a flush and a move.
It finds no fault in 944,028 states, and one without each of its 15 rules. It takes the floors between steps for granted, and says nothing of fairness.
The machine's tests take those rules out.

## Measurements

Four regions with three shards, as processes on one 32-core machine that other work kept full. Each figure is from one run, so trust the ratios more than the times.
The client is redis-py, in threads of one process.

| One client | ms |
|---|---|
| `SET` | 121 to 127 |
| `MSET` in three shards | 243 to 246 |
| `GET` of a key that it still holds | 2.1 to 2.7 |
| `MSET` and `DEL` of 1,000 keys | 372 and 387 |
| `DEL` of 25,000 absent keys | 932 |
| `MSET` of 25,000 keys with 100 bytes each | `TRYAGAIN` after 1,982, as a slow upload |
| `MSET` of six values of 1 MB | 1,133 |

| Clients in all regions, for 5 s | A second | p50, ms | p99 | Errors |
|---|---|---|---|---|
| 200 increment the same three keys in one transaction | 625, and the counts were right | 285 | 368 | 0 |
| 12 do, and 12 check with `MGET` that the keys are equal | 41, and 540 reads | 279, and 19 | 363, and 57 | 0 |
| 12 transactions and 12 plain `INCR` on one key | 19 and 25 | 690 and 615 | 822 and 792 | 0 |
| 24 on one key, with queues in two shards | 28 | 1,149 | 1,471 | 0 |
| 32 send `set_many`, `delete_many`, `get_many` and `set` on 20 keys | 40 writes | 254 to 719 | 1,633 | 2 `TRYAGAIN` |
| 8 pipeline four `SET`s and 8 send `DEL`, on 20 keys | 8 and 12 | 163 and 697 | 1,594 | **66 of about 105 pipelines** |

The last row was the design's real cost, until [holds gave notice](waiting-at-held-keys.md). A pipelined write that meets a hold is void, while the next has gone ahead in another shard. Parking it until the release is no cure:
the request may be decided after that next write has been seen. Name such keys in `cache.keys`, and nothing holds them.

With 5,000 workers that each took a job and booked it with `WB.DONE`, `HINCRBY`, `EXPIRE` and `RPUSH`, there were 12,900 bookings a second, with a p99 of 343 ms. A lone `WB.DONE` had 34,800 and 174 ms.
The busiest loop used 0.44 of a core, so the commits were the limit: each worker's next take waited for its own `EXEC`, which made three for a job.
A write to the deciding shard now follows at once. These rows are of `waybill measure local closed --up '--shards 3' --bench '--duration 8 --take booking'`, which checks every job. Its transaction is `WB.DONE` and one `HINCRBY`.

| 5,000 workers | Jobs a second | p99 of finishing one, ms |
|---|---|---|
| `--take lease`, with no transaction | 35,400 | 176 |
| `--take booking` | 19,500 | 365 |
| The same for 22 s, with a node killed and restarted, and then all of eu killed | 16,800 | 370. No take lasted over 431. |

## What went wrong

- **Rivals ran out of time.** With five clients on eight keys and no fault, 15 of 40 seeds failed. Giving more time to a write whose line moves, and sending refused requests to one anchor, left 10.
  Those were a bug: a release that gave an attempt up had the time zero, so a shard that had started cold took it for one from before a restore. Without it none of the 40 failed.
  So the common anchor may be worth less than it seemed, and it has not been measured alone.
- **A taker dropped the holds of slots that it was itself giving away**, and a write was lost. Seed 109 of `--moves --crossings` found that. The model has only one move.
- **A request was half seen**, in an independent check on real processes that the seeds had missed. A read of the past came after a release whose value had already expired. That release changed nothing,
  so the read went by the old value's end, or by a version that the sweep had kept. Such a release now stamps the key's absence, and every release ends the key's versions at its decision.
- **Beginning again whenever a held key's life ends would never finish a large `DEL`.** Of 1,000 keys that live for a minute, one ends in most commits. So a key that is removed anyway went by the decider's age.
  If order time leapt just then, the count was one too low. [The vigil](#lives-that-end-between-hold-and-decision) has replaced that.

## A life that ends before its release

The audit found that such a key had no `expired` event: its value was never stored, so no sweep met it. The release now reports it.
With seed 10427, the profile `listeners` missed 589 deliveries before that change, and none of 31,089 after it.

## Equal lives that ended apart

The audit's `crossings-moved` twice saw keys that one transaction had given one TTL end up to 0.3 s apart. We first suspected the moves. But the record has no long hand-over
at either time, and both decisions were answered late. The decider put its own keys' lives off, as for any late envelope, and the holders knew nothing of that.
A test of the machine shows the same 0.3 s. The moves had only supplied the load.

Sending the put-off to the holders would make each release, and each read of a held key, wait for the settling. So no life of such a request is put off. A put-off guards against a stamp from
before the request was sent, and a decision is stamped after its holds have been to a majority and back.

What a shard writes off after a leap of order time is still its own measurement. So after such a leap, equal lives in two shards can differ, however they were given.

## Lives that end between hold and decision

| Option | Why not |
|---|---|
| Always begin again | A large `DEL`, or a hash with many expiring fields, would never finish |
| Count the key as alive | A reader may have seen it gone already |
| End no held key's life | Reads of it would wait for the release, and the sweep needs a second index |
| Have the release correct the count | That serves only a lone `DEL`, and takes a third commit |
| **The decider's replicas time the life**, as a move's taker does | Chosen. The first such request in 10 s takes two more commits, and the others none |
