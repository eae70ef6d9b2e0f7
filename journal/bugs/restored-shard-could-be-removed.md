# A restored shard could be removed with its keys

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** A cluster that had grown was restored. The added shard stayed down, and the others started on an excuse. `remove-shards` and `apply` then dropped that shard, and a third of the slots had no owner.

**Cause.** A restore begins with an empty map of owners, in which a shard that was added looks as if it had never had a slot.

**Fix.** A shard that has not been closed is needed for as long as the map lacks the owner of any slot. We did not have the restore mark its shards as active, since that would not cover folders that 0.2 has restored.

**Cost.** An unused shard cannot be removed until every restored or formed shard has run once.

**Test.** `a_restored_shard_that_has_not_run_cannot_be_removed` in `crates/waybill/tests/seats/growing.rs`, and `an_added_shard_is_needed_while_it_may_have_restored_slots`.
