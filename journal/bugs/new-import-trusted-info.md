# An import trusted `INFO`

**Fixed.**

**How it showed.** A source whose `INFO` lists no database was copied as empty, and the import exited with 0.

**Cause.** `INFO` decided which databases to copy, whether the source was a cluster, and whether any field had an expiry. A refused `FUNCTION LIST` counted as an empty one.

**Fix.** Each thing is asked directly: `SELECT` and `DBSIZE` or `SCAN` for each database, `CLUSTER SLOTS`, `ROLE`, and `HTTL` for each hash. `INFO` only stands in for a refused question. What neither can tell is named as left out, with exit status 3. A node that refuses `CLUSTER SLOTS` is asked for one key of every slot, and the import fails if any is redirected.

**Cost.** On a source that has `HTTL`, the verification reads each hash once more.

**Test.** `each_database_is_asked_and_what_cannot_be_asked_is_named` and `a_node_of_a_redis_cluster_never_passes_for_a_lone_redis`. The tests' Redis 7.0 has no field expiries.
