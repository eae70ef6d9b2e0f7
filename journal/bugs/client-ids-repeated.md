# `CLIENT ID` gave the same ids after a restart

**Fixed.** Found by an independent check of the core.

**How it showed.** A restarted node counted from 1 again, so an old id in `REDIRECT` or `CLIENT KILL` could name a new connection.

**Cause.** An id had only the node's position and a counter.

**Fix.** Each start and generation begins in another billion of the node's range. They repeat after 255 starts of one disk, or three generations, and with an emptied disk.

**Cost.** None.

**Test.** `a_node_that_has_restarted_gives_other_ids` in `crates/sim/tests/cluster/listeners.rs`.
