# After an undo, a replica with an empty disk tore transactions

**Fixed.** It was known from reading [the code for kept verdicts](../kept-verdicts.md), and had not been seen.

**How it showed.** The shard started while another had no majority, so the empty replica had its copy before any could serve. It then served two commits before its peers, and lent held keys with their old values. Pairs of accounts were torn in both of two runs.

**Cause.** Only a replica that had the file `verdicts` waited for those to be logged.

**Fix.** Heartbeats say whether their replica has yet to log its verdicts. One that does not yet serve waits while a peer says so. It has heard a majority by then, or it would not have caught up.

Refusing to send a copy until then would have missed a replica that catches up from the log, as one does that was off for the whole restore.

**Cost.** Such a replica serves two commits later. Release 0.2.1 neither sends nor heeds the flag, and has no verdicts.

**Test.** `nor_does_it_if_the_nearest_replica_starts_with_an_empty_disk` in `crates/waybill/tests/disks/verdicts.rs`.
