# A returned job outlived its key

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** The only job of a list with a TTL of 4 s came back from a worker that had left, and could be popped 10 s later.

**Cause.** The pop removed the list, and the return made a new one with no TTL.

**Fix.** From level 3 a receipt has the end of its key. A return that makes the key anew gives it that end. Past it, the item stays in the ledger. That end could be out of date, which [lost pushes](returned-job-undid-persist.md), so it now comes from the key's tombstone.

**Cost.** About 12 bytes for each pop from a key with a TTL. The end is an order time, since ages differ between shards, so a leap of the clocks brings it nearer.

**Test.** `a_key_that_returning_items_make_anew_ends_as_the_old_one_would_have` in `crates/machine/src/state/tests/returning.rs`.
