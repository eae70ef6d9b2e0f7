# 07. One write was applied twice after a long suspension

**Fixed.**

**How it showed.** An `RPUSH` under `WB.HOLD` committed, and its gateway's machine was suspended for two hours before the outcome arrived. The client got `UNKNOWN`, and the job was in the list twice.

**Cause.** A shard checked a batch's age only if it did not know the session. It had forgotten this one, and rightly rejected the old batch. But another client's batch then made
the session anew, and the next copy of the old batch ran.

**Fix.** A shard rejects every batch that is a session's life old. It forgets a session only after a longer silence than that.

**Cost.** It changes what a log means. No write fails that did not before, since the gateway gives up such a batch anyway.

**Test.** `a_batch_is_applied_once_however_long_its_gateway_slept` in `crates/machine/src/state/tests.rs`.

**Checked.** An independent check still got a write applied twice. A batch's age is by its gateway's clock, so if that was over an hour ahead, the batch was still young when its session was forgotten. A shard now keeps a session until
every batch that it has applied is too old to run. The test is `a_batch_is_applied_once_though_its_gateways_clock_was_hours_ahead`.

A second check followed a batch through a forgotten session, a restarted one and a restore, by reading, and found no way to apply it twice.
