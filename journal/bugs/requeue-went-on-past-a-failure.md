# `unclaimed --requeue` went on past a failure, and so reordered jobs

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** A cut of 2 s failed 1,000 of 6,000 requeues. After a second run the thousands were in the order 4, 0, 1, 2, 3, 5.
- **Cause.** It sent the next batch whatever had become of the last.
- **Fix.** Its connection is strict, and it leaves a list at the first failure. So the entries that are left are always the oldest. `history --put-back` and `lost --put-back` are strict too.
- **Test.** `history::interrupting`, which kills each subcommand before and after each write, breaks its connection there, or has the write refused.
