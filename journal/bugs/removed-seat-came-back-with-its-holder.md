# A removed seat came back with its last holder

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** A shard was added on removed nodes. A spare that had once held one of those seats got it again, and the shard never opened.

**Cause.** Appointments outlive their seat's removal.

**Fix.** `add-shards` raises the table's `generation` above the last holder's. Nodes refuse a file that brings such a seat back without that.

**Test.** `a_seat_that_comes_back_does_not_go_to_the_spare_that_had_it_last` in `crates/waybill/tests/seats/growing.rs`.
