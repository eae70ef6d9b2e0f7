# 11. After a repeated restore, `undo-restore` put back the backup

**Fixed.**

**How it showed.** A loop of `restore --replace` failed at its fourth node and was run again. `undo-restore` then reported success on every node, but three of them served the backup.
Likewise a repeated loop of `undo-restore`, or one on a node that had had no data, went back to whatever an earlier restore had left there.

**Cause.** It took the `replaced-N` folder with the highest number, and each node counted for itself.

**Fix.** An undo names its restore. `restore` draws an id, prints it, and leaves it in a note in the shard's folder, with the name of the folder that it replaced. `undo-restore --id` follows only a note with that id.
If `restore` replaces one that has never been part of a founding, and so has taken no write, it takes over that one's note. So a repeated restore is undone whole. Only such a restore is undone without an id.

A first fix let the node judge whether its last restore was the one meant: by its age, by the backup's date, and by a mark that a failed restore left. An independent check showed that this cannot be enough. A stopped node cannot know of a restore
that was never run on it, so its disk and the command are those of a rightful undo of the one before. Those rules are gone. The backup's name would not do as the id, since both restores may be of one backup.

**Cost.** Each node has an id of its own, so the same command line cannot be run on all of them. An operator who has lost an id finds it in the refusal, beside the restore's date.

**Test.** `an_undo_goes_back_to_before_a_repeated_restore_and_guesses_nothing` and `an_undo_on_a_node_that_a_restore_missed_does_not_undo_the_one_before`, in `crates/waybill/tests/disks/foundings.rs`. The simulator has no folders.
