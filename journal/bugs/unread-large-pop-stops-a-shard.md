# One unread pop of a million items stopped its shard

**Fixed** from level 3. An independent check of size and load found it.

**How it showed.** A client sent `LPOP jobs 1000000` and died. Writes of other keys failed for 4 to 7 s.

**Cause.** Items in doubt went to the ledger in steps, but the budget was asked only between two sets of receipts, and one op's items are one set.

**Fix.** `Receipts::list` can stop within a set. It remembers how many of each reply and key have gone, since a removal's name counts them.

**Cost.** Such a pop takes some seconds to be listed whole. A session that a restore ends still lists all its items at once.

**Test.** `the_items_of_one_large_pop_go_to_the_ledger_in_steps_and_keep_their_names` in `crates/machine`.
