# `export` and `restore-keys` dated expiries up to 50 ms late

**Fixed.** An independent study of tests that fail now and then found it: a copy's `PEXPIRETIME` was 8 to 22 ms later than its source's.

**Cause.** A shard writes off time that no quorum saw pass. Commands leave the last 50 ms of that out of their dates, and `Keyspace::list_slot` added all of it.

**Fix.** `Tables::calendar_for_listing` takes that remainder off again. It costs nothing.

**Test.** `an_export_has_the_dates_that_commands_show`.
