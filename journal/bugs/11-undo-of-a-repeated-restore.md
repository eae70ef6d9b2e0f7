# 11. After a repeated restore, `undo-restore` put back the backup

**Fixed in part.**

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
So a restored shard now says so in the map of owners, before it answers another shard or serves. A shard that has heard that of another since its own first write is undone only with `--shard` or `--id`.

An independent check found that the undo replayed the log to learn that, scripts and all, and went ahead if it could not. It now reads only the tables and the log's maps, and refuses if it cannot.
And a shard can know of a restore that is never started, since `restore` asks every other shard's replicas for their clocks. Each that serves now leaves a file beside its note, and is then undone only by name.

If the other shard was stopped too, and the mistaken restore was never started, it had heard nothing. Its disks and the command were then those of a rightful undo, and it undid its restore.
No node can tell the two apart by itself, so the command now refuses unless it has evidence. Either the node hosts every shard and can compare their restores,
or every other shard has had all its replicas running since before this one first ran on its restore, and `restore` has asked none of them anything since.
Shards that were restored with this one may be stopped, if one other runs so. At first any could be: an independent check then restored a third shard
while the running one was out of reach, and the rightful restore was undone.
`--shard` may now list shards that the node does not host, as it may for `restore`, so one line still serves for all nodes.

**What is open.** If two shards were restored together and are both stopped, and one is restored again by mistake, with no `--shard` and out of the reach of every running shard, nobody else knows.
The other's disks and the command are then those of a rightful undo of both, so it undoes its restore and says so. `--to` takes that back.
An attempt demanded that all the other shards have kept running. That refuses every undo of two shards that does not name them, so it was not kept.

**Cost.** The first start after an undo without ids needs every replica of the shard. If one is gone, the undo must be repeated with each node's id. It also needs the id if the earlier log cannot be read.
In a cluster of several shards, a restored shard starts a commit or two later. A shard that served while `restore` was run for another needs `--shard`, even if that failed or only completed their common restore.
Where shards have nodes of their own, the undo of a restore that has run needs `--shard` if the whole cluster is stopped, or if a shard that was not restored with it has stopped a node since.

**Test.** In `crates/waybill/tests/disks/foundings.rs`: `an_undo_goes_back_to_before_a_repeated_restore_and_guesses_nothing`, `a_majority_that_undoes_the_wrong_restore_serves_nothing_and_can_take_that_back`, and the
tests beside them whose names begin with `an_undo_`. The `known_bug_11_` test there is expected to fail. The simulator has no folders.
