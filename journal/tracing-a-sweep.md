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
the wall clocks are from one *node's* clock, which is not its region's. So that node is outvoted whichever side it joins. Ties are now broken by the region's clock.

That did not end such stalls. We scripted 2,200 random runs at `bca52e80`, each with two shards in one or two regions, an added shard, and up to 23 wrong wall clocks, jumps, cuts and restarts.
Seven never became whole, and all seven had been founded in one region. A node there has no replica elsewhere, so it follows only its region. Its neighbour hosts the added shard, and follows that shard's
tie. If the two go different ways, neither hears a reason to move. Four recovered once the wall clocks were right, and the other three once the first region had been started alone.

We built no cure. If the added shard always yields to the first region, one jumped node with no replica drags every clock with it. If the region yields, new nodes can do the same. Both end lives early, which is worse than a stall.

Four other runs ended lives early, by 5 or 15 s. The one that we traced started cold while three of seven wall clocks were ahead. One of those was alone in its region, and regions count equally, so they were a majority.

### A cold start counts nodes too

A cold start now goes no further than most nodes' wall clocks have reached, as well as most regions'. The earlier of two times is safe, since an early start only lets keys live longer.

| Option | Result |
|---|---|
| Wait for most of the nodes | Not built. Two small regions could not start while a large one is down. |
| Count whatever nodes are heard | Not built. The three wrong nodes, one in each region, would start on their own word if they came up first. |
| Hear half of the nodes of the regions in touch, and go by half of the cluster's nodes, as the calendar does | Cures two of the four runs. In a third, three wall clocks of six were ahead. |
| **The same, but go by most of the cluster's nodes** | Cures three. Of 400 scripted runs, the same two stall as before, and no other fails. |

Where regions differ in size, a start can now wait for one more node, or for a wall clock that is over 10 s behind while a region is down. If fewer than most nodes are heard and all of those are ahead,
lives still end early: that is the price of starting without a large region.

A draft of the scene with six nodes had founding shards in three, two and one of the regions. With the new rule taken out, it broke the order across shards by 0.3 ms as the cluster was founded.
It did not with the rule, which may be luck. We did not trace that, nor check that a cluster file allows such a shape.

