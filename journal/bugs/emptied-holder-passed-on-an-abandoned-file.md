# A holder that was started empty brought an abandoned file back

**Fixed.** An independent check of the fixes to `restore` found it, on real processes.

**How it showed.** Three holders were restored, and the fourth started with an empty folder. The cluster went on with a later file that only a free spare had kept.

**Cause.** The fourth knew of no restore. It took the spare's file, and the others took it from there as a holder's.

**Fix.** A machine says so if its file has come from one with no seat, and a restored node does not take that file. The emptied holder still takes it, since a spare may be all that it can reach, and restarts once the file is voided.

At first that was kept in memory only, and [a restart lost it](spares-still-brought-back-old-news.md).

**Test.** `a_restored_node_takes_no_spares_file_by_way_of_other_holders` in `crates/host/src/news.rs`.
