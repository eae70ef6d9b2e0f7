# A cut-off region refused stale reads of held keys

**Fixed.** Found by an independent check of ordering. A key that was held as a cut began, and `SCAN` of its shard, got `TRYAGAIN` under `READONLY` for the whole cut.

**Cause.** Only the deciding shard knows a held key's value, and only a read that was in touch would ask it.

**Fix.** A stale read asks the region's own replica of the decider, with the connection's floor. The answer holds up to the time that this replica has reached.
The read is still refused if what it would show is newer than that, as when the holder's replica got a release and the decider's nothing as late. It might then show an effect without its cause.

That also refused a key whose last write was later than all that the decider's replica had. But a decision comes after its holds, so the holder itself knows the key up to its oldest hold.
The answer now holds up to the later of the two times, and a connection that has seen nothing later than the hold asks nothing of the decider's replica.

The first fix passed in the simulator, and failed the first read on real processes. An idle gateway takes 1.2 s to find that a shard's distant replicas are silent, and the read paid that twice. So a stale peek goes to the nearest replica.

**Test.** `crossing_starvation::a_region_that_is_cut_off_serves_stale_reads_of_held_keys`, and `a_held_key_is_read_stale_though_its_decider_was_cut_off_sooner`.
