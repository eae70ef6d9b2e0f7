# Letting clients route

Its rules for refusals and redirects were replaced by [fences](fences.md), and those for stand-ins and sums by [keepers](keepers.md).

**Each node has a second address on which it is a Redis Cluster master. What it tells clients is only advice, so nodes need not agree
on it.** This stands.

## The problem

With 60 shards, 59 commands in 60 were forwarded. Replies on a connection come in order, so each waited behind the slowest machine that
its connection had just used. On 64 to 96 VMs, reads took 3 to 9 times as long as Redis's.

## No agreement on who is alive

Redis Cluster votes on who owns a slot, because only the owner may serve it. Here any node may, and linearizable reads make it safe for
a client to change node for each command. So a node redirects only to a neighbour that hosts the shard and is taking writes, and otherwise
serves the key itself. A node never redirects a shard that it hosts, so redirects cannot loop, however much the nodes' views differ.

An idle link costs nothing, and so does not notice that its peer is paused. A node that has a cluster address therefore pings each
home once a second ([less often in a large region](idle-cost.md#every-gateway-pinged-every-neighbour)). At first it began only with its first cluster client, and a stand-in that had had none did not know that it was one.
 We thought of serving the first command and using it as the probe. But `CLUSTER SLOTS` would then have named dead nodes.

## `MOVED` and a pipeline's order

A client repeats a redirected command elsewhere, without telling its caller. That can break a pipeline in two ways.

1. **The home fails between two commands.** The first is redirected and the second is served here, so the second runs first.
2. **The home returns between two commands.** The first is served here and fails. The second is redirected and succeeds, which leaves a hole.

For the second, a redirect becomes a refusal if an earlier write to its slot has failed by the time its reply is due. Replies go in order, so
nothing has to wait for that. For the first we considered:

| | Why not |
|---|---|
| Redirect that shard for the rest of the connection's life | A client loops between a dead home and a neighbour that stands in for it. |
| Close the connection | go-redis then repeats the whole pipeline, with the writes that were applied. |
| Until the input pauses, as after a failed write | ioredis shares one connection, which never pauses. It also needs a timer. |
| For commands that arrive within 500 ms of the decision to redirect | We did this first. The `MOVED` can take longer than that to leave. |
| **For commands that arrive until 500 ms after the `MOVED` has left** | Its shard's commands may be refused for that long. |

Such a command is redirected if it can be and the home is well. Otherwise it gets `TRYAGAIN`. It used to get `MOVED` even towards a dead home.
But each `MOVED` must start the 500 ms again, or a pipeline could straddle their end, and a busy client would then never be served. A refusal
does not start them again, and a refused write already cuts its own pipeline short.

Three kinds of command get no first redirect, though a `WB.ONCE` now [follows one](bugs/13-hole-in-a-pipeline.md#behind-a-redirect). The other node would know nothing of a `WATCH`, so a redirected `EXEC` would run
unguarded. Not every client knows where `WB.ONCE` has its key. And a strict pipeline's order holds only on one connection.

## What the simulator found

| How | What was wrong | The fix |
|---|---|---|
| 85 of the first 400 seeds | An `MGET` of several slots was served behind a redirected write to one of them, and missed it. Only commands for one slot were held back. | Every shard that a command touches counts. |
| 1 of those 400 | A `MOVED` towards a failed home did not start the 500 ms again. They ran out in mid-pipeline, and a later command was served first. | Such a command is refused. |
| A script | A `MOVED` that could not leave, because the client's socket was full, outlived the 500 ms. | The time runs from when the reply leaves. |
| 1 seed, in a rolling restart | A redirect used to wait for all earlier writes, which held up everything behind it for a commit. Two or three such waits ran a pipeline out of time, and writes to a healthy shard got `TRYAGAIN`. | The redirect is reconsidered when its reply is due. |
| 2 seeds, with that fix | A redirect became a refusal because a *later* write to its slot had failed. | Each slot remembers which write failed first. |
| 1 seed | The rest of a pipeline waited in the socket, behind a blocking pop and a large value, while the 500 ms ran out. A real node would have known how long those bytes had waited, but not any that were still in the client's own buffer. | The time stands still while the socket is not read. |
| 2 of those 400 | `READONLY` allowed stale reads on the cluster address. | It does nothing there. |
| The garbage test | A reload that removed the node's cluster address stopped the node, if a `MOVED` was waiting to be written. | The node keeps its last directory, as it keeps the address open. |

## Commands that name no key

A cluster client sends `DBSIZE` or `SCAN` to every master and adds up. At first a neighbour answered for a dead node's shard. That
was wrong: [the audit](audit.md#linearizable-reads-and-the-cluster-address) saw 3 of 652 scans leave out a shard with no error, and `FLUSHALL` could
answer `OK` and leave a third of the keys. The client's list of masters was from the outage, and the neighbour had given the shard back.

A node cannot see a client's list, so these commands are now refused for 5 s after a home fails, until all nodes have noticed, and for 30 s after it
returns. The first fix refused them throughout an outage, but with 60 nodes in a region one is often away. A list that is
older still gives a short answer. Refusing always would be exact, but would break every cluster client's `SCAN`. Flushing all shards from
any node would delete more than the same command does in Redis. [Bug 15](bugs/15-short-scans-and-early-nil.md) has since brought back the refusal throughout an outage, and added three more.

A cursor carries seven bits of a hash of the node's share, so that a scan fails, 127 times in 128, if the share has changed under it.
