# A cut-off region refused stale reads of held keys

**Fixed, but for a narrow case.** Found by an independent check of ordering. A key that was held as a cut began, and `SCAN` of its shard, got `TRYAGAIN` under `READONLY` for the whole cut.

**Cause.** Only the deciding shard knows a held key's value, and only a read that was in touch would ask it.

**Fix.** A stale read asks the region's own replica of the decider, with the connection's floor. The answer holds up to the time that this replica has reached.
The read is still refused if what it would show is newer than that, as when the holder's replica got a release and the decider's nothing as late. It might then show an effect without its cause.

The first fix passed in the simulator, and failed the first read on real processes. An idle gateway takes 1.2 s to find that a shard's distant replicas are silent, and the read paid that twice. So a stale peek goes to the nearest replica.

**Test.** `crossing_starvation::a_region_that_is_cut_off_serves_stale_reads_of_held_keys`.
