# A node with an empty disk refused the applied file for ever

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** It started on its host's old file, whose only shard had been removed. It then refused the applied file, and never caught up.

**Cause.** It asked its own replicas whether that shard was closed, and they had nobody left to hear it from.

**Fix.** A node asks that of an applied file only if it serves some shard ([at first](late-spare-removed-a-serving-shard.md), one that stays). Other nodes checked the file before it was applied.

**Test.** `a_region_goes_with_its_spare_and_a_node_with_an_empty_disk_follows` in `crates/waybill/tests/seats/growing.rs`.
