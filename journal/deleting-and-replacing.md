# Simulating keys that go away, and machines that are replaced

## The problem
The [cluster simulator](cluster-simulator.md) had only keys that grow, so that a value named the writes that its reader
had seen. `DEL`, `FLUSHALL` and a change of expiry make a value recur, absence above all. None was drawn, and nor
was a replaced machine.

## Judging them
A read of nil may have seen any of its key's absences, and a judge that takes the kindest has nothing left to object to.
So the judge now narrows that range: not before the connection's own last write of the key, and not after a
write that had yet to be sent. It also holds each read against its pool's floor in order time, which needs no cycle.
A `WATCH` must abort for any change sent after it, even one that was undone.

`FLUSHALL` is one call with an effect in every shard, and the judge knew only calls with one. Rather than teach each
check about parts, the history holds a call for each shard, of which only the first is sent. They are dealt to the
shards in the order that those ran it. Pipelines, holes, refusals and real time then apply unchanged. The command has no
argument to make it unique, so each is spelt with other capitals.

A replaced machine keeps running, with its clients and links, for up to seconds before it can hear that it should retire.

All this has dice of its own. A seed that draws none of it runs as before.

## What it found
| Seed | What broke | Fix |
|---|---|---|
| 120000349, 120001602 | A failover voided one shard's part of a held, strict `FLUSHALL`. It was answered `UNKNOWN` at once, though no fault may cut such a pipeline short. | That part alone is sent again. |
| 120005144 | **A hole.** One shard voided its part while another's was awaited. The pipeline counted as broken only once all parts were in, so the next write went through, to a shard that was never flushed. | Any void part breaks it. |
| 121018637, with all these drawn more often | **A shard of two stopped for good.** A replacement lacked one envelope that its peer had applied and dropped. Another lane's envelope shared its time, so the peer's applied time had not moved, and its checkpoint was passed over as no newer. We first blamed the simulator's stand-in, but the node's transfer had the same test. | Both compare cuts by their envelopes (`Cut::is_past`), never by time. |
| 100218539 | A replaced machine and its successor gave two runs one time. | [cluster-simulator.md](cluster-simulator.md#fresh-seeds-from-100000000) |

`DEL` and the changes of expiry found nothing.

One alarm, seed 120001576, was the judge's. It allowed a strict pipeline 200 ms for each commit, but a node that had just restarted
wrote through another region, at up to 340 ms. Since `1365b3e` the judge allows for that detour.

In all, 15,900 seeds ran with the usual odds, the last 10,000 of them clean (`d016f3f`, `1365b3e`). Another 35,000 ran with a
local change that draws all this several times as often, and three stalled. Two were the stall above. The third was
the one that `2f7e1f5` mends. Each passes with its fix.

## Can it fail?
`tests/cluster/planted.rs` has seven more flaws. And twelve rules were removed from the code, one at a time, for up to 600 seeds from 120,000,000:

| Rule removed | First failing seed, and verdict |
|---|---|
| A flush leaves a stamp on absent keys | 5, a missed `WATCH` |
| So does a `DEL` | 7, serial order |
| A flush marks its slots for the next checkpoint | 10, agreement |
| A flush is refused behind a failed write | 10, a hole |
| A replaced machine retires | 17, progress |
| Half a flush is not called refused | 19, refusals |
| A shard that has run a flush does not get it again | 19, exactly once |
| Reading an expired key raises the floor | 22, order times |
| A read waits for an unapplied flush | 23, serial order |
| A change of expiry stamps the key | 67, a transfer's digest |
| An answer holds only until its key expires | 519, serial order |
| Expiry is judged at the floor, not the applied time | **Not caught**, presumably because the rule above makes the gateway ask again. `replica/tests/reads.rs` catches it. |

## Not drawn
A replaced machine that restarts (the ordering simulator has that), `FLUSHALL` inside `MULTI`, and `DEL` of several keys that exist.
