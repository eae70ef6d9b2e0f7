# An undone restore left no gap in the history

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `undo-restore`, `history` exited with 0 without 10 of 30 pops. `lost --put-back` took those jobs for lost, and they ran twice.
- **Cause.** The undo brings back the old log and the old history. Their next envelope follows their last, as after any outage, so the history claimed to be whole.
- **Fix.** The undo leaves a file in the history's folder with the time of its last record. When the replica has caught up, it adds that time. Searches report the span as a gap, and it is never lent, so a replica that copies the history has the gap too.
- **Cost.** An undo makes a gap even if the restored shard never served, since one node cannot know that of its peers. A replica that took part in neither the restore nor the undo has no such file.
- **Wrong guesses.** Cutting the span out of the segments was tried on paper. It loses real records, and a peer fills the hole.
- **Test.** `disks::owners::the_time_of_an_undone_restore_is_a_gap_in_the_history_also_on_a_rebuilt_replica`, and a test of the same in `host`.
