# One `XADD IDMP` let a held transaction push twice

**Fixed.** Found by an independent check of the hold's guards.

**How it showed.** With `clients.hold` and a cut of 10 s, stock redis-py ran `MULTI; XADD log IDMP ...; RPUSH q job; EXEC` twice for 12 of 15 producers, with no error.

**Cause.** If a shard remembered any one command, the node took the whole transaction for safe to repeat, and left out [both guards](hold-doubled-pushes.md). So it did for pushes to two lists, of which only one is in `unique_pushes`.

**Fix.** A plan says whether it is remembered only in part, and then has both guards. It keeps its limit of age.

**Cost.** Such a transaction gets `UNKNOWN` as a cut begins. Beside a push to a list in `unique_pushes`, writes that are no pushes to lists still count as harmless, since libraries keep their books there.

**Test.** `a_held_push_in_doubt_is_answered_before_its_client_would_send_it_again` and `one_idempotent_entry_does_not_make_a_transaction_safe_to_repeat` in `crates/gateway/tests/pipelines/resends.rs`.
