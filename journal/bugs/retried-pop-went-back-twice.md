# The job of a retried pop went back twice

**Fixed.** Found by an independent check of job queues.

**How it showed.** A `WB.ONCE` pop was retried, and its worker died. `unclaimed --requeue` and `history --put-back` each returned the job.

**Cause.** The ledger and the history know a removal by its key, item and time. A repeat made its receipts anew, with its own time.

**Fix.** From level 3 the pop's record keeps the time of the removal, and receipts and entries carry it. The time of the answer still tells the reports of different answers apart.
A repeat now also gets an error if the history has put its item back, where it used to hand the job out as well.

**Cost.** About 11 bytes for each remembered pop.

**Test.** `a_pop_that_was_repeated_is_one_removal_to_the_ledger_and_the_history` and the test after it, in `crates/machine/src/state/tests/recalling.rs`.
