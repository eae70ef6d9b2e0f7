# Restored spares did not take their seats

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Spares held three of a shard's four seats, the first machines were off, and every data folder was lost. `restore` filled all four, but three started as spares, and the shard never served.

**Cause.** `restore` [did not save the appointment](restore-passed-over-former-spares.md), so that no restore would wait for spares that may be gone.

**Fix.** A machine that is restored is not gone. It claims its own seat, unless its folder knows of a later holder or restore, or it has another address than the source says. It saves no other machine's.
If the first machine is restored too, that yields as soon as the two meet, as it does if the spare has kept its folder.

`restore` on a node that is only a gateway failed, since that hosts no shard. It now says that nothing is needed. Such a node's news counts as a spare's, so its old folder brings back no file that the restore has left behind.

**A second fix.** If all of a shard's seats had changed hands, the first machines and their successors could now each found it, one set after the other. The later one then deleted the other's confirmed writes.
We thought that a plan ruled this out. An independent test showed that it never had: a first machine that `restore` passed over forgot the plan's holders, and restored itself as it started.
Such a machine now recalls those holders first. Without a plan it takes them from the source, for any shard whose seats have all changed hands. In any other shard the two sets share a machine.

**Cost.** To restore such a shard on its first machines, the operator must ban the successors. `restore` says so.

**Tests.** `restored_spares_take_their_seats_though_no_machine_remembers_them` and the next two, in `crates/waybill/tests/seats/restoring.rs`.
