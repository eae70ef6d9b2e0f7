# A removed shard took its spool along

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** A shard was removed while the store was away. No date from the start of the outage to the removal had that shard's slots.

**Cause.** Nothing waited for its archive.

**Fix.** Each replica reports the age of its oldest unarchived log. `remove-shards` closes a shard only once none is older than the command, and refuses while the store fails.

**Cost.** With an archive, `remove-shards` takes up to `log_every` longer.

**Test.** `a_shard_is_removed_only_once_the_archive_has_its_log` in `crates/waybill/tests/disks/archive.rs`.
