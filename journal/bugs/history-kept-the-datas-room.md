# On a node with several shards, the history kept the data's room

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Four shards shared a disk of 400 MiB, which has room for about 104 MiB of data. After 260 MB of jobs, their histories took 228 MiB, and writes got `OOM` from 40 MiB of data on, for good.

**Cause.** Each history left free only what its own shard needed. The limit on data counts the needs of all the node's shards, so the data stopped before any history felt short.

**Fix.** A history also leaves what the other replicas claim. It shrinks within a second or two as the data grows, as it does on a node with one shard.

**Cost.** On such a node the history reaches less far back.

**Test.** `it_gives_way_to_the_nodes_other_replicas_too` in `crates/host/src/history/tests.rs`.
