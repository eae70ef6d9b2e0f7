# A retry ran again after a long outage that no author had seen whole

**Fixed from level 4.** Found by an independent test of the core, on real processes.

**How it showed.** A `WB.ONCE RPUSH` was applied, and retried after 380 s. The list had the job twice, in 6 runs of 6: after a split of two regions from two, after all nodes were down, and after a cut whose survivors restarted in turn.

**Cause.** A shard kept traces of lapsed ids only while an envelope's author had missed a peer for four minutes. The first author after a heal misses none, and one that has just started cannot know.

**Fix.** An envelope says whether its author has heard all peers within 2 s, and the state keeps the age of the last that did. An outage is long once the age is 238 s beyond that. So it is silence in the log that counts, and no node needs a memory.

**Cost.** Two bytes in each envelope, and one number in the checkpoint. An id that lapses within a minute of such an outage is refused for 31 minutes, as was promised.

**Tests.** `long_outages.rs` in the simulator, and `a_retry_runs_again_if_only_authors_time_an_outage`.
