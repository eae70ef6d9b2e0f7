# Restored spares did not take their seats

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Spares held three of a shard's four seats, the first machines were off, and every data folder was lost. `restore` filled all four, but three started as spares, and the shard never served.

**Cause.** `restore` [did not save the appointment](restore-passed-over-former-spares.md), so that no restore would wait for spares that may be gone.

**Fix.** A machine that is restored is not gone. It claims its own seat, unless its folder knows of a later holder or restore, or it has another address than the source says. It saves no other machine's.
If the first machine is restored too, that yields as soon as the two meet, as it does if the spare has kept its folder.

`restore` on a node that is only a gateway failed, since that hosts no shard. It now says that nothing is needed. Such a node's news counts as a spare's, so its old folder brings back no file that the restore has left behind.

**Cost.** An operator who restores both the first machines and their successors, with no plan, and starts the two sets cut off from each other, gets two clusters. That was so before if the successors had kept their folders. A plan rules it out.

**Tests.** `restored_spares_take_their_seats_though_no_machine_remembers_them` and the next, in `crates/waybill/tests/seats/restoring.rs`.
