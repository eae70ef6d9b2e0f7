# A stream value of 16,378 bytes was restored wrongly, and its export crashed Redis

**Fixed**, for `RESTORE` from level 3. Independent checks of commands and of backups found it.

**How it showed.** After `RESTORE` of Redis 8.8's dump, the value behind such a one read 44 and not 300. Redis 8.8 and Valkey 9.1 loaded our export, and aborted at the first `XRANGE`.

**Cause.** An element of a listpack ends with its own size. For sizes of 16,383, 2,097,151 and 268,435,455, Redis up to 8.6 and Valkey up to 9.0 take a byte more than the newer servers, and every reader skips its own width. We had only 7.0's.

**Fix.** The reader takes either width, since the long one begins with a zero. An export that meets such a string fails and leaves no file, unless it has
`--for-redis-up-to-8-6` or `--for-redis-from-8-8`. `DUMP` writes the old width, since it promises Redis 7.0's format.

**A wrong guess.** The first fix took the old width for 7.0's alone, named the flag so, and gave `DUMP` the new one. An independent check of the operator's tools then crashed Redis 7.2, 7.4 and 8.6 with an export.
The second kept the new width as the default, with a warning. A script sees only the exit code, so that still crashed those servers.

**Why no file suits both.** A string of 4,096 bytes or more has only one header, so its element has that size. A stream has no form but listpacks. Each server checks the trailer of every element that it steps on,
even of a deleted entry. The newer ones need the seven low bits of the first byte behind the string all set, and the older ones need them all clear if the second byte is what the newer need.

**Cost.** An export of such a stream needs a flag, and the newer servers cannot read its `DUMP`.

**Test.** `stream_values_at_the_edges_of_a_width_survive_dumps` in `crates/keyspace/tests/dumps.rs`, and `an_export_that_would_crash_some_servers_must_be_told_its_target` in `crates/waybill/tests/migrating/copies.rs`.
