# `restore` passed over a spare that had held a seat

**Fixed.** The manual had it as a known issue.

**How it showed.** Most of a shard's holders had begun as spares, and lost their folders. `restore` called them free, and the shard stayed `not-formed`.

**Cause.** Only the news says who holds a seat, and with every node stopped nobody can tell it.

**Fix.** A backup has the holders in its file `setting`, and each appointed machine writes `holders/NAME` to the archive. `restore` fills the folder for that seat, but does not save the appointment.
So if no machine remembers it, the seats go back to their tables as before, and the spare deletes the data. Saving it would have made a restore wait for spares that may be gone. [Each spare now saves its own](restored-spares-took-no-seats.md).

**A second fix.** A spare that took its seat after a single backup learned of it only at its start, and needed a second restore. `restore` now leaves its source in an emptied spare's folder, and the node restores itself if it is given a seat in a shard that has yet to serve.
Filling the folder for every seat of its region would take a whole region's disk. A [plan](../restore-plan.md) can also carry the holders that a surviving node has saved.

**Test.** `a_restore_fills_the_spares_that_held_seats_and_have_lost_their_folders` and the test after it, in `crates/waybill/tests/seats/growing.rs`.
