# Flushes that overlapped got `UNKNOWN` during a move

**Fixed from level 3.** Found by default seed 61000467, with no fault. Seed 62000862 had the same symptom.

**Cause.** A shard kept one bar for all flushes, and could hand it on only once. It also lapsed by the oldest flush's time. So a flush that had been told its turn could find a new hold in one shard.
It then ran there later than in the others. If a slot moved in between, nobody could say that this slot had been flushed.

**Fix.** Each flush whose turn has come gets a pass of its own. A shard takes no hold until all passes are used or have lapsed.

**Cost.** If a flush is never sent, holds wait for up to 0.5 s, as they did for a lone flush.

**Wrong guess.** One flush, or three, around one move never failed, in 30 timings. Both seeds take other paths on later builds, so the cause comes from the scene. The trace of 61000467 there has three flushes within 60 ms.

**Left.** A flush that a fault delays in one shard still gets `UNKNOWN` if slots move meanwhile.

**Test.** `flushes_that_overlap_get_no_error_among_holds_and_moves`. Without the passes, 9 of its 93 flushes got `UNKNOWN`. With them none of 111 did, and 182 `MSET`s ran in place of 134.
