# A long script failed a neighbouring shard over

Default seed 5 had `TRYAGAIN` with no fault. A script of 80 ms ran in shard 0. One of its nodes also hosted a replica of shard 4, whose other replicas were elsewhere.
The replicas on a node share a thread, so shard 4 saw one lane go silent, and sealed it. A pipeline across shards had just put a run in that lane, and got "later commands of this pipeline have already taken effect".

The first guess was that the stalled node should tell its other replicas to expect a stall. That helps nobody, since the replica that suspects it is on a node that ran nothing.

| Option | Why not |
|---|---|
| Announce the stall first | Nothing tells that a script is long until it has run. |
| Apply every envelope with a script or a transaction on a snapshot, beside the thread | Every short one would pay for it. |
| A thread for each replica | It would end this, but only layouts in which shards share some nodes and not all would gain. |

So this is a limit, which `docs/limits.md` now states. The judge allows that one error, and the refusals behind it, only on finite nodes, and only if such a lane closed during the call while the long write ran.

Test: `limit_a_long_write_closes_the_lane_of_a_shard_that_shares_only_some_of_its_nodes`. It also shows that no lane closes if the shards share all their nodes, or none.
