# 54. On narrow links, pipelined pops were late and their jobs were listed

**Fixed in part.** It can still show at about 250 kB/s or less, where an attempt failed. An independent check tried every 10 kB/s from 130 to 250, with witnesses and without.
One pipeline stranded no job. One at each of four gateways stranded up to 44 at 130 to 150 kB/s, and 3 at 230. Since then a cause has been mended, and 130 to 140 kB/s strand none. At 120 kB/s, jobs of 1,000 bytes at four gateways are still stranded, by the moment at which they begin. One such case passed until foundings took one more round trip, and is now expected to fail.

**How it showed.** On links of 100 kB/s to 1 MB/s, pops in a pipeline of large pushes were answered late or not at all. Their jobs went to the ledger, where the pops should have been refused. Nothing was lost.

**Cause.** A gateway's first window had up to 512 KiB. A burst of up to 128 KiB went in one heartbeat, and its lane was silent while that crossed. So the lane was sealed, and then each lane through which the burst was sent again.
A pop was always allowed 650 ms to commit, however slow commits were. And a late pop could wait for its refusal for so long that the load was forgotten, and it was sent after all.

**Fix.** The first window has 128 KiB. A heartbeat carries 12 KiB until the load or a prompt burst has shown that the links take more, and the rest goes in chunks. A pop that load has held up is allowed
a quarter more than the last commit took, and stays late until it is refused. A first window that was sent again counts as such a commit, and a small batch that was quick does not undo it.

A link that needs all of a write's time for the first window can still strand the pops in it. First windows of 16, 32 and 64 KiB only changed which rates show that, since one job of 10 KB already silences such a lane.
No rule of the order can refuse them. A pop is stamped on time and saved by a majority, and only the news of that is late, which the log does not show. A limit on its stamp is already there.
Going by the load alone kept every burst on TCP, and at 1% loss a hot queue then had writes refused.

A later attempt tried nine rates from 100 to 124 kB/s, with three sizes of job. Of those 27 cases, 8 stranded jobs, and at most 11 each. With a first window of 64 KiB it was 11 cases and 31 jobs, and with 32 KiB 6 and 9.
Keeping long ticks for 2 s gave 5 and 18. Ticks of 20 ms, with no fetch of what is only queued, gave 6 and 18. In the one case that was traced, two lanes were sealed because "their envelopes do not arrive", though every link was equally slow.
Sparing such lanes has not been tried.

**Cost.** In a cluster of fewer than four shards, a node's first burst can take two commits more. A lane's first write or burst of over 12 KiB travels on TCP and not on QUIC, so a lost packet costs it a round trip.
At first that also kept bursts on a TCP that lost 7 to 10%, since none arrived promptly, and the hot queue served as few as half as many pops. So the transport now tells the order which paths lose packets though they have no queue,
and a replica with two of those has the whole room. In the simulator, at 7% loss and with bursts of 100 KB, that took the p99 from 894 ms to under 500, and the refusals from 1,885 to none. A narrow link that loses so much gets large heartbeats again.

**Test.** In the simulator's `admission`: `a_pipelined_pop_strands_no_job_on_any_link_of_a_few_hundred_kilobytes`, `a_pop_behind_pushes_that_commit_slowly_is_refused` and their neighbours, and `packets::a_burst_does_not_wait_for_a_lossy_tcp`. `known_bug_54_…` beside them shows what is left.
