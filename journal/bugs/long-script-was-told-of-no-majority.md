# A long script that waited too long was told that its shard had no majority

**Fixed.** The simulator found it, with seed 62000005.

**Cause.** A shard voids a long request while those have had their share, and the gateway sends it again. When its time ran out, it got the text for any write that is late.

**Fix.** A write that has come back more than twice from a shard that still takes writes gets a `TRYAGAIN` that says so.
A first try looked for the outcome `Deferred`. But this refusal is a plain `Void`, and another outcome would have needed a level.

**Test.** `long_scripts_that_wait_too_long_are_not_told_that_the_shard_has_no_majority` in `crates/sim/tests/cluster/long_requests.rs`.
