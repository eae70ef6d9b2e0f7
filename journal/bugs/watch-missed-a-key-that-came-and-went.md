# A watch missed a key that came and went across shards

**Found by** three independent checks.

**How it showed.** `EXEC` ran though a request across shards had made its watched key, and that had been removed or had expired. Two clients claimed one ticket.

**Cause.** The decider sent, and the holder stored, only differences. A key that was absent before and after left no tombstone.

**Fix.** At level 3 a decision names every guest that it touched, and the release always leaves a stamp or a tombstone. A list that ends before its release goes into the history.

**Cost.** None measured.

**Test.** `a_key_that_came_and_went_breaks_a_watch`.
