# Waiting at held keys

## The problem

With no fault, about half of the pipelines that met another client's hold got `TRYAGAIN`, and so did a few lone requests. The promises allow only that held keys wait.
[transactions.md](../docs/internals/transactions.md#rivals) has the design that replaced this.

## Three things cannot all be had

A pipeline's write `W` goes to one shard, and the next write to another at once. A hold from another region may be ordered just ahead of `W`, unknown to both gateways.
Its request is decided a commit later, and so after the second write. `W` must then come before the request, which has not seen it, and also after it.
So the request waits to learn of such writes, or the pipeline waits to learn of such holds, or one of them fails.

| Option | Verdict |
|---|---|
| Park `W` in its shard until the release | A reader can see the second write, and then a key that the request has yet to change |
| Let the later of two blind writes win | It serves `SET` beside `MSET`, and not `DEL`, `INCR` or `HSET` |
| Every pipeline first pins its keys | Two commits for every pipeline, pops included |
| Let writes win for a while after a hold, and check by a read before deciding | We reckoned 335 to 420 ms, and a request could lose again and again. Not built |
| Every hold gives notice, if its shard has had a pipeline in the last five minutes | Built. A lone `MSET` took **468 ms in place of 244**, even on a new cluster, where something had already asked for a time bound or a reservation |
| **The same, but only in the families of keys that pipelines use** | Chosen. 244 ms beside pipelines of other keys, and 468 ms in their families. The first request of a family takes 480 ms |

A notice rests on timing. A replica that applies late by more than the margin can still cost a pipeline its `TRYAGAIN`, as a failover can.

## Measurements

`scripts/contend.py`: redis-py in four regions, three shards, 20 keys, as processes on a machine that other work kept full. Each figure is from one run of 4 or 5 s of the debug build.
Times are the median and the longest, in ms.

| Scene | Before | With notices, and plain writes sharing holds | With a place at the decider's keys too |
|---|---|---|---|
| `plain`, `MSET` | 615 and 1,748, 18 a second; 1 error in the scene | 252 and 554, 42 a second | |
| `plain`, `INCR` | **154** and 1,569, 32 a second | 360 and 468, 44 a second | |
| `pipelines` of four `SET`s | 161 and 1,210; **59 of 107 failed** | 484 and 1,086; none of 81 | 486 and 895; none of 68 |
| `long`, of 100 `SET`s | 2 succeeded, and 77 failed | 971 and 2,167; none of 21 | |
| `queues` in three shards, `MSET` | 484 and 1,533; 1 error in the scene | 485 and 1,273; in another run 841 and 1,698 | 599 and 1,319 |
| `all`, `MSET` | 1,152 and 1,685; 23 errors in the scene | 619 and 1,560 | 520 and 1,293 |
| `noticed`, a lone `MSET` | **244** | 468 | 468 |

No scene had an error in the last column. `MSET` of 25,000 keys took 622 to 1,234 ms, and succeeded all 11 times. Nothing was changed for it.

## What went wrong

- **A request learned only at its decision that the decider's own keys were held.** It had no place there until then, and the place lapsed while it waited elsewhere. One `WB.ONCE DEL` took 3.4 s among five clients.
  Among rivals, each attempt now asks the decider too.
- **A flush that barred all holds at once starved them.** Beside one `FLUSHALL` after another, 24 of 32 `MSET`s failed. It now takes its place by age, and none of 47 failed.
- **Each shard dated a flush by when it heard of it**, so a request could be older in one and younger in another. They then waited for each other for good, in one seed of 40. The gateway now dates it.
- **A pop waited a commit for a family's notice**, and the judge of calm answer times objected. Collections no longer wait for that.
- **A pipeline got a hole.** The decider refused a plain write that returns what it removes, or that leaves over 2 MiB, and ran the next. The first then got `TRYAGAIN`: 17 times of 24 on real processes.
  The decider now voids both, and none of 18 failed.
- **A far region lost its place.** A place lasted for a commit of whoever looked at it, which can be half as long as its owner's. It now lasts for the longer of the two.
- **A hand-over's extra time came too late.** It was earned only as the next attempt began, when the request had already been refused. An attempt that the move had spoilt was also sent in vain.
- **One flush took away the bar of another**, which then ran in one shard only, and got `UNKNOWN`. The younger now inherits the bar. A third at the same instant can still lose it.

## What is left

Turns between different deciders take about three commits each, so with three deciders and scripts on the same keys a write can wait for over 1.5 s.
The simulator counts its 1.5 s from the answer to the last request across shards that was sent before it for one of its keys.
A client that would send it again, as redis-py does, gets `TRYAGAIN` after 1.6 s. Granting the next hold in the envelope of the release would save about a commit in each turn.

Of the first 48 seeds of `--only --moves --crossings`, five failed when this was built, none with a wrong answer. Seeds 34, 39 and 41 had an answer after 1.7 to 4.2 s, and 3 had a `TRYAGAIN`
that no fault explains. Seed 24 put lives off by the leap that ends a run. None of these is traced. A hand-over costs a waiting request its attempt, and those seeds move slots all the time.
A later build took other paths, and only the answer time broke, in 4 seeds of 64. Their traces showed the lost places. The put-off did not recur.

One run of the audit's `crossings-moved`, with seed 3, held in every check but `deadline`, which 63 writes of 13,658 broke. The four that it printed took 2.8 to 3.7 s, and got no error.
Another run, before far regions kept their places, had 73 of 9,136, one of them near no fault.
