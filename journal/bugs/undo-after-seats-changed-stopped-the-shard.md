# An undo after most seats had changed hands stopped the shard

**Fixed.** Found by an independent test of the tools.

**How it showed.** Spares took three of four seats after a restore. `undo-restore` exited with 0 on the last old holder, and the spares were emptied as the manual says. The shard never served, and `status` named no way out.

**Cause.** One disk had the earlier data, and three were empty. Nothing checked that a majority could go back.

**Fix.** A restore notes the generations of the shard's seats. The undo is refused, before anything has changed, once half of them have risen. It names the way back: `--to`, `recover` and `restore`.

**Cost.** A node that had missed such changes before the restore counts them too, and needs `--to`. A restore by release 0.2 has no such note, and is not checked.

**Test.** `an_undo_is_refused_once_half_of_the_seats_have_changed_hands_and_names_the_way_back` in `crates/waybill/tests/seats/undoing.rs`.
