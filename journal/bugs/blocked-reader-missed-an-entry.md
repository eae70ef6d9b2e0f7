# `XREAD BLOCK` missed an entry that was removed at once

**Fixed.** Found by an independent check of the manual's caveats.

A client waited in `XREAD BLOCK`, and another pipelined `XADD` and `XDEL`. Redis gives the reader the entry. Here it timed out. So it did with `DEL`, a flush, or a trim by the next `XADD`.

**Cause.** A blocked reader is not in the log. Its replica told it to read again after the envelope, and by then the entry had gone.

**Fix.** The replica lends the state the ids for which readers wait. After the first request that gives one an entry, the state takes a *glimpse*: a copy of the stream that shares its blocks.
The next read is answered from that if the present stream lacks any of those entries. The gateway says since when the command has waited, so none gets what had gone before it began.

Two other ways were not built. Parking readers in the log would cost each a commit, and need a level. Always answering from the glimpse would give a reader that loops on `$` only the first entry of each envelope.

The entry can still be missed if reading it is a long request.

At first only ids were compared, so a stream that was made anew with the same id passed for the old one. Whole entries are compared now.

## Through failures and moves

That left the glimpse at one replica. A reader that went to another, because its own had failed or its slot had moved, got nil at its timeout.

| Option | |
|---|---|
| Put readers in the log | A commit for each wait, and a level |
| Keep what is removed | Every removal would need a hook, and none knows how the adding request left the stream |
| Every replica shares the stream's blocks after each request | The next `XADD` would always copy a block |
| **Every replica copies the new entries** | Chosen. The copy is no larger than what the request wrote. A stream that is stored whole is still shared |

Each replica keeps these for a minute, up to 32 MiB, and finds by the gateway's time what a reader is owed. So the state no longer needs the readers' cursors.
A reader that has been told of an entry still pins its glimpse, so without a fault the limit does not matter.

A wrong guess was that the giver of a slot need only look there before it answers `Elsewhere`. A paused gateway learns of the new owner first, and never asks the giver. It now asks the shard that it last asked, once, and goes on if that has nothing or is down.

Another was that the first glimpse which a replica has is the first that came. A taker has none from before the move, and the reader then skipped an entry that was still there.
So a glimpse notes the entry before its own, and answers no reader that lacks that one.

What remains is a reader that is away for longer than those limits, or comes to a replica which has skipped the entry by copying a peer's state. In Redis its connection would have broken, with the same loss.

**Tests.** `streams::a_blocked_reader_gets_an_entry_that_is_removed_at_once`, and `a_blocked_reader_gets_no_entry_that_had_gone_before_it_began`. Those named `a_blocked_reader_gets_an_entry_that_comes_and_goes_…` have the faults.
