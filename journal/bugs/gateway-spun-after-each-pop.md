# A gateway's thread spun after each pop, where trips are slow

**Fixed.** Found by counting a node's system calls while [making it rest](../reads-at-sixty-shards.md).

**How it showed.** With 5 ms between neighbours, a node called `epoll_wait` 14,300 times a second, and slept 370 times. No answer was wrong.

**Cause.** A delivered pop is confirmed once a witness has told the time. It counted as work until its question had left, and [spacing](../slow-regions.md) holds a question back for a quarter of a trip.
The simulator charges nothing for an empty turn, so it showed nothing.

**Fix.** It counts as work only until its question is wanted. The node then made 1,700 such calls. The other places that ask for a turn at once were read, and each has work that the turn does.

**Cost.** None.

**Test.** `a_reply_whose_question_has_yet_to_leave_keeps_no_thread_awake` in `crates/gateway`.
