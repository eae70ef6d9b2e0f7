# A failed `restore-keys` or `import` kept a shard full

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** A key did not fit. The command exited with 1, and pushes to other queues got `OOM` for 15 minutes.

**Cause.** A lasting failure returned at once, and left the staging key to expire.

**Fix.** Both wait for the replies to their last pieces, which could otherwise make the key again, and then delete their staging keys.

**Cost.** A failed import scans Waybill's keys once more.

**Test.** `a_key_that_does_not_fit_leaves_no_staging_key` in `crates/waybill/tests/migrating/copies.rs`.
