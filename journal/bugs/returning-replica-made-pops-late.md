# A returning replica put delivered jobs in doubt

**Fixed.** Found by the simulator, with seed 62000862.

**How it showed.** A `BLPOP` that was answered in 82 ms had its job listed as in doubt, over 2 s after all wall clocks had stepped ahead. Nothing was lost, but to requeue that job runs it twice.

**Cause.** A step of a shard's calendar may mean that the node was suspended, so it ages the requests that came before the news, or within 250 ms of it.
A node compared each replica's calendar only with that replica's last one. One that had been away through the step showed it again on its return, however much later.

**Fix.** A replica that has been away starts from the lowest calendar that the rest of its shard has told of meanwhile, as a new one does, or from its own if that is higher.

**Not chosen.** One calendar for each shard: a replica whose calendar is ahead could then hide a true gap at any time.

**What remains.** A node that has not used a shard since the step hears of it with its next request. Its pops of the next 250 ms are listed, since it cannot tell that from a suspension.

**Test.** `a_replica_that_was_away_as_the_wall_clocks_stepped_makes_no_reply_late_on_its_return`.
