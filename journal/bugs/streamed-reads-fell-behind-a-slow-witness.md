# Streamed reads fell behind beside a slow witness

**Found by** default seed 13.

**How it showed.** Requests took 20 ms longer to reach one node of a region. A connection that streamed reads of hot keys fell further and further behind, to 100 ms.

**Cause.** While witnesses are slow, a read of another node's replica goes without a question, and so without a read time. Reads whose witness had answered still got times.
Each answer without a time was later than the times of the reads behind it, so those were read again, one round trip after another.

**Fix.** Once overlapping reads have times, the next waits for its witness and gets one too.

**Cost.** Such a stream waits one round trip to its witness.

**Test.** `default_seeds_exercise_every_feature_and_break_no_promise`.
