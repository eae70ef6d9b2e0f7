# An equal job hid a lost one

**Fixed in the command.** Found by an independent check of schedulers.

**How it showed.** A scheduler's push failed, and another producer pushed an equal job. `waybill lost` said "0 lost" and exited with 0.

**Cause.** Without an id, any equal item counted as the delivery. A scheduler with a pool of connections sends the same commands, so no verdict is possible.

**Fix.** Such takes are unproven. The command counts them, shows the latest, exits with 3, and puts none of them back. An alarm without an id still rings only for jobs of which there is no trace.

**Cost.** A script that gives no id and expects 0 must add `--id-pattern '.+'`, which says that no two jobs are equal.

**Test.** `a_job_that_only_an_equal_item_vouches_for_is_shown_as_unproven_and_not_put_back`.
