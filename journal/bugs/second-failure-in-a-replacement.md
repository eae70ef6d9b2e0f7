# A second failure in a replacement stopped the shard

**Fixed.** An independent check of old disks found it, on real processes.

**How it showed.** A replica died before it had answered a spare's bid. The shard took no writes, even once the old machine was back as a spare.

**Cause.** The bid needed all three peers.

**Fix.** The former holder's call as a spare stands in for the third peer, once two peers that have started know of the bid. A shard of three still waits for its replica.

**Cost.** None.

**Test.** Only the original case on real processes, which is not in this repository.
