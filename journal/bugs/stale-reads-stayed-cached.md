# Lettuce's cache kept what it read in a cut

**Fixed.** Found by an independent check of stock clients.

**How it showed.** Of 500 keys that were read under `READONLY` in a cut, 105 to 268 stayed stale after the heal.

**Cause.** With no replica to follow it, a key was invalidated straight behind its value, and then forgotten. Lettuce handles that invalidation before the caller's thread has stored the value.

**Fix.** The key stays in the table, and is invalidated again when its shard is back.

**Cost.** One more invalidation for each such key.

**Test.** `a_stale_read_is_invalidated_at_once_and_again_after_the_heal` in `crates/sim/tests/cluster/listeners.rs`.
