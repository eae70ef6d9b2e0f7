# `restart` waited for a node that had been drained

**Fixed.** The audit of 0.2 found it.

**How it showed.** It restarted no more nodes until its timeout.

**Cause.** It waited for the node to be ready as its seat's holder again.

**Fix.** It asks each machine by name, and takes a spare for ready.

**Test.** `a_restart_goes_past_a_node_that_is_replaced_as_it_restarts` in `crates/waybill/tests/seats/restarting.rs`.
