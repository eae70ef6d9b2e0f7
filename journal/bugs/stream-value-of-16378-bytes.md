# A stream value of 16,378 bytes was restored wrongly, and its export crashed Redis

**Fixed**, for `DUMP` and `RESTORE` from level 3. Independent checks of commands and of backups found it.

**How it showed.** After `RESTORE` of Redis 8.8's dump, the value behind such a one read 44 and not 300. Redis 8.8 and Valkey 9.1 loaded our export, and aborted at the first `XRANGE`.

**Cause.** An element of a listpack ends with its own size. For sizes of 16,383, 2,097,151 and 268,435,455, Redis 7.0 takes a byte more than the newer servers, and every reader skips its own width. We had only 7.0's.

**Fix.** The reader takes either width, since the long one begins with a zero. The writer uses the new one. No other encoding holds a string of that length, so no file suits both kinds of server.
`export --for-redis-7-0` writes the old width, and an export says so when it has such a string.

**Cost.** Redis 7.0 needs that flag for such a stream, and cannot read its `DUMP`.

**Test.** `stream_values_at_the_edges_of_a_width_survive_dumps` in `crates/keyspace/tests/dumps.rs`.
