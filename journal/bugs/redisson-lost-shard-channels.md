# Redisson lost shard channels at a node's restart

**Fixed.** Found by an independent check of stock clients.

**How it showed.** After one node was stopped for 12 s, 6 of 24 channels were never heard again.

**Cause.** The absent node's slots went to masters that were listed already, which Redisson takes for a migration. On that path version 3.52 unsubscribes, and subscribes again with the wrong variable for its codec, which is null. Our first guess was a race with our slow confirmations.

**Fix.** In `CLUSTER NODES` for a client that names no other library, those slots all go to the marker of one neighbour. That is a new master, as after a failover in Redis Cluster.

**Cost.** That neighbour forwards all of those clients' commands for the shard, where two shared them. A real move still takes Redisson's faulty path, and so can a second failure beside the first.

**Test.** `redisson_sees_an_absent_homes_slots_pass_to_a_new_master_and_no_others_move` in `crates/gateway/tests/pipelines/open_connections.rs`.
