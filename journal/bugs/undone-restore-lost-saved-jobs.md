# A restore that had run and was undone lost the jobs that a node had saved

**Fixed.** An independent check of restores found it, on real processes.

**How it showed.** A node saved ten jobs in doubt as it stopped. It was restored by mistake, started, undone and started. The jobs were in no list and no ledger.

**Cause.** The restored node [left out the pops after the backup](saved-jobs-missed-a-replacement-and-a-restore.md), listed any others in the restored ledger, and deleted the file.

**Fix.** A whole restore copies the jobs into each folder that it sets aside, and `undo-restore` adds them to the node's file again.
Keeping the file for as long as the restore stands would have listed its jobs again after any later loss of the restore's note.

**Limits.** If such a node is emptied and not undone, the jobs are only in the history.
The node was cut off when its workers died, so only its disk ever knew that those jobs were unread. It could copy them to the other nodes' set-aside folders once it runs, but it may be emptied before that, so no fix is complete. We have not tried that one.
`known_bug_saved_jobs_are_listed_if_their_node_is_emptied_after_a_mistaken_restore` shows the case.

**Test.** `saved_jobs_are_listed_after_a_restore_that_has_run_and_been_undone` in `crates/waybill/tests/seats/unlisted.rs`.
