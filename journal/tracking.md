# A cached key is registered after its reply, and notifications are messages

**Decision.** A gateway tells a shard of a cached key when it writes the reply, with the time up to which that reply was right. Keyspace notifications are
published by the state machine, from each command's row. [docs/internals/tracking.md](../docs/internals/tracking.md) has the mechanism.

## The options

Only those in bold were built.

| Tracking | Result |
|---|---|
| Publish every changed key, and let gateways filter | Every write would go to each of 240 nodes |
| Keep the readers in the replicated state | A miss would take a commit |
| Mark the read, and let the replica that answers it remember | Each route of a read would have to know of tracking, and so would transactions and scripts |
| **Register after the reply** | One place. The key's stamp closes the gap |

| The setting of notifications | Result |
|---|---|
| In the cluster file | Libraries use `CONFIG SET`. Replicas could also disagree, and a subscriber that changed replicas would miss events |
| **In the map of owners** | It already reaches shards that were down, restored or added |

## Numbers

A release build, in one run on a busy machine. Two shards in four regions at the default round trips, with the writer in us-east and the listeners in eu.

| | Median | Worst |
|---|---|---|
| A write's reply, of 30 | 119.4 ms | 121 ms |
| Its invalidation, from the same start | 119.5 ms | 120 ms |
| valkey-go's miss, `MULTI`, `PTTL`, `GET`, `EXEC`, of 20 | 0.19 ms | 0.64 ms |
| The same through the log | 144 ms | 147 ms |
| `expired` on an idle shard, beyond the TTL from when its `SET` was sent, of 15 | 228 ms | 247 ms |

Of 100,000 keys that were set in one go, the last `expired` came 0.9 s after its TTL.

One node's CPU time in µs a command, for 300,000 keys from one Python pipeline, with one shard and no delays. Each is the median of three rounds.

| | Off | On |
|---|---|---|
| `GET` of a key that is not tracked yet | 5.8 | 9.6 |
| `GET` of one that is | 5.8 | 6.8 |
| `SET` that invalidates | 5.0 | 7.9 |
| `SET` under `KEA`, whose events nobody wants | 5.0 | 5.8 |
| `SET` under `Ex` | 5.0 | 5.1 |

## A wrong guess

We first made every `EXEC` that only reads into a read. But `MULTI` is the documented way to read with no trust in clocks, and
`a_read_inside_multi_is_fresh_though_its_region_was_frozen` got an old value. For a while tracking connections kept that route, since their copies are not linearizable anyway.
But an application's own `MULTI` shares those connections, so the promise had a hole.

| | A miss of valkey-go | A read inside `MULTI`, in a frozen region |
|---|---|---|
| Log every `EXEC`, which was built first | 144 ms, and a logged write | Always fresh |
| **Log every `EXEC` that does not follow `CLIENT CACHING YES`** | 0.19 ms | Fresh, unless its client has asked for a copy. That is as safe as a plain read, and is invalidated afterwards |
