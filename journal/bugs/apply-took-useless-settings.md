# `apply` took a limit of 2 bytes, and an archive that could not be written

**Fixed.** Found by a trial of the manual.

**How it showed.** Both were reported as in force.

**Cause.** Neither was checked.

**Fix.** A changed `max_memory` must be at least 1,000 bytes. Each node tries a changed store: it checks a folder's permissions, or writes and deletes an empty object.

**Cost.** A store that does not answer within a second passes, and `status` reports it later.

**Test.** `the_http_port_neither_shows_nor_decides_the_archive_which_is_private` in `crates/waybill/tests/seats/access.rs`.
