# A subscriber's work waits in its own inbox, and the feed follows the logged shards

Each subscriber has an inbox of references to shared messages. Its patterns are matched, and its output is made, only as its socket takes
that. Shards count receivers from an allowance of their own, and keep subscriptions apart from `max_memory`. The feed polls the shards that the
[map of owners](../docs/internals/owners.md) calls active, and ends with a disconnect wherever it could have a gap.

The rule: **a subscriber can cost only itself, by bounded amounts, and it gets every message or is disconnected.** This amends
[pubsub.md](pubsub.md), whose tail, polls and census stay.

## The problem

A review broke the first design in six ways, each with a real cluster.

| What it did | What happened | Cause |
|---|---|---|
| 2,000 patterns that fit one channel, and one message of 1 MiB | The node took 4 GB | The output limit was checked before a batch, and each match was a copy |
| 60 patterns of 2 KB, and a long channel name | The gateway froze | All patterns were matched inside the merge, each with a meter of its own |
| 5,000 patterns that fit nothing | Other clients' `MULTI`, scripts and pipelines failed | Counting receivers was billed to the publisher and to its envelope |
| 32 MiB of subscriptions on each node | Every write got `OOM` | The audience counted toward `max_memory`, and had no bound |
| A node came back with the file from before a resize | Its subscribers missed messages, and stayed connected | The feed trusted the file |
| A shard was removed | Messages stopped, and the subscribers were dropped 10 s later | The feed never dropped a source |

Reading the code for their relatives found these.

- A pattern whose match cost more than 32 ms counted as not fitting, so its message was lost in silence.
- One connection could take all of its node's 128 KiB of patterns or 32 MiB of subscriptions, and everyone else got `OOM`.
- A message of 1 MiB for 500 subscribers that all read promptly disconnected some 430 of them, since each had a copy.
- Confirmations that waited for a commit were not counted toward any limit.
- A census of 32 MiB went out at once, through the session that the node's clients' writes use.
- The census also kept a removed shard, so every `SUBSCRIBE` would have waited its full second.
- A `PUBLISH` named no key, so a drained shard ran it for any gateway with an old map. That did no harm only while feeds never dropped a shard.

## Memory and matching

Only the last row was built. The others are reasoned.

| Option | Why not |
|---|---|
| Check the output limit after each message | It bounds one connection. A thousand, each within its limit, still take gigabytes, and a large broadcast still drops prompt readers |
| One ring of messages, and a cursor for each subscriber | Memory is bounded by construction, but every subscriber looks at every message. Celery has thousands of channels with one subscriber each |
| Match in the merge, a slice in each turn | The node no longer freezes, but every other subscriber waits behind the costly patterns |
| The same, and disconnect whoever has used most once a token bucket is empty | It needs a rate, and drops a harmless client with 5,000 patterns in any burst |
| **Give the message to each connection that has a pattern with a fitting prefix, and match there** | Chosen |

It removed the limit on patterns and the rule for a crowded node. A costly pattern now only makes its own backlog grow, and the limit on that
does the rest. The price is that a pattern which many connections share is matched once for each.

The first version (*Let a subscriber cost only itself*) got two things wrong about crowds. It gave each connection 10 µs of matching in every turn, so 10,000
of them would have made every turn 100 ms long. Those that run out now queue up for more. And it put each message into each inbox singly, which we guessed was
cheap enough. It was not: beside 5,000 connections whose patterns fit nothing, an innocent subscriber waited 10 s for 5,000 messages. So messages are dealt
in bundles of up to 64, with a bit mask for each subscriber, and the cost of a message falls as the feed gets behind.

When all backlogs together are too large, the subscriber with the *oldest* notice goes. The one with the largest backlog would be the
wrong choice: beside 10,000 stalled connections with 26 KB each, that is the prompt reader which has just been sent 1 MiB.

One local cluster of one shard, Python clients, on 32 cores at a load of 85 to 100, one run each. "Before" is a release build of `22c94c3`, and "after"
a dev build, which is optimised but has debug assertions, so small differences in time say little. The figures are those of the subscribers' node.

