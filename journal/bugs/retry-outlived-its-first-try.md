# A retry ran after its shard had forgotten the first try

**Fixed.** Found by independent checks of job queues and of streams.

**How it showed.** A push was applied, its reply was lost, and its region was cut off for 310 s. Retried all the while under `WB.ONCE`, it ran again at the heal. So did a held re-send to a list in `unique_pushes`, and one of `XADD IDMP` after 105 s.

**Cause.** Only a try that reaches the log renews a record. The gateway guarded one waiting `WB.ONCE`, but no series of refused ones, and neither of the other kinds. Its `TRYAGAIN` then invited the blind retry.

**Fix.** A node remembers when it first failed each such write, and a retry is as old as that. One that is too old gets a final error, which says that an earlier try may have been applied.
The first try is older still, by its client's timeout. So level 3 keeps an id for a sixth minute, and the other kinds wait for only four fifths of their memory.

**Cost.** A fifth more memory for ids. In a long cut, a `WB.ONCE` fails even if no copy was ever applied. So did the other two kinds, until [their shards could judge them](held-repeats-were-refused.md).
It notes 262,144 writes at most, forgets them when it restarts, and knows nothing of the tries at other nodes.

**Test.** `a_write_that_is_retried_or_held_for_longer_than_it_is_remembered_is_not_run` in `crates/gateway/tests/pipelines/resends.rs`, and `an_id_outlasts_the_longest_wait_of_a_retry` in `crates/machine/src/state/tests.rs`.
