# One date gave different states as the archive grew

**Fixed.** Found by an independent check of backups.

**How it showed.** Nodes were restored one after another to the latest date of a live archive. They never joined. TTLs that were set just before that date began again.

**Cause.** A replay read on past its date to settle lives, as far as the archive went just then.

**Fix.** It reads nothing past its date. Unsettled lives count from the date, which is never early for a write that was answered by then. We rejected waiting for the archive to grow, since nothing shows whether it will.

**Cost.** Such a life may end late by the time for which it had been unsettled. That of a write which was answered only after the date counts from before its answer.

**Test.** `the_latest_time_gives_the_same_state_once_the_archive_has_grown` in `crates/sim/tests/cluster/archive.rs`. The archive's judge no longer excuses any difference.
