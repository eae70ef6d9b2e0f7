# Resizing with a command that keeps no state

[one-owner.md](one-owner.md) has replaced the way in which a shard is checked before it is removed. The rest stands.

**Decision.** The cluster file says which nodes and shards exist, and only gains and loses them, by numbered revisions. The shards say who owns which
slots. `waybill rebalance` stores nothing: it waits for the moves that are under way, and plans afresh from what the shards own.

## The problem

The number of shards was fixed when a cluster was formed. Nobody starts at 240 nodes, and in [the fleet's drills](fleet.md) nothing could part the hot queue from the
shard of the hottest key. Moving a slot is the shards' job. This entry is about what drives them, given that no write may depend on a coordinator.

## The options

We built only the one that we chose in each case, so these are arguments and not measurements.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does membership live? | In revisions of the cluster file, which nodes take up on a reload | In a shard's log. That shard would be a coordinator, and a node could not start without it |
| How does a shard get another region? | A new shard has the new regions, and the slots move to it | Changing a shard's members, which needs a second safety argument for the ordering protocol. The price of doing without is that all data is copied once, and held twice meanwhile |
| How does a killed command resume? | It plans again | A plan on disk. It would be stale after a cancel, a failed move or a second operator, and would tie the work to one machine |
| What is balanced? | One cost for each slot: its share of the bytes plus its share of the load | Slot counts, which leave a hot slot among its neighbours |
| How does `local resize` log in? | It adds an admin with a random password, and removes it at the end | Keeping the password that `local up` was given. That would put a password on disk, and its user need not be an admin |

## What we saw

These ran on one 32-core machine that was busy with other work, at a load average of 80 to 160. The load was `mixed` at 8,000 operations a second on 10,000 keys, with 1,000 workers
popping 5,000 jobs a second, at nodes that stayed. The generator itself ran up to 470 ms late, and lanes were sealed for want of CPU. **So the times show nothing about the targets**, which are
250 ms for a pop and 500 ms for a moving slot. Each row is one run.

| | Took | Slowest pop before, and during | Jobs lost or repeated; wrong answers | Errors |
|---|---|---|---|---|
| 4 shards to 8, then to 2 | 16 s and 30 s | 429 and 910 ms | 0 of 394,555; 0 | 7 |
| 3 regions to 4, then to 3 | 19 s and 14 s | 296 and 878 ms | 0 of 343,339; 0 | 9 |

Both times the plan gave the hot queue's slot a shard to itself. In the first run, six errors were refusals that came about when their region's lanes were sealed. We did not trace the others.

`waybill check --moves` held all 14 verdicts over 774,000 operations, with 26 faults and 31 moves of a slot that had keys. That is one run of 100 s.

## What went wrong

- **A resumed move did not speed up.** A test killed a resize that ran at one byte a second, and ran it again at the default pace. The driver had already worked out when the old pace
  allowed its next parcel, and slept on. The simulator hurries its slow moves by lifting the limit altogether, which took another path. A raised pace now ends the wait.
- **A node refused for ever to remove a drained shard.** Its gateway was idle, and the taker's replica in its region was down, so it never heard who had the slots now. A node that is
  about to refuse a revision now asks every shard first.
- **A test assumed that a hold prevents every refusal.** When a busy machine gets a lane sealed, part of a pipeline across shards is refused even so. The test now sends those writes again.

## Large clusters

[scale.md](scale.md) guessed on paper that the hottest shard, links and sessions would be the first to hurt at 1,000 nodes. A profile of 1,000 simulated nodes as they started found a cost that the
list lacks: at every step, the clock sorts the wall clocks of the whole cluster several times. [docs/scale.md](results-of-0.1.md#a-slot-move-in-a-large-simulated-cluster) has the counts.
