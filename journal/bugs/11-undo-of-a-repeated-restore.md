# 11. After a repeated restore, `undo-restore` put back the backup

**Fixed.**

**How it showed.** A loop of `restore --replace` failed at its fourth node and was run again. `undo-restore` then reported success on every node, but three of them served the backup.
Likewise a repeated loop of `undo-restore`, or one on a node that had had no data, went back to whatever an earlier restore had left there.

**Cause.** It took the `replaced-N` folder with the highest number, and each node counted for itself.

**Fix.** `restore` leaves a note in the shard's folder, which names the folder that it replaced. If it replaces a restore that has never been part of a founding, and so has taken no write, it takes over
that one's note. So a repeated restore is undone whole. `undo-restore` follows the note and nothing else. It refuses and lists the folders if there is no note, if it has been followed already, if the shard has run
between two restores since the backup, or if the restore was over a day ago. `--to` then names the folder. Without `--shard` it also refuses shards that were restored at different times.

A stopped node cannot know of a restore that never reached it. If it is told to undo all the same, and has had another within the day, it undoes that one, and says from which folder.

**Cost.** Going back by a second restore, or after more than a day, needs `--to`.

**Test.** `an_undo_goes_back_to_before_a_repeated_restore_and_guesses_nothing` in `crates/waybill/tests/disks/foundings.rs`, and the test in `crates/node/src/backup/undo.rs`. The simulator has no folders.
