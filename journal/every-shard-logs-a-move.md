# Every active shard logs a move before its slots are given

> **Partly replaced.** With four shards or more, [a few may miss a move](speaking-for-a-shard.md).

**Decision.** A giver copies and gives its slots only once every active shard has logged the move. So no move gets under way while a shard is down.

## The problem

Shard A gave a slot to B, unheard by C. A then got its earlier disks back, and an operator excused B, which was running out of reach. C answered, but knew nothing, so [both served the slot](bugs/16-two-owners.md).

## The options

| Option | Result |
|---|---|
| Most shards log a move, or all but one | One dead shard then stops no move. But an operator may excuse any shards, so A may hear only the one that missed it. That is the same bug. This was reasoned, and not built |
| The same, and an excuse counts only if half of all shards are serving and answer | Safe, but after a power cut no shard is serving. One dead shard would then keep the whole cluster down, which is what excuses are for |
| Leases on slots | Healthy shards would stop when others die, and one owner would rest on a clock |
| **Every active shard logs a move** | Kept. Any shard that answers, and has not gone back itself, can tell A |

The rule replaces two special ones, for an added shard's first move and for a shard that had started on an excuse.

A first trial stopped there, and left a hole. If A goes back to the *middle* of the move, C may know just what A does, that it has begun. The scene `taker_of_an_ungiven_move_is_excused` then has two owners.
So a shard whose move is still being copied does not take an excuse for that move's taker.

The trial also demanded, for every move, that the giver had logged all that it had heard. With many moves at once there is always such news, so that is still asked only of a shard that has started on an excuse.

At first any replica could drive a move. One whose gateway could not reach some third shard then kept the lease, and the move stood still although its peers had heard that shard.
Now only a replica that has heard them all takes or renews the lease.

## The cost

A new move waits while any active shard is down. The giver serves its slots meanwhile, no writer is slowed, and `status` names the shard. `waybill rebalance` already refused to run then.

If a taker dies for good amid a copy, cancel the move. Should all the giver's replicas restart before that, it waits until the taker is back, restored or formed again.
