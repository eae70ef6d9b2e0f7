# Any list of masters finds every key

**Decision.** Each shard has three *keepers* in a region: its home, and the two nearest homes with lower numbers (higher ones, for the first two shards). Only they stand in for it.
On the cluster address, `SCAN` and `KEYS` cover every slot that a shard which the node keeps has ever owned. `DBSIZE` and `FLUSHALL` cover the shards whose home it is, and
a list that lacks a home names a [marker](#the-marker), which refuses them.

## The problem

A node cannot see its client's list of masters, so no rule is whole, free of repeats and always served. `da9cfe78` refused when in doubt.
ioredis and node-redis, with a list from an outage, were refused five times of five, 40 s after it. Both now find 300 of 300 keys with no error.

## The options

| Rule | Why not |
|---|---|
| Every node scans all shards | At 60 masters each key comes 60 times, and `FLUSHALL` at one node empties the cluster. |
| Each node remembers what it has advertised | Other nodes name it too, and a gateway has no disk. |
| The next homes in a ring stand in | Adding a shard changes the last shard's stand-ins, on which old lists rely. Counting downward never does. |
| Cover each shard's founding slots, with no state | It misses a slot that left a drained shard and then moved on. |

So the stand-ins follow from the cluster file, and each shard records the slots that it has lost, from level 2 on.

If all three keepers are unwell, another node gets the slots, but one slot stays with a keeper. The list then still names a node that will scan the shard.
The price is that cluster clients cannot reach that slot meanwhile, and that those which connect to every master, as node-redis 4 does, cannot start. With four moving stand-ins, they could.

## Counts and flushes

Over the covered slots, `DBSIZE` would count every key three times for every client, and `FLUSHALL` at one of three nodes would empty the cluster.
So both are exact for a current list, also during an outage.

At first they left out a master that the list lacked, with no error. Now a node refuses once if the last list that it gave the host lacks a master, or if the
connection has brought it keys of a home that has been away (`gateway/src/old_lists.rs`). These were weighed, and not built:

| Rule | Why not |
|---|---|
| Flush what the node has stood in for since the connection opened | It deletes keys that nobody named, misses clients that connect lazily, and cannot serve `DBSIZE`. |
| Refuse until the host reloads | It may reload at another node, so the refusal has no end. |
| Refuse every connection that is older than an outage | Most of them have a whole list. |

A client that repeats the command without reloading can still skip a shard. So can one that has sent no such key, if the node that gave its list has since restarted or given its host a newer one.

### Why signs cannot close it

[No rule is exact](bugs/15-short-scans-and-early-nil.md) while a list can lack a master: a client with a short list and one with a whole list send the same bytes
until the second asks the last master. We looked again for a way round that, and took none.

| Rule | Why not |
|---|---|
| Any node's `FLUSHALL` empties every shard, or the three that it keeps | The fan-out would be whole. But `da9cfe78` and Redis both say that it empties one master, so a program that flushes one would lose the others' jobs. A client that asks 60 masters in turn would also erase others' writes 60 times over. |
| The repeat of a refused `FLUSHALL` covers the missing shard | It deletes on a guess: the sign may be another process's on the same host. |
| Refuse a connection until it reloads at this node | Every client that worked through an outage has brought keys to a stand-in, and redis-py reloads at one node only. Healthy clients would fail for good. |
| Name stand-ins by their plain address | `FLUSHALL` and `SCAN` would be whole, but `DBSIZE` would count every key again. |
| An ioredis connection scans each shard whose keepers have all restarted in its life | ioredis connects lazily, so the connection may be new. Without that condition it scans all 60 shards at every master. |

Redis 7.0.15, with three masters, 300 keys and a stock ioredis 6.2, gave no error in either case:

| | `DBSIZE` | `SCAN` | Left by `FLUSHALL` |
|---|---|---|---|
| One master has restarted | 198 | 198 | not tried |
| A fourth has been added, with 2,000 slots | 262 | 262 | 38 |

A list from an outage is our own case. Redis goes on listing a dead master, whose slots are then out of reach. We prefer to serve them.

### The marker

The argument holds only while both clients ask the same addresses. So a list that lacks a home now gives one slot to another address of a live node, where the three commands always fail.
That needs no memory, so it outlasts restarts, and hosts that share an address. A node that would give such a list now refuses them too, so that an outage leaves no half-done flush.
Counts go by the cluster file, since two nodes that disagreed on a home's health could count its shard twice.

| Other exact rule | Why not |
|---|---|
| Always refuse | Cluster clients of a healthy cluster could no longer flush. |
| The dead home keeps one slot | That slot's queues stand, node-redis 4 cannot connect, and redis-py cannot load a script. A firewall that blocks the marker has just this effect. |
| All of the stand-ins' slots go to the other address | Such a firewall would then cut off a whole shard. |
| The marker is the plain address | `DBSIZE` would count twice, and `CLUSTER SLOTS` fails there. |

The price is a port, and that the three commands fail for cluster clients during an outage, as they did in `da9cfe78` and do in Redis. The port is the cluster port plus 10000, because the next ones belong to the
host's next node. On loopback it is another address instead, since local clusters are often 10000 ports apart. The signs stay for the two cases that Redis Cluster has too.

## Scattered slots

A shard's page of `SCAN` ends with its run of slots, so scattered slots took 25,000 pages for 200 keys. A page that begins in a short run now asks for up to 128 runs at once (`gateway/src/pipeline/scan.rs`).
With each slot a run of its own, 200 keys take 128 pages in place of 16,384. Letting each shard skip the others' slots would take fewer still, but every page would then ask every shard, and logged scans would change their meaning.

## Limits

- ioredis drops each master that restarts, so without a periodic refresh it can lose all keepers of a shard: after three of four nodes had restarted, it found 75 of 300 keys. A connection's `SCAN` therefore also covers the shards
  whose keys it has brought in place of a home that has been away. One that has brought no key of that shard still scans short.
- Moves from before level 2, or before a restore, are known only by their first and last owner.
- A shard that once had every slot, as the only one of a cluster that has since grown, has its keepers scan everything.
- Giving a shard another home in the cluster file changes its keepers.
