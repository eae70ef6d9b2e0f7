# A replaced machine may only be cut off

**Decision.** Boots rank by generation first. A new machine takes its lane only once a majority without it has recorded that. An empty disk needs two peers
that run, or else must hear all three. `waybill take-over` waives the last two rules. The code is in `crates/order/src/safety/succession.rs`.

## The problem

An independent check showed [two faults](bugs/new-former-holder.md) on real processes, with four regions.

1. Regions c and d were cut off, and c was replaced. The new machine started with a and b, since two peers are enough to relearn what a lane has forgotten. Then a lost its disk,
   and started beside the old c and d. Both sides had a majority: a job was popped twice, and a push was lost.
2. A replaced machine was installed afresh with its old cluster file. It bid for a new era of boot numbers, as any empty machine does, and retired its successor.

The protocol counted a replaced machine as the shard's one bad disk until it had retired, and so did the simulator. But an operator cannot switch off a machine that is out of reach.
The simulator also cut lanes and not machines, so a former holder always heard the same peers as its successor.

## The options

Only shards of four are at stake in who must be heard. With two, three or five replicas, any start already needs a majority without itself, or all its peers.

| Option | Result |
|---|---|
| Every empty disk needs three peers | Safe, but a lost disk could not be mended while a region is down, and two lost disks never. Both work today |
| Two will do if the other nodes of the region say that the generation is settled | It needs gossip about holders, and a region of one node has nobody to ask |
| Only a higher generation needs three | An operator who forgets to raise the generation gets the same double pop |
| **A bid needs three.** A machine at a new address already takes a tentative boot first | Kept. A boot that is not tentative then proves that three peers recorded the machine, so no new state is needed, and folders of format 5 mean what they did |
| Delete eras, now that generations rank | A machine at a new address with the same generation would no longer be sure to win, and old logs have era numbers. They stay |

The rule for bids leaves one case with four replicas: two former holders, one of them reinstalled, and a third lane's disk from before both. The reinstalled machine takes the other two for witnesses.
The old disk cannot have started, though, since that takes a peer who knows better. So an empty disk may do with two peers only if both have started.
If they have not, a sign of life from the third is enough, even from an empty disk. So a power cut that empties two disks of four still needs nobody.

## What each rule gains

A fifth of the default ordering seeds now divide machines, lose disks while former holders run, and reinstall those. With four replicas:

| Without | First default seed that fails | Scene in `crates/sim/tests/former_holders.rs` |
|---|---|---|
| `GenerationsRankFirst` | 9 | `former_holder_is_reinstalled` |
| `BidNeedsMajority` | 305 | `disk_is_lost_beside_a_former_holder` |
| `EmptyDiskNeedsStartedPeers` | not searched for | `two_former_holders_meet_an_old_disk` |

With all the rules, 100,000 new default seeds passed (`order --from 71000000`), and so did 3,000 with an operator who also replaces machines.
`order-model` has one machine for each lane, so it says nothing of this.

## Wrong guesses

- The first adversary drew new sides for each scene, and needed 20,592 seeds to notice that bids lacked their majority. The peer that misses a replacement must stay with the former holder for several scenes. Half of these seeds now keep such an ally.
- We treated a founder that came late as an empty disk. If another founder then died before anyone had started, the shard stalled (seed 1093). It has forgotten nothing, so it is exempt.
- We made every late founder of a raised generation bid, since it might be a replacement on which `form` was run by mistake. A recovered shard that also lost a disk then stalled (operator seed 217).
  It now bids only if its peers know an earlier generation's boot in its lane.
- A bid waited 100 ms for each hello that came before a link was up. The old machine retires at the first sight of a bid, so two tests that killed a second node at once caught the shard without a majority.
  A bid now asks each peer at first sight, and confirms as soon as the third has answered.

## The cost

With four regions, these starts now wait for a peer or for `take-over`:

- a new machine, or a disk at a new address, while another replica is down;
- two new machines at once;
- an empty disk while one replica is down and another is starting.

A node whose `generation` is lowered retires, where it used to bid again.

## What remains

- **A shard of two.** A former holder is all the peers that the other lane has, so it counts as the one bad disk until it has retired.
- **A copy of the whole shard.** Former holders in a majority of the lanes, one of them reinstalled, and another lane's disk from before them all, revive the old shard if they hear nobody else.
  What they see is a power cut in which one disk was lost, after which a shard must start. The adversary leaves out these two cases. After a replacement by hand, both [also need an old cluster file](review-of-changed-tests.md#the-arguments-for-what-cannot-be-fixed). [Spares](spares.md#what-remains) change no file.
- **Two machines with one address and one generation** are one machine to the protocol. Raise the generation.
- A former holder still takes part in its region's clock until it is refused.
