# `restore` passed over a spare that had held a seat

**Fixed, where the source knows of the seat.** The manual had it as a known issue.

**How it showed.** Most of a shard's holders had begun as spares, and lost their folders. `restore` called them free, and the shard stayed `not-formed`.

**Cause.** Only the news says who holds a seat, and with every node stopped nobody can tell it.

**Fix.** A backup has the holders in its file `setting`, and each appointed machine writes `holders/NAME` to the archive. `restore` fills the folder for that seat, but does not save the appointment.
So if no machine remembers it, the seats go back to their tables as before, and the spare deletes the data. Saving it would have made a restore wait for spares that may be gone.

**Open.** A spare that took its seat after a single backup still learns of it only at its start, and needs a second restore.

**Test.** `a_restore_fills_the_spares_that_held_seats_and_have_lost_their_folders` and the `known_bug_` test after it, in `crates/waybill/tests/seats/growing.rs`.
