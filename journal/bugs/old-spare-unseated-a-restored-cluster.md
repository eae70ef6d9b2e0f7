# A spare's old news unseated a restored cluster

**Fixed.** An independent check of the operator's tools found it, on real processes. Release 0.2.0 has it too.

**How it showed.** Seats had been drained to spares. Every folder was lost but an idle spare's, and the cluster was restored on its first nodes and took writes. When that spare started, the holders retired in favour of empty or dead machines. A second restore then undid acknowledged writes.

**Cause.** Holders merged by generation alone, and a restore onto empty disks goes back to generation 0.

**Fix.** The news has, for each seat, the time of the last restore after which it has served, and that ranks above the generation. Only the seat's own holder publishes it, as soon as it serves. Before that it takes no holders from a machine that has no seat.
A process whose file or holders are voided restarts, since all that runs in it assumes that those only rise.

One time for the whole table was simpler. But a shard that starts late, on former spares that kept their folders, would then have lost all its holders.

Two smaller faults went with it. A refused `restore` had already saved the backup's cluster file. And a seat went back to its first node even if that file banned it.

**Limits.** Release 0.2.0 drops these times, so its appointments always count. If a restored cluster goes back to 0.2.0, empty any spare that has been off ever since before you start it with a later release.

**Test.** The first three in `crates/waybill/tests/seats/restoring.rs`.
