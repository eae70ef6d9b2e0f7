# 16. A slot had two owners after an operator excused its owner, or turned all older shards back

**Fixed, but for a case that no system can tell.** That needs every shard in reach to have gone back to before the move, while the true owner runs out of reach. The operator has then cloned the cluster.

**How it showed.** Shard A gave a slot to shard B, and then got disks from before that. Both served the slot if A was started with `trust-disk --without-shard B`, or if B had been added
later and every earlier shard went back together with its cluster file. Neither needed any fault of the network.

**Cause.** A shard did not wait at all for one that was excused, so it served before the answer came. And nodes refused every link from a node that their file lacked, and learned nothing from it.

**Fix.** An excused shard is asked 15 times, over 3 s, and the excuse counts only if it has never answered.

A node that serves slots of an added shard says so in the hello of each link that it dials. A node whose file lacks that shard believes it if the certificate is that of a node of this cluster, although it refuses the link.
If its own shard has never known the other, it must have gone back, because every active shard logs an added one before that gets slots. Its replica stops serving, and logs what it has heard so that its peers stop too. They serve again
once they have the other's map, which takes the latest file. One stray disk or file cannot cause this: the stranger must be serving, which takes a majority of its shard, and a node that merely has an old file has the shard in its map.

An independent check found that jobs were still popped twice with no fault of the network. A single node served before the added shard's next dial, in three tries of five. And if the added shard had restarted too, it waited in silence while the others
served its old queue. So a shard whose replicas have all restarted now listens for 1.5 s. An added shard that is starting, with a majority up, says so too, and the listening begins anew with each such hello. That stops no shard which runs, because a shard that
does not know the time cannot apply its log, and so cannot tell whether it has slots.

The check also found that shards which had gone back won the slot for good if they moved it while cut off. A claim now keeps, through moves, the number of shards that its founder knew, so the added shard still outbids it. A shard logs that it has
started on an excuse, and then gives no slot away until it has heard every active shard.

A third shard that answered still did not help if it had missed the move. So [every active shard now logs a move](../every-shard-logs-a-move.md) before its slots are given.

**Cost.** No shard serves within 1.5 s of a restart of all its replicas, where a single node used to serve at once. That opens its client ports only then, so that no first command is refused. Machines that are left over from a larger cluster hold up a cold start while a majority of their shard runs.
No move gets under way while an active shard is down. A start with an excuse takes 3 s longer. Shards that have gone back serve none of their slots until they have the latest file. A node of an added shard dials its region's absent nodes ten times a second, and not once.
The hello and the map each have one more field.

**What is impossible.** Take two histories. In the first, A gives a slot to B and gets its earlier disks back, and B runs on, but no message from B, or from any shard that has heard of the move, arrives for a time T. In the second, no slot moves, A
loses power, and B is dead. Let the operator do the same in both: excuse B, or, if B is in no file of the second history, nothing at all. Every disk, file, command and message that A's nodes see within T is then the same in both, so they act alike.
In the second they must serve within some time, or else an excuse does nothing, and no cluster comes back from a power cut. So for a longer T they serve in the first too.

B cannot step aside instead. What it sees in the first history is what it sees when A is merely down, and a shard that kept running is promised to serve through that. If B needed a lease from A, then A's death would stop B, and to excuse A there would be the same bug the other way round.
With three shards or more, a lease from a majority of them would prevent the case of the excuse. But every shard would then stop when most others do, and one owner would rest on a clock. With two shards, or with an old file, even that does not help:
the shards that went back are a majority of all that they know.

So any design has a time within which B must be heard. Ours is 3 s for an excuse. For an old file it is 1.5 s, against B's dials every 0.1 s within a region and 0.5 s from elsewhere. Whenever B is heard later, the second owner stops then, and
[B keeps the slot](03-restore-overrules.md).

**Test.** In `crates/sim/tests/cluster/owners.rs`: `a_shard_that_can_make_itself_heard_is_neither_excused_nor_overlooked`, `shards_that_went_back_listen_for_an_added_one`, `an_added_shard_that_has_restarted_is_heard_too` and
`a_shard_moves_no_slot_until_it_has_heard_the_one_that_it_excused`, whose scenes `mutations.rs` plays without each rule, and `a_slot_has_one_owner_though_that_is_excused_and_out_of_reach`. `limit_a_slot_has_two_owners_if_every_shard_in_reach_is_put_back` pins what is left. Two older scenes, of a *take* that is held up and of a lopsided link, still start without listening, since what they test is over within 1.5 s.
`a_shard_that_is_restored_with_an_old_file_yields_to_the_added_shard_that_it_hears` in `crates/waybill/tests/disks/owners.rs` has real processes and TLS. Default seeds excuse a shard that can be reached, but put no cluster file back.
