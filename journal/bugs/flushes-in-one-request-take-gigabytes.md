# Flushes in one request took gigabytes

**Fixed** at every level. An independent check of the bound on built bytes found it.

**How it showed.** A script that wrote 30 MB and flushed, 300 times, took 4.3 GB on a shard of 256 MiB.

**Cause.** The undo log kept the whole keyspace at each flush, while the request got that room back.

**Fix.** After its first flush, the log keeps no more values.

**Test.** `what_is_written_between_two_flushes_is_not_kept_alive` in `crates/keyspace`.
