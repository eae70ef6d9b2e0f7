# 07. One write was applied twice after a long suspension

**Fixed.**

**How it showed.** An `RPUSH` under `WB.HOLD` committed, and its gateway's machine was suspended for two hours before the outcome arrived. The client got `UNKNOWN`, and the job was in the list twice.

**Cause.** A shard checked a batch's age only if it did not know the session. It had forgotten this one, and rightly rejected the old batch. But another client's batch then made
the session anew, and the next copy of the old batch ran.

**Fix.** A shard rejects every batch that is a session's life old. It forgets a session only after a longer silence than that.

**Cost.** It changes what a log means. No write fails that did not before, since the gateway gives up such a batch anyway.

**Test.** `a_batch_is_applied_once_however_long_its_gateway_slept` in `crates/machine/src/state/tests.rs`.
