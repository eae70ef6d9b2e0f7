# An idle node that reached nobody passed `/ready/reads`

**Fixed.** A lead of an independent test of the tools.

**How it showed.** In a region of two nodes, one that had lost all its links stayed in its balancer until a command had waited there in vain.

**Cause.** It still had half of the shards, which is enough. That its neighbour was silent showed only once a command had asked that for the time, and an idle node asks nothing.

**Fix.** A node also counts as alone while its links to all its witnesses in the region have failed and no nearest replica takes writes. Those links are watched even when they are idle.

**Cost.** The last node of a region that is cut off leaves its balancer at once, and not at its first command.

**Test.** `an_idle_node_that_reaches_nobody_is_unready_for_reads_though_it_hosts_half_the_shards` in `crates/waybill/tests/seeing.rs`.
