# Client caches missed writes across shards

**Found by** independent checks of clients and of requests across shards.

**How it showed.** redis-py's cache gave the old value for a commit after its own `MSET`. A copy of a value that was decided and never stored, or of a key that expired as it was deleted or moved, was never invalidated.

**Cause.** Only the holder invalidated, at the release, and only if what it stored had changed. A move freed ended keys without telling caches or the history.

**Fix.** A key is invalidated when it is held, whenever a decision is stored for it, and on the writer's node before the reply. A move reports the keys that it frees.

The first fix invalidated every read of a held key straight behind its reply. Lettuce stores a value after its I/O thread has handled such an invalidation, and so kept a third of its keys stale for good.

**Cost.** More invalidations than in Redis. On other nodes, a copy that was read between hold and decision lasts until the release.

**Test.** `a_writer_hears_that_its_copy_is_invalid_before_its_reply` and `a_copy_of_a_held_key_is_good_until_the_decision`.
