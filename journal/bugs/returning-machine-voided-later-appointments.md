# A machine that returned voided the appointments that were made on 0.2.0

**Fixed.** An independent check of the operator's tools found it, on real processes. No release has it.

**How it showed.** A cluster was restored, went back to 0.2.0, had a dead machine replaced, and was upgraded again. When that machine returned, every node restarted and went back to former holders. If all four seats had moved, the shard stayed down.

**Cause.** Release 0.2.0 saves the news without the times of restores. The machine that was off still had them, so all that the others knew seemed to be from before the restore.

**Fix.** Those times are also kept in a file of their own, which 0.2.0 leaves alone. The record that voids editions is not, since it would void a provisional edition that 0.2.0 had applied.

**Limits.** A machine whose folder is from the time on 0.2.0 learns the times from the others as it is upgraded. If no folder is older, empty the returning machine's.

**Test.** `an_appointment_under_release_0_2_still_follows_the_last_restore` in `crates/node/src/news/own_file.rs`.
