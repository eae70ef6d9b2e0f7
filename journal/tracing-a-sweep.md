# What a sweep of 16,000 seeds found, apart from clocks that end lives early

**Decision.** Each failing seed is replayed at the commit where it failed, and put down to the system or to the judge on the evidence of its trace. It is
then kept as a scripted scene, since any change sends the seed down another path. This stands.

At `c475b46`, 25 of 16,000 default seeds failed. Ten were early expiries and three a step back of the wall clocks, which [one entry](one-clocks-word.md) covers.
One of those three, 5013760, looked like a stale read. Its connection had sent `READONLY`, so the fault was only that its replica lost the time in calm weather.
Seed 5002113 waited for [a shard that had never started](asking-every-shard.md). The other eleven are here, with two from other sweeps.
The scenes are in `crates/sim/tests/cluster`, and name their seeds.

## The system was wrong

| Seeds | What a client saw | Cause | Cure |
|---|---|---|---|
| 4000119 | Jobs lost | A dead client's parting was judged only once its socket had drained | [Judge it at once](follow-ups.md#a-death-that-was-noticed-too-late) |
| 5003172, 5006414 | Jobs lost | A reset swallowed the dying client's push | A reset beside a close raises doubt |
| 5006012 | One node could no longer write to one shard | A replica installed a checkpoint over the envelope in which it would have rejected a late batch. Outcomes are in the state, but rejections are not, and the gateway waited for one or the other | The replica says that it has skipped, and its gateways send again |
| 5011664 | A read passed a redirected write | With one shard left, an `MGET` is planned for slot 0, whatever its keys | With one shard, a redirect holds for every slot |
| 5015139 | `TRYAGAIN` with no fault | A script waited for its load in a shard that had just been removed | A shard that is gone hands its setups back |
| 6000153 | A redirect to a home that was out | A `MOVED` that had waited named the slot's new home, whatever its health | It then names the former home |
| 5014977, 5011229 | Shards that never served again | See below | |

### Two cold starts that never met

A shard counts the wall clocks of its own regions. With a region more, an added shard can see another majority than the others do, if most wall clocks are wrong.
In both seeds the shards then started cold 5 s apart. The added shard's nodes that had a neighbour dropped their clocks for that neighbour's. They rejoined by the wall
clocks, which meant the lone node in the extra region, and dropped again before it could hear them.

| Tried | 5014977 | 5011229 |
|---|---|---|
| A node that was outvoted rejoins the side that outvoted it | Fails: the lone node outvotes each of them in turn | Fails |
| A clock is dropped only if half of the replicas in touch are far from it | Fails | Passes |
| **Both** | Passes | Passes |

Seed 52134 (`--only --resizing --clocks --weather stormy`, at `c475b46`) fails with all three. There a shard of two is split evenly, and a tie between regions is broken by how far
the wall clocks are from one *node's* clock, which is not its region's. So that node is outvoted whichever side it joins. We did not try to mend that.

## The judge was wrong

| Seed | Its mistake |
|---|---|
| 5005033 | It knew that a `MOVED` may name this node if the slot has come here meanwhile, but not if the slot has left the region |
| 5014922 | The audit took a listing of the ledger for the whole, though listings end at 8 MB. It now reads on |
| 5011907 | It allowed for one large write that keeps a socket unread, and not for a chain of them |
| 5008923 | It excused a call that was sent before a jump of the clock, and not one that the node first saw in the same turn as the jump |

## What a seed costs

A profile of 30 seeds is flat: copying took 8%, the hash that compares replicas' states 3%, and nothing else over 2.5%. The judge does not show. The slowest seeds have large values, and one
of 99 s spent about a third in page faults and a tenth in that hash. The hash is now XXH3, and the allocator keeps huge buffers. The second took one such seed from 11.1 to 9.5 CPU seconds, in one run each.
