# Messages come from a tail that is not replicated, and only the counts are replicated

[subscribers.md](subscribers.md) amends this entry: how messages reach connections, what counting costs, and which shards are polled. So does [dead-shards.md](dead-shards.md), which adds a filter.

A gateway polls every shard's replicas for their recent messages, and merges those by order time. A subscription exists
only on its gateway. A separate census tells the shards how many subscribers there are, and no delivery depends on it.

## The problem

The promise is once and in order, or a disconnect. Three facts about Celery shaped the design more than that.

- It sends `PUBLISH` inside `MULTI`, in a database that lives on one shard. So a channel has no home: any shard can
  publish on it, and a subscriber must hear them all.
- It subscribes once for each task, and so may change subscriptions thousands of times a second.
- It subscribes and then reads the result's key on another connection. redis-py's `subscribe` only sends the command,
  and does not wait for the reply. On Redis that works because the command takes effect as it arrives.

## Options

Only the last was built. The rest of this table is reasoned.

| | Takes effect | A replica fails | Count | Why not |
|---|---|---|---|---|
| Subscriptions in the replicated state, with messages in the sessions' outboxes | one commit after it is sent | nothing is lost | true | A read sent right behind `SUBSCRIBE` comes some 130 ms before it in the order, so Celery could miss both the key and the message. Every replica keeps a copy for each listening node, and a dead node needs a lease that is part of the promise. The merge still needs a poll, to learn that a quiet shard has nothing |
| The same, and replaying a short tail to each new subscription | as it arrives | nothing is lost | true | It has both mechanisms, and both are needed for safety |
| A tail, and counting only the publisher's own node, as Redis Cluster does | as it arrives | nothing is lost | wrong | Behind a load balancer, `PUBLISH` would mostly say 0. A script could not be told any count, since it must get the same on every replica |
| **A tail, and a census that only counts** | as it arrives | nothing is lost | true but in faults | |

The chosen one keeps the replicated part away from the promise. A census that is lost, late or forgotten makes a
number wrong, and is repaired by sending it all again. It needs no protocol of its own.

**A poll is a read.** We first planned a request of its own, with its own choice of replica. But a read already moves
to another replica when its own is silent, refuses or is leaving. As a poll names the time after which it wants
messages, asking twice is harmless. Failover thus took no code.

**Ranks.** Merging by time is not quite enough, since a run gives one time to a pipeline's writes in several shards.
Keeping publishers out of runs would have cost an RTT at each change of shard, for every script too, as any script may publish.
Sending all of a connection's `PUBLISH`es to one shard does nothing for transactions. So the gateway numbers such writes within a run.

**No filter at the replica.** A node with one subscriber gets all messages, as every node of a Redis Cluster does. A filter in the
poll would be sound, but would have to be sent again with each change of subscription. This is the first thing to add if
a large cluster publishes much.

## Numbers

Four shards in four regions on one very busy machine, default round trips, one run. One subscriber in each region, and a
publisher in us-east that used all shards.

| | |
|---|---|
| `PSUBSCRIBE` is answered | 126 ms in us-east and us-west, 149 in eu, 161 in ap |
| `PUBLISH` is answered | p50 123 ms |
| The message arrives, after that reply | p50 0.3 to 0.6 ms in every region; the worst of 60 was 7 to 27 ms |
| One pipeline of 200,000 | all answered in 1.5 s, and all received in order by Python clients in 1.8 s |

A message arrives everywhere when its publisher gets the reply, since the commit wait ends everywhere at once.

## How it is checked

`cluster --pubsub` adds publishers and subscribers to every seed. The judge takes what was published from the replicas'
trails. It demands each message that falls inside a subscription, including one whose key a later read missed, and
nothing twice, out of order or from before. With no fault it demands true counts and no disconnect.

400 seeds were clean at the first try, with 764,000 messages received, so we checked that the judge can fail. We took out one rule
at a time, and ran 24 seeds.

| Taken out | Seeds that failed |
|---|---|
| Ranks | 20 |
| Waiting for every shard before a release | 22 |
| Refusing a poll that the tail no longer covers | 0 |
| The commit wait on the time that an answer reaches | 0 |

The last two need a gap that these short runs do not make, and a read within the clock's error. Each now has a test of its own in
`crates/replica/tests/reads.rs`.
