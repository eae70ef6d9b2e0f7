# A write that was answered as a read put finished jobs in doubt

**Fixed.** Found by an independent check of the ledger.

**How it showed.** While a script's job was being followed up, its host sent a `SET NX` that lost. All 20 finished jobs were listed, with no fault.

**Cause.** `Conduct::report_result` looked only for the reply of an applied write, and took its absence for a failure.

**Fix.** It takes the reply of a read too.

**Cost.** None.

**Test.** `a_write_that_is_answered_as_a_read_has_not_failed` in `crates/gateway/tests/pipelines/full_ledger.rs`.
