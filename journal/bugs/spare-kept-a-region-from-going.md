# A spare kept its region from being dropped

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** `remove-shards` closed the shard, and then failed with an error that did not name the spare.

**Cause.** A spare needs a seat in its region, and the new file was checked only after the closing.

**Fix.** `remove-shards` takes such spares and their `[dial]` entries out, and checks the file before it closes anything. A spare that joined by token leaves too.

**Test.** `a_region_goes_with_its_spare_and_a_node_with_an_empty_disk_follows` in `crates/waybill/tests/seats/growing.rs`.
