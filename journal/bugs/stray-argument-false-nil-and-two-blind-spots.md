# `SLOWLOG`, `CLAIM`, `rebalance` and a stuck queue

Each showed on real processes of release 0.2.1, in a script that passes now. The new tests of the four were not run without their fixes.

**`SLOWLOG` showed a last argument that the client never sent.** It decodes the logged op, to which the gateway appends a script's grant. It now drops that.

**`CLAIM` gave nil behind 200,000 trimmed pending entries.** A read spends its page on taking deleted entries out of the line. From level 4, a read that has found nothing then searches by id,
stepping between the stream and the pending list, which passes any run of deleted entries at once. Dropping the pending entries at the trim would differ from Redis.
The search has a bound of its own, so tens of thousands of live entries that are not idle can still hide a job from one call. With no job due, a blocked read still waits for the deleted entries to be worked off.

**`rebalance` moved a third of the keys to a shard of one replica.** The planner knew only sizes and loads. It now plans again without any shard to which keys would go with fewer copies.
A drain may still lose copies if no shard that stays has as many, and says so, since that is how a region is dropped. `WB.MOVE` by hand has no such guard.

**`status` omitted a stuck queue after a restart.** Queues were found only in a sample of the writes. Each replica now also walks its keys, 2,048 in a turn, after a start, a transfer or a move.
Seeding the list as a checkpoint loads would have missed the moves. A queue that is found so shows its leases only once a take names them.
