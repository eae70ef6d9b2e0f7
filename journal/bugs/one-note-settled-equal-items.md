# Only one of two equal items could be put back

**Fixed.** Found by an independent check of job queues.

**How it showed.** Two workers got equal items in one commit, and one died. `history --put-back` returned the first, and called the second "put back before".

**Cause.** The ledger knows no record's id. Its note in the history has a hash that the equal items of a commit share, and it counted for them all.

**Fix.** A note settles one record. A search for ids also returns their equals, so that they can be counted. A put-back that goes through the ledger leaves one note, and no longer two.

**Cost.** None. If a node of release 0.2 answers, a note still counts for all, which doubles nothing.

**Test.** `each_of_a_commits_equal_items_goes_back_once_by_the_ledger_or_the_history`.
