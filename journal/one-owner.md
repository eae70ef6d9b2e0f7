# One owner for each slot, when a shard goes back in time

**Decision, which stands in part.** [A restarted shard now asks every shard](asking-every-shard.md), which replaces what this entry says of majorities.
Every shard logs a map of all owners, with an epoch for each slot. A shard whose replicas have all restarted asks the others before it serves, and gives up what they say it has lost.
[docs/owners.md](../docs/internals/owners.md) has the rules.

## The problem

Give, take and refuse had held under every fault. But each shard was the only witness of what it owned, and gateways believed whichever
claim was made last. A review reproduced five failures on real processes, at `22c94c3`:

| The operator | What happened |
|---|---|
| Undid a restore as the guide said, after a slot had moved | Two jobs were popped twice and two vanished. If the slot had moved the other way, it had no owner. `status` said HEALTHY both times |
| Formed a drained shard again | It claimed its founding slots, and hid another shard's data |
| Added a shard to the file, and reloaded, as the guide said | Pub/sub, `DBSIZE` and backups failed on every node until the new shard ran |
| Removed an empty shard while another operator filled it | Its slots had no owner, and nothing brought them back |
| Started a node with a file that wrongly removed a shard | The node could not reach those slots, and then refused the right file |

The simulator saw none of them. It never changed a cluster file, and founded a shard anew only while no slot moved.

## The options

Only the chosen one of each was built, unless the row says otherwise.

| Question | Chosen | Not chosen |
|---|---|---|
| Who checks an undo? | The replicas, at every start of a whole shard | The `undo-restore` command. Disks also come back from snapshots and by `mv`, and the answer can be out of date by the time the nodes start |
| What must most shards have logged, and by when? | That the move has *begun*, before *give* | Its result, before *release*, as first designed. The taker serves from *take* on, so a giver that goes back in between would hear nothing from the majority, and serve too. The price is one more rule: a restarted giver waits for the taker of a move that has not ended |
| What is a restored slot's epoch? | None until the shard has asked and begun to serve, so it loses to any claim. `restore --shard`, which has asked every active shard, bids just above what they know | The time of the restore, as first designed. A restore of too few stopped shards would then take slots from a shard with newer keys, which might be running out of reach. Every node must also compute the same state, so that time could only have been the backup's |
| How does a replica know that a peer ran on? | One flag in the order's messages, believed only from a message that names this boot | An envelope that asks and one that answers: two commits more for every restart. Or every replica asks the other shards itself: a rolling restart would then stop a shard while its only neighbour is down |
| How many must answer? | All for three seconds, and then most | Most at once. When several shards are put back together, as the undo of `--shard 0,2,3` does, they are each other's majority, and answer in the same millisecond as the shard that knows better. Or all: one dead shard would keep the cluster from starting |
| Who tells whom? | Each shard sends only its own news, to all | Passing on what was heard. A founding has one piece of news from each shard, so that would cost the cube of their number |
| A forgotten slot | Unavailable until an operator restores or adopts it | Beginning it empty, which turns a mistake that can be undone into lost jobs and repeated `WB.ONCE` ids |
| Does a gateway need epochs? | No. A replica says nothing of its slots until it may serve, so the later claim is right again | Sending the whole map on every link |

**The price is paid by clusters of two or three shards.** After all its replicas have stopped, a shard needs all the others. Nothing on its
own disks can stand in for them: a mark of a clean stop would come back with an old disk too. `trust-disk`, which already meant "this disk is
not old", is the way out.

With every shard up, the check costs almost nothing, since the question stays inside a region and needs a commit only if it brings news. In ten simulated
foundings of two to four shards, the first replica took writes within 8 ms of the time at which it did at `22c94c3`, which was 0.39 to 0.64 s.
`waybill-sim scale --shards 30` starts with 3,600 gateway links, as before.

The map made three things needless: the reload's question to its gateway and its wait of 1.5 s, the flag by which a restored shard announced
its holdings twice, and any special care for a copy that a cancelled move leaves in its taker.

## What went wrong

- **Asking dialled every replica.** The first version had the gateway connect to all of a shard's replicas for each question, as it does for a
  write that waits. Two old scenes then changed, because every gateway kept its spare links for 30 s after a start. At 60 shards that would have
  been four times the links. A question now goes to the nearest replica, and to the rest only after a second.
- **A slot still had two owners** (`--restores`, seed 2025). It had gone from shard 0 to 1, and was on its way back, when shard 0 was put back to before it
  ever left. The map named shard 0, which had the slot, so all seemed well, and it served keys from long ago. The giver found that its move was unknown,
  and took the slot back. We had assumed that only a claim by *another* shard can be bad news. A claim now says whether the keys arrived with it.
