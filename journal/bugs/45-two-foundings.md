# 45. Two replicas end in different foundings, and never commit

**Fixed in part.** No write is at risk any more.

**How it showed.** In `waybill-sim order --replay 13131564` at `3a93944a`, both disks of a shard of two are lost before any commit, and one comes back with only its mark.

**Cause.** That disk counts its peer as empty on an old message, and founds the shard again.

An independent check found that a marked disk's word was taken unconfirmed too. If `form` was run again on one disk of two, the shard split in the same way. Worse, in a shard of four, hellos from before the founding
made a founder of a new, formed disk. That then bore witness to the start of a second empty disk though it knew nothing, so a write that only one absent replica still had could be lost.

**Fix.** A disk takes a founding only on answers to its own challenge, whether its peers are empty, marked or founded. A marked disk may found the shard on this disk's answer. So once a lane that has shown a mark shows another disk,
this disk asks that lane anew, and a late answer from the lane's earlier disk cannot draw it into the earlier founding.
A second check drew random links, restarts and disks amid foundings. It found that this rule lapsed once the new disk had been heard in its founding, and split a shard of two. A lane's mark is now remembered past that.
Disks that were emptied or put back to their mark split nothing in 24,000 runs.

If `form` was run again on one disk amid the founding, and links failed just so, the other disks could still end in two foundings, one with each of its marks, and neither could start.
An attempt failed, in which a disk refused a founding that listed a mark which it knew to be gone. More shards of four stayed stuck with it.
But a disk that has never started, and knows of no term, is as good as one that was put back to its mark. So it now changes to another founding that lists it, once as many peers as a start needs confirm that one.
In 1,500 random scenes of each size, the stuck shards of three went from 7 to 0, those of four from 18 to 0, and those of five from 15 to 9.
A third check found no way for this to drop a write: only a disk that has started vouches, and it logs that first, so a disk that changes has vouched for nothing.

A shard of five could still split three to two. The larger founding did not list the two, so they retired, and three are too few to start. But with only its mark, such a disk would have joined.
So it now joins a founding of the same origin that a majority confirms, as an empty disk does, and forgets the boots of its first founding.

**What is open.** A shard of five can still split so that no founding has a majority. So can a smaller one if a replica also stays down, or if it is `restore` that is repeated.
Nothing has been written then: empty the folders and form or restore them again. The cure is for disks to log what they have answered, and no time was left for that.

The one scene in 500 that is still stuck, number 277 of five replicas, is no split. Three of the five disks are formed again after they have answered a fourth, which then starts on those answers.
To the two that remain, that is a started shard which has lost a majority of its disks, and those could have committed writes. A rule that started it would also start a shard that has lost acknowledged writes, so it stays stuck.

A repeated `form` never gave a disk a new mark, but a repeated `restore --replace` did. It now leaves a sound disk of the same origin as it is, unless that has started. So only emptying the folders can cause this scene, which is now a stated limit.
`a_repeated_restore_leaves_a_disk_that_has_not_started_as_it_is` in `crates/waybill/tests/seats/planning.rs` shows that.

**Cost.** A founding takes up to one more round trip, and a disk that learns of it from a peer takes one more again. Empty and marked disks send a message that they did not send before.
The golden scripts begin 10 ms later for that, and tell the same stories. Four scenes of the simulator rested on the moment of the founding or on the dice that it used up, and were changed to allow for that.

**Test.** `an_old_message_from_an_empty_disk_founds_nothing` and the tests after it, in `crates/sim/tests/foundings.rs`.
