# 09. A mirror kept finished jobs, and an import left out wide streams

**Fixed.**

**How it showed.** 100 jobs were imported, and then finished on Redis. `import --mirror` exited with 0, and Waybill still had them all. A queue that the mirror named as left out
kept the first import's copy too. Of a stream whose entries had 20 fields, nothing was copied.

**Cause.** A database that was empty in Redis got only a note. Nothing looked at what Waybill had under a key that was left out. A write was bounded in items and bytes, but not in arguments.

**Fix.** A mirror succeeds only if Waybill holds nothing that Redis lacks. It deletes its copy of a key that it leaves out, and any other import counts such a copy as a difference.
It exits with 1 if it has left a database alone, and says how to empty that. It does not empty it unasked, since the keys may be another application's. One function now bounds every write, in words too.
An import also fails if a database of Redis got its first keys while it ran, which it used to miss in silence. And it waits for a node that has yet to learn the time, where it used to give up.

**Cost.** A cluster that several applications share must be mirrored with `--db`, one database at a time.

**Test.** `a_mirror_that_succeeds_leaves_no_finished_job_in_waybill` and `a_stream_whose_entries_have_many_fields_is_copied` in `crates/waybill/tests/migrating`.

**Checked.** An independent check read the change and found no fault. It added `an_import_fails_if_a_database_gets_its_first_keys_meanwhile` and `an_import_waits_for_a_server_that_has_not_learnt_the_time`.

A second check found two more, which are fixed:

- An import from a Redis that was still loading its one large key exited with 0, and had copied nothing of 6 million jobs. Redis answers `INFO` meanwhile, and lists no database until it has a whole key.
  A replica that has lost its master likewise passes for a server with old keys or none. An import now refuses both. The test is `an_import_refuses_a_redis_that_is_loading_or_has_lost_its_master`.
- A mirror never replaced a large collection with a string, and exited with 1 however often it ran. The test is `a_mirror_replaces_a_large_collection_with_a_string`.
