# A restore that had run and was undone lost the jobs that a node had saved

**Fixed.** An independent check of restores found it, on real processes.

**How it showed.** A node saved ten jobs in doubt as it stopped. It was restored by mistake, started, undone and started. The jobs were in no list and no ledger.

**Cause.** The restored node [left out the pops after the backup](saved-jobs-missed-a-replacement-and-a-restore.md), listed any others in the restored ledger, and deleted the file.

**Fix.** A whole restore copies the jobs into each folder that it sets aside, and `undo-restore` adds them to the node's file again.
Keeping the file for as long as the restore stands would have listed its jobs again after any later loss of the restore's note.

**What that missed.** The jobs were lost if their node was emptied and not undone. The same went for a node that has no folder to set aside: a spare, a gateway, or one whose shards `restore --shard` had left alone.
So a node that starts with saved jobs now offers them to every holder. One that has been restored since they were saved puts them in the folder that it has set aside. The node keeps a second file until a majority of each shard has answered.

**Cost.** Such a start asks every holder once. After an undo several nodes report the same jobs, which a ledger lists once.
An independent test found the exception: the ledger of a shard that was not restored, once it has settled 65,536 later entries, lists such a job again. A node does not know which slots its set-aside folders have.

**Limits.** A node that loses its disk before it has run again takes the jobs with it, restored or not. It was cut off when its workers died, so nothing else ever knew that they were unread. The other disks are just what they would be had the workers read them.

**Test.** `saved_jobs_are_listed_after_a_restore_that_has_run_and_been_undone` and the two that follow it, in `crates/waybill/tests/seats/unlisted.rs`.
