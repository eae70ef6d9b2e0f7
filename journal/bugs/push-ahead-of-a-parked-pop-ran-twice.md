# A push ahead of a parked pop ran twice

**Open.** Found by an independent check of the fixes to held writes. 0.2.0 has it too.

**How it shows.** Under `clients.hold`, redis-py sent a pipeline of `RPUSH` and `BLPOP`, and a cut of 7 s began while the pop was parked. It timed out, sent both to the same node again, and the push ran twice.

**Cause.** A parked pop does not count as held (`Command::was_held`), so the hang-up notes no write as given up.

**No fix was tried.** Clients also hang up on parked pops when all is well. To count those would refuse their hosts' next equal pushes.

**Test.** `known_bug_a_push_ahead_of_a_parked_pop_runs_again_with_its_pipeline` in `crates/gateway/tests/pipelines/resends.rs`.
