# 11. After a repeated restore, `undo-restore` put back the backup

**Fixed in part.** A node on which the mistaken restore was never run still undoes one of its own from the same day.

**How it showed.** A loop of `restore --replace` failed at its fourth node and was run again. `undo-restore` then reported success on every node, but three of them served the backup.
Likewise a repeated loop of `undo-restore`, or one on a node that had had no data, went back to whatever an earlier restore had left there.

**Cause.** It took the `replaced-N` folder with the highest number, and each node counted for itself.

**Fix.** `restore` leaves a note in the shard's folder, which names the folder that it replaced. If it replaces a restore that has never been part of a founding, and so has taken no write, it takes over
that one's note. So a repeated restore is undone whole. `undo-restore` follows the note and nothing else. It refuses and lists the folders if there is no note, if it has been followed already, if the shard has run
between two restores since the backup, or if the restore was over a day ago. `--to` then names the folder. Without `--shard` it also refuses shards that were restored at different times.

An independent check had the restore fail on three nodes that lacked the backup. The undo then took those three back to before an earlier restore, and they served that. So `restore` now marks the present note before it does anything else,
and `undo-restore` refuses a note that has the mark.

A stopped node cannot know of a restore that was never run on it. If it is told to undo all the same, and has had another within the day, it undoes that one, and says from which folder. Its disk and the command are those of a rightful undo, so
only an undo that always names its restore could tell them apart. The day is by the wall clock, but only adds a refusal: no clock chooses a folder.

**Cost.** Going back by a second restore, after one that failed, or after more than a day, needs `--to`.

**Test.** `an_undo_goes_back_to_before_a_repeated_restore_and_guesses_nothing` in `crates/waybill/tests/disks/foundings.rs`, and the test in `crates/node/src/backup/undo.rs`. The simulator has no folders.
Beside the first are `an_undo_after_a_restore_that_failed_does_not_undo_the_one_before`, and `known_bug_11_…`, which is expected to fail.
