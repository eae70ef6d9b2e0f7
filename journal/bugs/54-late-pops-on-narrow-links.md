# 54. On narrow links, pipelined pops were late and their jobs were listed

**Fixed in part.** It can still show at about 250 kB/s or less, where an attempt failed. An independent check tried every 10 kB/s from 130 to 250, with witnesses and without.
One pipeline stranded no job. One at each of four gateways stranded up to 44 at 130 to 150 kB/s, and 3 at 230. At 120 kB/s, jobs of 1,000 bytes at four gateways strand 111 or none, by the moment at which they begin.

**How it showed.** On links of 100 kB/s to 1 MB/s, pops in a pipeline of large pushes were answered late or not at all. Their jobs went to the ledger, where the pops should have been refused. Nothing was lost.

**Cause.** A gateway's first window had up to 512 KiB. A burst of up to 128 KiB went in one heartbeat, and its lane was silent while that crossed. So the lane was sealed, and then each lane through which the burst was sent again.
A pop was always allowed 650 ms to commit, however slow commits were. And a late pop could wait for its refusal for so long that the load was forgotten, and it was sent after all.

**Fix.** The first window has 128 KiB. A heartbeat carries 12 KiB until the load or a prompt burst has shown that the links take more, and the rest goes in chunks. A pop that load has held up is allowed
a quarter more than the last commit took, and stays late until it is refused.

A link that needs all of a write's time for the first window can still strand the pops in it. First windows of 16, 32 and 64 KiB only changed which rates show that, since one job of 10 KB already silences such a lane.
Going by the load alone kept every burst on TCP, and at 1% loss a hot queue then had writes refused.

**Cost.** In a cluster of fewer than four shards, a node's first burst can take two commits more. A lane's first write or burst of over 12 KiB travels on TCP and not on QUIC, so a lost packet costs it a round trip.
Where TCP loses much, no burst arrives promptly, so bursts stay on it. An independent check ran the hot queue on real packets and a starved machine, before and after the fixes of bugs 46 and 54. At 1% and 5% loss it served as many pops or more.
At 7% it served a sixth fewer. At 10%, which it could not keep up with before either, it served as few as half as many, and far more writes ended as `UNKNOWN`.
In two runs with the old room in heartbeats, those fell to a sixth. No time was left to give lossy links that room without giving it to narrow ones.

**Test.** In the simulator's `admission`: `a_pipelined_pop_strands_no_job_on_any_link_of_a_few_hundred_kilobytes`, `a_pop_behind_pushes_that_commit_slowly_is_refused` and their neighbours. `known_bug_54_…` beside them shows what is left.
