# A full shard called an applied push not applied

**Fixed.** Found by an independent check of job queues.

**How it showed.** The retry of a `WB.ONCE` push got `OOM`, with its job in the list. So did re-sends under `unique_pushes` and `IDMP`.

**Cause.** The gateway refused it before any shard had looked for the first try.

**Fix.** From level 3 the gateway sends such a write on with a mark, and the shard answers it if it is a repeat, and gives `OOM` otherwise.

**Cost.** That `OOM` takes a commit. A retry that spans slots or must be uploaded is still refused at the gateway.

**Test.** `a_full_shard_answers_a_repeat_and_refuses_a_new_write` in `crates/machine/src/state/tests/unique_pushes.rs`.
