# What a gateway spends on a command

**Decision.** An `MGET` sends each shard one op. The copies of unread jobs stay in the shard's own message for half a second. Reads keep a frame each.

`cargo run --release -p waybill-gateway --example cost` plays the replicas, checks every reply, and times the gateway with its encoding and without sockets. Commits take 120 ms, so commands are
cold in the cache when their results come. These are ns for each command or key, as the median of three runs in turn, on a machine with a load of 60 or more. Differences under 15% mean nothing.

| | Before | After | By what |
|---|---|---|---|
| Pops, 50 together | 2,235 | 1,416 | Packed copies |
| Pops, one at a time | 3,059 | 2,249 | Packed copies |
| `MGET` of 100 keys, 3 shards | 716 | 182 | One op for each shard |
| The same, 60 shards | 852 | 475 | The same |
| Pushes, 50 together | 1,299 | 1,351 | |
| Forwarded `GET`s, 50 together, 60 shards | 1,024 | 1,028 | |

Three real nodes in one region, under `redis-benchmark`, one run each:

| | A second | Gateway's µs | Replicas' µs |
|---|---|---|---|
| `MGET` of 100 keys | 3,258, now 9,809 | 193, now 44 | 218, now 85 |
| `GET` in pipelines of 32 | 225,000, now 260,000 | 3.1, now 2.7 | 2.6, now 2.2 |

## Packed copies

Every delivered pop was decoded, named, copied in three allocations and put in a tree, only to be freed at its worker's next command. Now a flag is set, and only what is still unread after 500 ms is copied.
A job that runs for longer than that costs what it did.

## One op for each shard

A group of keys rests on the slot map, and a replica answers a group that is no longer all its own with an error. We considered regrouping by each new map. But a group may hold a slot that is in a hand-over, and
all the rules for that are written for one slot. So any doubt or error scatters the read into one op for each key, as before. So does a place between two writes, since a logged read cannot always be sent again.

## What gained little, or was not built

- **Boxing the batch in a request**, so that a read is not moved as 400 bytes, and **keeping room for 64 commands** in an idle queue. Neither shows in the first table. The second table's `GET`s may owe their 15% to them, or to noise.
- **One frame for each shard and turn** was not built. A link is already written once in a turn, and checksums, framing and routing were under 5% of a profile of pipelined reads. With 60 shards, a turn seldom has two reads for one.
- **One batch for each shard and tick** was not built. [A replica's ticks](one-tick.md) follow its own clock, so a gateway has no phase to aim at, and the trial gained under 3%.

## What is left

The profile is flat. Moving a command's 300 bytes and missing the cache on them is about a quarter, parsing with its reference counts a tenth, and nothing else is over 3%.
The next step would be one queue entry for a run of like commands.
