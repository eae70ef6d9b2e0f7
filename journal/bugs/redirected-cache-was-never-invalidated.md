# Redisson's cache was never invalidated after a cut

**Fixed.** Found by an independent check of stock clients.

**How it showed.** After a cut of over 10 s, every key stayed stale, also those first read after the heal.

**Cause.** The node closed the subscriber to `__redis__:invalidate`, and kept the connections that redirected to it. Redisson does not redirect anew.

**Fix.** A subscriber with only that channel needs no feed, so it stays. Before the node closes any other target, it tells that to forget everything, and it closes the connections that redirect to it.

**Cost.** None.

**Test.** `a_cut_leaves_no_connection_redirecting_to_one_that_the_node_has_closed` in `crates/sim/tests/cluster/listeners.rs`.
