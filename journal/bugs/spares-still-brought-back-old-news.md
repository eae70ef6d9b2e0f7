# A spare had three more ways to bring back what a restore had left behind

**Fixed.** They were left over from [the first fix](old-spare-unseated-a-restored-cluster.md). Each showed on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A spare on 0.2.0 gave the restored cluster its later file, and unseated two holders. | Its notes name no sender, and so counted as a holder's. | The link says who sent the note. If that is a spare, the note is treated as any spare's. |
| The spare's file came back if it had been applied by a clock that was ahead of the restore's. | Only times told which editions were from before the restore. | If one side of a call has yet to hear of the restore, and has only a spare's word for its file, the other's file stands. |
| It came back through an emptied holder that had restarted. | That it came from a spare was kept in memory. | That is part of the saved edition. `apply` and `restore` clear it. |

**Rejected.** Voiding every edition whose first node did not know of the restore needs no clock either. But it would void a file that is applied just as a holder announces the restore, or through nodes of 0.2.0.

**Cost.** A node can restart once needlessly, if a file is applied in the moment in which it first hears of a restore.

**Limits.** The spare on 0.2.0 keeps its own later file, and refuses each `apply` until it is upgraded or emptied. A holder on 0.2.0 still takes a spare's news, and passes it on as its own.

**Test.** `a_spare_of_release_0_2_brings_back_no_holder_and_no_file` in `crates/host/src/news.rs`. `an_emptied_holder_passes_on_no_abandoned_file_though_it_has_restarted` and the next, in `crates/waybill/tests/seats/restoring.rs`.