| | Peak MiB, before | after | CPU s, before | after | Longest `PING` gap in s, before | after |
|---|---|---|---|---|---|---|
| 1 subscriber, 200,000 short messages | 94 | 95 | 0.24 | 0.26 | 0.06 | 0.04 |
| 1,000 subscribers, 2,000 short messages | 199 | 59 | 0.41 | 0.20 | 0.41 | 0.26 |
| The same, all by one pattern | 200 | 39 | 0.42 | 0.48 | 0.30 | 0.07 |
| 500 subscribers, 4 messages of 1 MiB | 675, and 429 dropped | 39, and none | 0.63 | 0.35 | 0.83 | 0.08 |
| 1,000 that do not read, 8 of 1 MiB | 1,492 | 51 | 1.20 | 1.99 | 1.44 | 0.58 |
| 260,000 subscriptions are made | | | | | 0.29 | 0.05 |
| Their connection closes | | | | | 0.13 | 0.03 |

An earlier run of the fifth row had a gap of 0.82 s, both before and after.

| The time in which an innocent subscriber gets 5,000 messages, beside 5,000 connections | Before | Dealt singly | In bundles |
|---|---|---|---|
| with one pattern, which fits nothing | 0.15 s | 10.5 s | 0.54 s |
| each with its own such pattern | 18.6 s | 10.2 s | 0.60 s |

The review's 2,000 patterns now take the node from 23 to 29 MiB, and its 60 costly ones leave a gap of 0.01 to 0.02 s.

## Counting

Every replica must give `PUBLISH` the same count, so the work has to be metered, and somebody has to be charged. Charging the publisher fails its transaction.
Charging only its envelope voids the ops behind it, which then time out. A fixed allowance for each envelope is no bound, since there can be thousands in a
second. So the shard has a debt, which an eighth of the elapsed order time pays off, and counts stop short when it is high. Patterns stop at a lower
debt than channels, so costly patterns cannot spoil a channel's count. Shards index patterns by prefix too, which keeps ordinary ones cheap.

Subscriptions beyond what the shards can count could be refused instead. But a gateway learns that a shard is full only a commit after the
subscription has taken effect, and a refusal would let one node's clients lock out another's. A low count is the smaller harm.

## Following the shards

We first planned to have each shard keep a table of all the shards to which it had ever given slots, and name them in its answers. On paper it failed for a chain of moves through
a shard that had since been removed. The map of owners already says which shards are active, and a giver announces that before *give*, so the feed uses it.

It is not enough to poll the active shards. A node that is behind can hear from another shard that one has closed, while it still lacks that one's last
messages. So the closed shard itself must say that there are no more, and a node that removes it before then disconnects its subscribers. Accepting
"I own nothing" in place of "I am closed" would come sooner, but the shard could take slots again.

## A shard that goes back in time

A replica used to vouch for all messages since its checkpoint, because it replays them from its log. After a restore, an undo or a new `form`, that log
lacks the last messages, and shows no sign of it. A scene lost an acknowledged message in each of the three ways, with its subscriber still connected.

**A replica now vouches only for the time since it began to serve.** If all of a shard's replicas have restarted, none answers the feed's poll, and the feed
ends as any stalled one does. A shard that has never had a slot is exempt, since a feed asks an added shard for messages from before it existed.

The price is that an honest restart of a whole shard, or of a shard's only replica, now disconnects subscribers too, and only after 10 s. We saw no way to spare them: a
shard [cannot tell](one-owner.md) that its disks are old, and a node cannot name a message that it never fetched. Applying the rule only in replicas that
had to ask the other shards would not do either. One that starts later is cleared by a peer, and its log has the same hole.

## How it is checked

`sim/tests/cluster/subscribers.rs` has a scene for each bound. We took eleven of those bounds out by hand. Two scenes did not notice, and were made stricter until they did. `resized_feeds.rs` has one for each of the four rules about shards, and `mutations.rs` shows that
each scene loses a message without its rule. Seeds with `--pubsub` now publish from scripts, databases, cluster clients and `WB.ONCE`, on shard channels too, and have
subscribers that stop reading during a flood. In calm weather no other subscriber may be dropped.

## What is still open

- Subscribers that read promptly are real load, as any client is. Filling a thousand sockets at once held other clients of that node up for 0.6 to 0.8 s in the table above,
  since the node writes to its sockets in turn.
- Dealing a bundle still takes a step for each connection, and a message of over 8 KiB is a bundle of its own. If a node cannot keep up even so, its feed falls
  behind for all its subscribers, until the tail no longer covers it and they are disconnected.
- Costly patterns can make `PUBLISH` leave other clients' *patterns* out of its count, and very many channels can make `PUBSUB CHANNELS` too costly to answer, as many keys do to `KEYS`.
