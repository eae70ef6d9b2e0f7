# `XREAD BLOCK` missed an entry that was removed at once

**Fixed.** Found by an independent check of the manual's caveats.

A client waited in `XREAD BLOCK`, and another pipelined `XADD` and `XDEL`. Redis gives the reader the entry. Here it timed out. So it did with `DEL`, a flush, or a trim by the next `XADD`.

**Cause.** A blocked reader is not in the log. Its replica told it to read again after the envelope, and by then the entry had gone.

**Fix.** The replica lends the state the ids for which readers wait. After the first request that gives one an entry, the state takes a *glimpse*: a copy of the stream that shares its blocks.
The next read is answered from that if the present stream lacks any of those entries. The gateway says since when the command has waited, so none gets what had gone before it began.

Two other ways were not built. Parking readers in the log would cost each a commit, and need a level. Always answering from the glimpse would give a reader that loops on `$` only the first entry of each envelope.

**Cost.** The next `XADD` copies one block while a glimpse lives, which is until its readers come, or 2 s. The entry can still be missed if the replica fails or the slot moves at that moment, or if reading it is a long request.
The reply is then that of a reader which has just reconnected.

At first only ids were compared, so a stream that was made anew with the same id passed for the old one. Whole entries are compared now.

**Still open.** Only the replica at which the reader waits has the glimpse. Another could have it only if every replica kept every removed entry for as long as a reader may be away, or if readers were in the log.
`known_bug_a_blocked_reader_misses_an_entry_that_comes_and_goes_as_its_replica_fails` shows it. A move alone lost no entry at any of 150 moments that we tried, 10 ms apart. It does if the reader's node is slow to follow, which has such a test too.

**Tests.** `streams::a_blocked_reader_gets_an_entry_that_is_removed_at_once`, and `a_blocked_reader_gets_no_entry_that_had_gone_before_it_began`.
