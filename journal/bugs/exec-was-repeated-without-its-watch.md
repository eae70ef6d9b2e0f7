# Cluster clients repeated `EXEC` without its `WATCH`

**Fixed.** Found by independent tests of the clients and of the job libraries.

**How it showed.** In a cut of 3 s, ten of ten transactions of GLIDE, ioredis and redis-rs overwrote a rival's confirmed write, and were answered with success.

**Cause.** `EXEC` dropped the watches and got `TRYAGAIN`. Those clients then sent `MULTI` to `EXEC` again, and the copy ran unguarded.

**Fix.** On both addresses, a transaction with watches gets `EXECABORT`, which quotes the reason. No node sends `MOVED`, `ASK` or `CLUSTERDOWN`, so no redirection can have the same effect. Nor can a `TRYAGAIN` for another command of its pipeline, [which is no longer retried](cluster-clients-repeated-pipelines.md).

We did not keep the watch for the next `EXEC` instead. A copy may come through another connection, and the next transaction on this one may be another caller's.

**Wrong guess.** The watches were first looked for in the op, which a refusal for overload or for a share has dropped by then. An independent test found that. The plan now says so itself.

**Cost.** A program that restarts from `WATCH` after `TRYAGAIN` must do so after this error too. `waybill import` does. The checkers hold it to all the promises of `TRYAGAIN`.

**Test.** `a_watched_transaction_gets_no_error_that_a_library_retries`. The simulator's judge also checks that in every run.
