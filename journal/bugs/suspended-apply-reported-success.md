# A suspended `apply` reported a lost edit as in force

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** It was paused after its claim, while two other edits were applied. It then exited with 0, though no node had ever had its file.

**Cause.** It took a later claim with a high enough base for one that was built on its own edit. But the first rival had passed over that revision.

**Fix.** It fails if any node answers its file with a later revision. It also takes the end of its login for success only if its own edit changes an admin.

**Test.** `an_apply_that_was_suspended_after_its_claim_does_not_take_later_edits_for_its_own` in `crates/waybill/tests/seats/rivals.rs`.
