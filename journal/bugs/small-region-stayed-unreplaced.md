# The dead nodes of a small region were not replaced

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** Both nodes of a region of two died. Its spares took neither seat.

**Cause.** A spare had to hear most of its region, to know that the trouble was not its own.

**Fix.** A seat also counts if its replicas in other regions find it vacant.

**Test.** `both_dead_nodes_of_a_region_of_two_are_replaced` in `crates/sim/tests/cluster/spares.rs`.
