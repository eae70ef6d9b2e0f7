# Draining a shard's nodes in turn erased its history

**Fixed.** Found by an independent check of the fleet's tools.

**How it showed.** Three drains, each of which exited with 0, left 12 KB of 144 MB of history.

**Cause.** A successor settled once it had the log, and copied the history later. By then the next drains had erased every copy.

**Fix.** A history notes each time that its replica skips part of the log. The successor settles only when its peers have been asked for all up to there. Until then no other seat of the shard changes hands, and the former holder keeps its files.
A peer that fails is given up after three tries that bring nothing.

A first attempt waited only until the history had once been seen without a gap, and did not cure it. Our reading is that the history of an empty disk has no gap until the peer's state is installed.

**Cost.** A drain or replacement lasts as long as that copy, and the shard's next one waits for it.

**Test.** `a_drain_ends_only_when_the_spare_has_the_history`, and `an_empty_history_awaits_a_copy_from_when_its_replica_takes_a_peers_state`.
