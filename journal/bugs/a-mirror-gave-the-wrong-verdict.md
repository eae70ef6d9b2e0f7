# A mirror gave the wrong verdict

**Fixed.** Independent checks of migration and of the operator's tools found these.

| How it showed | Cause | Fix |
|---|---|---|
| Through a balancer in front of Redis replicas, a mirror exited with 0 and had missed queues. | All connections shared one `SCAN` cursor, which means nothing to another process. | A scan of Redis keeps to one connection, and begins again if that breaks. |
| A mirror kept function libraries that Redis lacked. | It only walked those of Redis. | It deletes them. With `--db` it names them, since they may be another application's. |
| With all writers stopped, mirrors kept failing while keys expired. | A key that expired on both sides between two reads counted as only in Waybill. | Such a key is looked up in Waybill again. |

**Cost.** One more connection to each master. After a broken scan, some keys are counted twice.

**Not fixed.** A replica that is connected but behind cannot tell so, and a mirror of it has its old keys. The manual says to name the master.

**Test.** In `crates/waybill/tests/migrating/copies.rs`: `an_import_through_a_balancer_misses_no_key`, `a_mirror_empties_a_full_shard_and_deletes_the_libraries_that_redis_lacks` and
`a_key_that_expires_while_it_is_verified_is_no_difference`.
