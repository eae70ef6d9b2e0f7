# Subscribers and tools go on without a shard that is down

**Decision.** After about two seconds, a node's feed passes over a shard that takes no writes, and keeps its place there. `PUBLISH`, `WB.ONCE`, `waybill backup` and `waybill unclaimed` do without it too.
And replicas filter messages by the census, so that a message costs only the nodes that may want it.

## What it gives up

The dead shard's last messages come late, outside the one order. If that shard has lost them, the subscriber is disconnected only when it is back, and has had later messages by then.
The judges of the simulator and of the audit allow lateness only around a fault that could cut the subscriber's node from a shard.

A first version passed over a shard until it had answered a poll. A subscriber then got later messages although a restored shard was running again, and
`a_subscriber_is_disconnected_if_a_shard_may_have_lost_messages_by_going_back` failed. Now the feed waits for a shard as soon as that takes writes, and through a brief restart.

## Numbers

Loopback packets for each `PUBLISH`, beyond those for a `SET`, at 50 a second. Four regions, a release build, one run. Every node has a subscriber to a channel of its own.

| | 4 shards, before | after | 8 shards, before | after |
|---|---|---|---|---|
| Nobody wants the message | 121 | -19 | 652 | -39 |
| One subscriber does | 184 | 50 | 766 | 77 |

The negative figures show the noise. Nothing larger ran on real processes. `cluster/feeds.rs` bounds the traffic with 16 simulated shards.

## Not done

| | Why |
|---|---|
| A change of subscription that is no write to every shard | Any shard can publish on any channel, and must count its subscribers |
| A `WB.ONCE` id that belongs to its key's slot, which would save untagged ids a commit | Records are found by id alone, and move with the id's slot too. A reuse on another key would be an error or not by where the slots lie. The id would have to include the slot, from a new level on. For now the binding is left out only while its shard is |
| `waybill rebalance` beside a dead shard | Tried. The tool can leave that shard out, but its moves then wait for good, since [every shard logs a move](every-shard-logs-a-move.md). [That rule has since changed](speaking-for-a-shard.md) |