The fourth run fails as before, and we have not traced it. It has one founding region, and both clocks of a shard's only replica jump by 5 s while it is cut off. That looks like a case which
[the design assumes away](../docs/internals/clocks.md#what-is-still-assumed).

## The judge was wrong

| Seed | Its mistake |
|---|---|
| 5005033 | It knew that a `MOVED` may name this node if the slot has come here meanwhile, but not if the slot has left the region |
| 5014922 | The audit took a listing of the ledger for the whole, though listings end at 8 MB. It now reads on |
| 5011907 | It allowed for one large write that keeps a socket unread, and not for a chain of them |
| 5008923 | It excused a call that was sent before a jump of the clock, and not one that the node first saw in the same turn as the jump |

## The next sweep

At `a3349f07`, 31 of 7,860 seeds failed. Five were early expiries, and most of the rest came from two changes that were then an hour old.

- **Eighteen listed a job as in doubt with no fault**, such as 7000570. A gateway takes a leap of its wall clock for a suspension unless the calendar follows it, and it asked only its own
  node's replicas for the calendar. Those of a node that is stopping, starting or gaining a shard do not show the step. Now any serving replica's will do, each shard's
  against its own earlier value. The fourteen seeds that we replayed pass with that change alone.
- **Six got an error in the audit**, such as 7000244 and 7003720. All drew a `log_size` of 16 KB. The audit's own writes filled such a log, a checkpoint of 300 ms stalled the lane, and it was
  sealed. That is the documented effect of a log that is too small for its disk, so the simulator had left a fault running where it allows no error. Checkpoints are now quick during
  the audit. We did not lift the limit itself, which would hide a log that never gets room again.
- **Seed 7007271 was left for [later](#the-fourth-sweep).** A held `FLUSHALL` ran in two shards, and after a failover in the third. Slots were given away 50 ms later, and the gateway heard of that before it had the third
  answer. It cannot tell when a slot changed hands, so it said `UNKNOWN` where `OK` was true. The judge excuses that only for a *give* between the parts, and we did not widen the excuse.

## The third sweep

At `cfe8f316`, 8 of 7,674 seeds failed.

| Seeds | What the judge saw | Cause |
|---|---|---|
| 8000872, 8007853 | A hole in a pipeline | The gateway took a socket that its turn had not got to for a pause, and ended the cut |
| 8000756, 8006011 | A late reply that was not in doubt | [A suspension looked like a step of the wall clocks](one-clocks-word.md#a-suspension-that-looks-like-a-step) |
| 8004934 | A wrong calendar | The judge read the old calendar of a replica that was replaying its log |
| 8002702 | No progress under overload | The simulator kept a backlog after the shortage that caused it had ended |
| 8003417, 8001297 | A stalled `XREAD`, and `TRYAGAIN` with no fault | A gateway that had just started did not know who owned a moved slot. The owner's nearest replica was on that same node and not yet serving, and the others were dialled only half a second later |

In 8001297 a shard also closed under the command's script load, which had to be sent again. That took 0.4 s, for which there is room once the half second is saved.

Seed 43 failed on that commit too. The simulated operator removed a running shard without closing it, just as a move to it began, and the nodes rightly refused
the file. `waybill remove-shards` closes such a shard first, and now so does that operator.

## The fourth sweep

At `63760e48`, 12 of 12,000 seeds failed. Six concerned clocks and suspensions, and one a lane under overload. These are the others.

| Seeds | What the judge saw | Cause | Cure |
|---|---|---|---|
| 9009191, 9011957 | A job lost | Its push waited at another node, which said nothing until the follow-up had ended | [A slow write counts as failed](pools-across-nodes.md#wrong-guesses) |
| 9004347 | A needless `UNKNOWN` for `FLUSHALL` | One shard ran it late, and two others then exchanged slots | Only a change in a shard that ran it late counts |
| 9001450 | A move that did not end | The judge allowed 25 s whatever the size. This move sent 18 MB through logs of 256 KB, and was 0.1 s from its *give* | A copy of large values gets more time while it reaches new slots |
| 9002124 | An answer after 1.56 s | A starved gateway began a turn of 240 ms, sending 25,695 fragments of 16 bytes again, and the judge excused only the part before the shortage ended | It excuses that turn |

The `FLUSHALL` is still not exact, since a gateway cannot tell whether a late shard changed before its part or just after. To know that, the shard's reply would have to name the slots that it
had, which changes the log's meaning for the sake of an answer that is true anyway.

## The fifth sweep

At `b6b00b0b`, 7 of about 7,900 seeds failed. Three are told here.

| Seeds | What the judge saw | Cause | Cure |
|---|---|---|---|
| 10001189, 10002041 | A job in doubt for no reason, in a polite restart | The node took the longest strings of a reply for its items, and a score was as long as a member. It then never [sighted](pools-across-nodes.md#a-stopped-node-is-a-lost-node) that score | Numbers come last |
| 10011330 | A client that never got its answers | The judge allowed 75 s for any pipeline. This one had 803 calls, each write was an upload, and outboxes held 30 bytes, so it got four answers a second | Where writes are uploads, it gets more time while it has two answers a second |

Seed 122 at `273cd1ed` had a move that stood still. Its driver's monotonic clock jumped by an hour while a parcel was on its way, so that hour passed for the time of a commit, and
the next parcels were spaced by it. A long pause would have done the same. Such a sample is now cut to 2 s, and so is its twin in the window for uploads.

## The sixth sweep

These failed at `da6deb88`, but for the first, which failed a few commits later.

| Seed | What the judge saw | Cause | Cure |
|---|---|---|---|
| 8400076 | Two owners of a slot | The judge's mistake. A replica that was catching up gave slots away and took them back between two looks, and the judge joined its two spans | It asks when the slots last changed |
| 11028375 | A needless `UNKNOWN` for `FLUSHALL` | The late shard gave slots away 0.2 s or more after its part, and that news passed its answer | A *give* comes no sooner than its warning said |
| 11020254 | A pop refused with no fault | It waited 0.17 s for room, 0.48 s for a hand-over, and 0.14 s for room again. That counted as one spell of load, under which a write is refused sooner | A hand-over ends the spell. Only the replay of this seed shows that; it has no scene |
| 11019149 | A move that did not end | As in 9001450, but the data came in later passes, which reach no new slot | A copy of large values gets more time while its taker gains data |
| 11024290 | A clock 13 ms slow | A pause of 14 ms made an answer late in a cold start, which [then begins early](../docs/internals/clocks.md#finding-the-time). The judge allowed that only for lags | It allows for such pauses |
| 11028247 | A home that was not advertised after the heal | Slow checkpoints beside a log of 16 KB had got its lane closed. Half a second after it reopened, it was found late again. We blamed another checkpoint, but there was none, and we did not trace it further | The run waits for that lane before the audit. The system is unchanged |

## What a seed costs

A profile of 30 seeds is flat: copying took 8%, the hash that compares replicas' states 3%, and nothing else over 2.5%. The judge does not show. The slowest seeds have large values, and one
of 99 s spent about a third in page faults and a tenth in that hash. The hash is now XXH3, and the allocator keeps huge buffers. The second took one such seed from 11.1 to 9.5 CPU seconds, in one run each.
