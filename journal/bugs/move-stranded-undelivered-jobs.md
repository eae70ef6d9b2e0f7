# A move during a cut stranded undelivered jobs

**Fixed.** Found by an independent check of moves.

**How it showed.** 20 jobs were popped for a region that was cut off, and their slot then moved. After the heal none returned, and all were `in-doubt`.

**Cause.** A doubt names a receipt of one session in one shard. Only the giver could tie that to the entry, and it forgot the tie when the move ended.

**Fix.** The gateway also tells the slot's owner the name of each item whose reply it never sent. From level 3 that relabels the entry. It never makes one, since an item
that has returned leaves no mark. A taker does not answer while the entry may still come from its giver.

**Cost.** The key and about 30 bytes of log for each such item. A late *confirmation* still does not follow a move, so a delivered job can stay listed. Nor does the news of a pop whose receipts were too large to send to its gateway.

**Test.** `they_go_back_after_an_outage_in_which_their_key_has_moved` in `crates/sim/tests/cluster/returns.rs`.
At first it passed without the fix: its operator was in the region that was cut off, so nothing moved.
