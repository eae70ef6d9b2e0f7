# The retry of a `WB.ONCE FCALL` was called another command

**Fixed.** Found by an independent check of the core.

**How it showed.** A function popped a job, its shard filled, and the retry got "already used with another command".

**Cause.** The command's digest left out the gateway's grant only for `EVAL` and `EVALSHA`. The grant says whether the shard is full.

**Fix.** It is left out for every scripting command.

**Cost.** During a rolling upgrade, such a call that is retried at a node of the other release gets that error.

**Test.** `the_retry_of_a_function_call_is_the_same_command_though_its_shard_has_filled` in `crates/gateway/tests/pipelines/resends.rs`.
