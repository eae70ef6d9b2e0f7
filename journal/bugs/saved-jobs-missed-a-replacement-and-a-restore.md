# Jobs that a stopping node had saved were lost if it was replaced, and doubled by a restore

**Fixed.** An independent check of the operator's tools found both, on real processes. They were holes in [an earlier fix](stop-of-all-nodes-never-ended.md).

**How it showed.** A node that was cut off was stopped, and saved ten jobs that its dead workers had not read. A spare took its seat. It started as a spare, and the jobs were in no list and no ledger.
If instead the cluster was restored to before the pops, each job was in both.

**Cause.** Only a holder's gateway read the file, and it listed whatever was there.

**Fix.** A spare hands the jobs to holders, a portion at a time, and deletes the file once the ledgers have them all. A holder on 0.2.0 refuses, and the spare tries again.
The file has its date. A holder that has been restored since leaves out the pops that are later than the backup. Deleting the file in `restore` would have lost the earlier pops, and all of them after an undo.

**Limits.** Below level 4, the jobs are still listed after a restore of only some shards, or through a holder that was started empty. From then on [the shard knows](undone-pops-were-listed.md).

**Test.** `crates/waybill/tests/seats/unlisted.rs`.
