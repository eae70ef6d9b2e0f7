# 11. After a repeated restore, `undo-restore` put back the backup

**Fixed.**

**How it showed.** A loop of `restore --replace` failed at its fourth node and was run again. `undo-restore` then reported success on every node, but three of them served the backup.
Likewise a repeated loop of `undo-restore`, or one on a node that had had no data, went back to whatever an earlier restore had left there.

**Cause.** It took the `replaced-N` folder with the highest number, and each node counted for itself.

**Fix.** An undo names its restore. `restore` draws an id, prints it, and leaves it in a note in the shard's folder, with the name of the folder that it replaced. `undo-restore --id` follows only a note with that id.
If `restore` replaces one that has never been part of a founding, and so has taken no write, it takes over that one's note. So a repeated restore is undone whole.

Without an id, a node undoes its last restore. It refuses if that is over a day old, if an undo or a failed restore has followed it, or if the backup is from before the restore that came before.
An independent check showed that this cannot be enough. A stopped node cannot know of a restore that was never run on it, so its disk and the command are those of a rightful undo of the one before.
But its shard can know. If the restore had run, the disk that is put back is marked as provisional, in its log. Such a replica starts only once it has heard every peer in its own founding, and until then it outvotes none.

A second fix demanded the id whenever the shard had run. Another check found that this broke the command as it is used, with one line for all nodes.

The command could also be run for a whole shard that the mistaken restore never touched, and that was rightly restored within the day. It then undid that restore.
Three fixes in turn gathered evidence of a later restore elsewhere: a mark in the map of owners, a file that running replicas wrote when `restore` asked for their clocks, and how long the other shards had been running.
Independent checks broke each. If two shards were restored together and stopped, and one was restored again out of everyone's reach, the other's disks and the command were those of a rightful undo.

Only the operator knows which restore is meant. So with several shards `undo-restore` now needs `--shard` or `--id`, and its refusal says what to add. The gathering of evidence is deleted.
`--shard` may list shards that the node does not host, so one line still serves for all nodes.

**Cost.** The first start after an undo without ids needs every replica of the shard. If one is gone, the undo must be repeated with each node's id. It also needs the id if the earlier log cannot be read.
A script that runs the bare command on a cluster of several shards must add `--shard`.

**Test.** In `crates/waybill/tests/disks/foundings.rs`: `an_undo_goes_back_to_before_a_repeated_restore_and_guesses_nothing`, `a_majority_that_undoes_the_wrong_restore_serves_nothing_and_can_take_that_back`, and the
tests beside them whose names begin with `an_undo_`. The simulator has no folders.
