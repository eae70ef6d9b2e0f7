# Moving slots through the two shards' own logs

**Decision, which stands.** The giver's replicas copy the slots through the taker's log, warn the gateways, commit *give*, and send
what changed meanwhile with *take*. [docs/moves.md](../docs/internals/moves.md) describes the steps. [short-hand-overs.md](short-hand-overs.md) replaces
how the driver judges its passes, and what happens when it fails.

## The problem

The number of shards was fixed for ever, and nothing could part a hot queue from a hot key in the same shard. [scale.md](scale.md) sketched
*give* and *take*, and named what is hard: the copy must be durable before *take*, and unconfirmed receipts must reach the new ledger.
No write may come to depend on a coordinator.

## Choices

Only the first two rows were built both ways. The others were decided by argument.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What does a later pass send? | The changed elements of a collection | Each changed key whole | See below. |
| Do gateways hear of *give* in advance? | Yes, 600 ms or more | Sending writes, and again if they come back void | A void write can be overtaken by a later one of its pipeline in another shard, and must then fail. Without warnings, the scene `pipelines` gets errors with no fault. |
| How does the copy travel? | In the taker's log | A transfer to each replica | A committed parcel is on a majority of disks and equal on all replicas, with no new protocol. The price is that every byte is logged. |
| Who drives? | A replica of the giver, under a lease | The operator's command | That command may die between *give* and *take*, while nobody owns the slots. |
| What becomes of receipts? | The giver drains, and forwards late entries | Moving them | They belong to sessions with the giver, where their settlements will come. |
| When is *give*? | At multiples of 2 s | As soon as possible | Moves that run side by side pause together, so no pipeline waits twice in a row. |

## What a review of the first version found

The simulator's keys are tiny, it has no scripts or streams, and its memory limits are far below the slack that a shard allows. So it
saw none of these.

- **A busy queue was sent whole in every pass**, the last too, so the pause grew with the queue. Passes now compare two snapshots, and skip
  the blocks and leaves that they share. After a few hundred changes to 20,000 elements, a pass is under a tenth of the value for every type.
- ***Give* held up the reads of database 0 only.** A replica that had not applied it yet could have answered for another database.
- **A shard that was added later lacked the scripts**, so `EVALSHA` failed once its keys had moved there.
- **The taker's limit was the wrong one.** It was that at which ops are void: an eighth and 32 MiB above `max_memory`. A move could thus
  fill the taker until its own clients got `OOM`.
- **`XREAD BLOCK` heard of the taker's first entry up to 500 ms late**, at its own next repeat.

## Is each rule needed?

`crates/sim/tests/mutations.rs` plays a scripted scene without each rule.

| Without this rule | The judge finds |
|---|---|
| A last pass follows *give* | A write is lost. |
| The giver frees the slots only after *take* | The move never ends. |
| Given slots return only after the taker's refusal | A slot has two owners. |
| *Give* dismisses parked pops | The giver answers for a list that it does not own. |
| `WB.ONCE` records move | A repeat runs again. |
| The giver drains | A popped item is nowhere. |
| Unsettled items of `WB.ONCE` pops move | Likewise. |
| Warnings hold writes back | Clients get errors with no fault. |
| *Give* holds up the reads at or above its time | A replica that wakes after the hand-over answers with an old value. |
| A write to a slot's new owner waits for those sent to the old | A pipeline has a hole. |

Those two rested on argument for a while, since no seed needed them. The first wrong guess for *give* was a replica with a stalled disk and a
cut link. It never lagged, because acknowledgements come in the same heartbeats that move its horizon. The gap is inside one turn: a replica
that wakes holds *give* and the horizon at once, and looks at its reads before it applies.

Three more need timings that are hard to script in a whole cluster. `machine/src/state/tests/moving.rs` gives the two shards those steps
directly, with and without the rule.

| Without this rule | The test finds |
|---|---|
| A taker applies parcels in order | *Take* passes a lost parcel, and an acknowledged write is gone. |
| Commands on all keys wait for *take* | A key outlives a `FLUSHALL` that both shards answered. |
| A write that is turned away stalls its session | The slot comes back, and the next write of the pipeline passes it. |

## What is still weak

- A slot that is still arriving takes memory twice in the taker: as chunks in the replicated state, and as the value being built.
- A new driver has no earlier snapshot to compare with, so it sends each changed key whole, once.