- **A taker that went back into the middle of a move kept its copy for ever**, if the giver had begun another move since (`--restores`, seeds 30, 39
  and 46). The map names only each giver's last move. A later one now ends all earlier ones.
- **A driver sent the same parcel for ever** to a taker that had gone back to an earlier point of the same attempt (seeds 52 and 86). It now begins
  a new attempt when the taker has fewer parcels than it had.
- **A move stayed in its copy for ever** (seed 22046). Its taker went back to before *take* and declined, so the giver took the slots back. Then the taker
  went forward again, and answered that it had taken them. The giver now cancels the move.
- **A move lost jobs that only its giver had served** (seed 1001682). The taker was restored during the copy, and that was undone during the next. It numbered
  its attempts from 1 in both pasts. So the old copy, with 40 parcels, passed for the new one, which had 12, and the driver took 28 more for applied.
  An attempt is now numbered by the order time at which it begins. Refusing a count above the driver's own would have missed two copies of equal length.
- **A giver freed its copy for a *take* of an earlier *give*** (`--clocks`, seed 40). The taker took the slots, was restored, and declined them. Its restore was undone
  just as the giver gave them again, and it answered "taken". Its copy lacked two seconds of writes, and was set aside. The move then hung in its draining, which is how we knew.
  A taker now says which *give* it took, and the giver takes the slots back if that was an earlier one.
- **A stopping node waited out its time** for a replica that a reload had founded after the others were told to leave (`--resizing --pubsub --weather rolling`, seeds 2106 and 2117).
- **`MGET` got `CROSSSLOT`** (`--resizing`, seed 36). It was planned as one op while the cluster had one active shard, and waited in its pipeline until
  its keys had parted. It is now split as soon as the file lists a second shard.
- **A node that restarted during a removal sent reads to the closed shard** (seed 49), which had lost its majority by then. A gateway now takes a closed
  shard's slots to be unclaimed, and waits to hear who has them.
- **A read that was already waiting for the closed shard still failed** (`--resizing --pubsub`, seed 2173). The gateway now turns it away itself, as a replica would have.
- **A new script waited for a closed shard** (`--resizing --pubsub`, seeds 2171 and 2176). A node that has just started takes every founding shard to be active,
  and an `EVAL` chose then which shards to give its script to. If one was being removed, the `EVAL` waited for it until its time was up, with no fault. The error blamed a
  large write, since those seeds upload everything. A load for a shard that is no longer active now goes to the command's own shard.
- **News of an owner woke only the writes that waited for a move.** That was our first guess for those two seeds, and it was wrong: printing each wait showed that they had been woken.
  But a scene showed it to be a bug too. A write that waited for an unreachable former owner slept on until it was refused.
- **A command on a forgotten slot got a `TRYAGAIN` that blamed a majority.** A gateway cannot tell such a slot from one whose owner it cannot reach, so the new
  text allows for both, and points to `status`.
- **A stopping node stayed for over 4 s** (seed 2239 of `--resizing --pubsub --weather rolling`). It had once bid for a move's lease, and so waited for a hand-over that another
  replica announced two seconds after it began to leave. It now stays only for one that was announced by then.
- **We believed that a removed node got no new links**, wrote that in the guide, and had the judge excuse its errors. Only the simulator refused them. A node keeps its table in the file,
  and its gateway is admitted as before, which a test on real processes now shows. The excuse is gone.
- **`/ready` said yes on a node whose cluster file lacked an active shard**, though it could not reach those slots and disconnected its subscribers. It now says no.
- The simulator's own mistakes were a cut that was never healed, and a judge that demanded a `FLUSHALL` of shards that were joining or closed.

## Is each rule needed?

`crates/sim/tests/mutations.rs` plays a scene of `cluster/old_disks.rs` without each. Without the check at a restart, the wait for the taker, the wait
for all, the announcement, the higher epoch, or the loss of a slot that came back, two shards serve one slot. If a closed shard may be given slots, they are gone once it is removed.
If attempts are only counted, or a *take* does not name its *give*, a move loses jobs.

## What is still weak

- A forgotten slot can get its keys back only by a restore of its whole shard, which takes that shard's other slots back to the backup too.
- A drained shard whose disks are gone must be formed and started once more, so that it can be closed.
- In the simulator a restore comes after the ordinary judgement, with a judge that knows only owners and jobs.

## What was run

When `resizing` and `restores` were first drawn, about 1,000 seeds forced one or both. They found the bugs above. In the last 490, which took a shard back
over 600 times, no slot had two owners and every move ended. Three of those seeds broke the judge of the clocks instead. In one, five of twelve wall clocks were
5 s ahead, and a calendar followed them while only some nodes had taken up a removal.
