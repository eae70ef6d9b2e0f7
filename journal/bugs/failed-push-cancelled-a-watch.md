# A push that never took effect cancelled a `WATCH` of its list

**Fixed.** Found in a review of [jobs in one commit](../parallel-commit.md).

**How it showed.** A client watched an empty list at which a worker waited. A producer's node died between its save and its push, so the push was aborted. The watcher's `EXEC` answered nil.

**Cause.** A push for a waiting worker runs at once, together with that worker's take, and only the lease is in doubt. The emptied list left a tombstone, by which `WATCH` tells that an absent key has come and gone.

**Fix.** The push puts the former tombstone back, and its commit leaves the new one, with the push's own stamp. An `EXEC` whose watch is older than a push in doubt waits for the verdict, unless a key has surely changed.
So does the hold of a transaction across shards.

To take the tombstone back at an abort would spare the usual push any work. But a real write of the same envelope has the same stamp, and would be taken back with it. A missed change is worse than a needless nil.

**Cost.** Each such push makes two more look-ups and two more edits among its slot's tombstones. In a development build, `hot_path fleet` went from 21.39 to 21.53 billion instructions, or 0.7% more. An `EXEC` that watches an absent key in the slot of a queue with jobs in doubt looks through those.

**What stays.** The stream of leases does change, since the aborted push has used up a token, and `XINFO STREAM` shows that. A booking that fails also writes to it. Either cancels a `WATCH` of the stream.

**Tests.** `a_promised_push_that_fails_cancels_no_watch_of_its_list` in the simulator, and `a_watch_of_the_list_is_cancelled_by_just_the_later_pushes_that_commit` in `crates/machine`.
