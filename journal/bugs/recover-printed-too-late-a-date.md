# `recover` lost writes from before the date that it printed

**Fixed.** Found by an independent test of recovery.

**How it showed.** A survivor had held keys for 30 s, while their decider was down. It died before the releases came. `recover` printed the times of its last envelopes, and 51 of 96 accounts lacked a write that had been acknowledged up to 30 s before those.

**Cause.** The dates left open holds out. Beside that, the restore ended every intent by the pledges in its source, so one whose other pledge was in a running shard was always aborted.

**Fix.** No date is later than the oldest hold or intent that waits for another shard, and `recover` names their keys. A restore leaves an intent open if its source lacks a shard that decides it, and that shard is then asked.

The writes themselves are still lost if their decider has forgotten them. Only a replay of that shard's archive could find them, and `recover` does not do that.

**Cost.** None.

**Tests.** `an_undo_that_lacks_verdicts_names_the_keys_that_recover_does_and_fails` in `crates/waybill/tests/disks/verdicts.rs`, and `a_backup_that_lacks_the_other_shard_keeps_its_intent` in `crates/machine`.
