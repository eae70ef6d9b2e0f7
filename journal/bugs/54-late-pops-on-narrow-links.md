# 54. On narrow links, pipelined pops were late and their jobs were listed

**Fixed in part.** It no longer shows on links of 500 kB/s to 1 MB/s. It does at 100 kB/s, and at some rates up to 430 kB/s.

**How it showed.** On links of 1 MB/s, a pipeline of large pushes and pops had ten pops answered after 2.06 s. Their jobs went to the ledger, where the pops should have been refused. Nothing was lost.

**Cause.** A gateway's first window to a shard had up to 512 KiB, which is half a second of such a link. The queue that this built made later commits slower than a pop is allowed for.

**Fix.** The first window has 128 KiB, as it had in clusters of four shards or more. A link that cannot carry that within a write's time still strands the pops that are in it. A node knows nothing
of a link's rate before its first commit, so a smaller window would only move that limit. We did not try to measure the link beforehand.

**Cost.** In a cluster of fewer than four shards, a node's first burst can take two commits more, since a window doubles with each.

**Test.** `admission::a_pipelined_pop_is_refused_in_time_on_a_narrow_link_too` in the simulator, which used to be ignored. `known_bug_54_…` beside it shows what is left.

An independent check read the change and ran its tests. A second one tried nine rates from 200 to 700 kB/s, with and without witnesses. Either way some of them strand jobs, and which ones depends on the timing: 47 at 400 kB/s without, and 9 at 350 kB/s with. So the test at 250 kB/s passes by its timing alone.
