# `restore` told a seat's holder that it needed no data

**Fixed.** Found by an independent test of recovery.

**How it showed.** Spares held three of a shard's seats, every folder was lost, and the share was not mounted on those machines. `restore` said there "It needs no data", and exited with 0. The shard never served.

**Cause.** A source that could not be read counted as one that names no seat.

**Fix.** A spare without saved news is passed over only if the source has been read and names no seat for it. Otherwise `restore` exits with 1.

**Cost.** Such a spare needs the archive, or the backup's file `setting`, as the manual says.

**Test.** `a_spare_that_cannot_read_its_source_is_not_told_that_it_needs_no_data` in `crates/waybill/tests/seats/access.rs`.
