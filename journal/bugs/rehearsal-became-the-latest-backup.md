# A rehearsal became the latest backup

**Fixed.** It was left open by [an earlier fix](rehearsal-wrote-to-the-real-archive.md).

**How it showed.** A restore was rehearsed with a file from before `[backup]`, while the cluster was stopped. The real restore of the latest date then had the rehearsal's jobs.

**Cause.** The copy took its store from the backup's applied file.

**Fix.** [That file alone gives no node a store](../restore-plan.md). The earlier fix was right that no rule can tell such a copy from the cluster itself. It was wrong to settle the doubt in the way that fails silently.

**Test.** `a_copy_of_a_stopped_cluster_takes_up_no_archive_that_is_later_than_its_file` and the next, in `crates/waybill/tests/seats/restoring.rs`, and the rehearsals in `planning.rs` beside it.
