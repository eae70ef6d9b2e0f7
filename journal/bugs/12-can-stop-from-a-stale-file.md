# 12. `status --can-stop` said "Safe" from a stale cluster file

**Fixed.**

**How it showed.** With the file from before `add-shards`, it released a node that also hosted the added shard. That shard had one replica down already, and stopped.

**Cause.** The verdict looked only at the shards in the file.

**Fix.** It is no if the reports contradict the file: a node runs a later revision, has a replica in another place, or knows of an open shard that the file lacks. The nodes that are to stop are always asked.
Every active shard logs a shard before it gets slots, so the peers of a silent node show it too. `/can-stop` uses the same verdict.

An independent check found that a silent node to which the file gives no shard was released with nobody asked. Now all nodes are asked about such a one, and the verdict is no if none answers.

**Cost.** A node that has not taken up a later file answers `/can-stop` with 503 until it is reloaded, even if the change does not concern it.

**Test.** `no_node_can_be_stopped_by_a_file_that_the_running_cluster_contradicts` and `a_node_without_shards_is_not_released_on_the_word_of_the_file_alone` in `crates/monitor/tests/findings.rs`.
