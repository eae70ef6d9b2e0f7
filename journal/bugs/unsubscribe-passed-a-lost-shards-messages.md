# `UNSUBSCRIBE` was answered without the last messages of a shard that was down

**Fixed for a shard that is down.** Found by `waybill check`, under five kinds of fault.

**How it showed.** A shard lost its majority just after a `PUBLISH` was acknowledged. The subscriber's `UNSUBSCRIBE` was confirmed, and the message never came.

**Cause.** The feed goes on without a shard that is down, and the end of a subscription took its place in that feed like any other change.

**Fix.** The feed knows up to what time it has heard each shard. If that time lies inside the subscription, its end is not confirmed, and the subscriber is disconnected.

**Cost.** In a shard's outage, a connection that ends an older subscription is closed once. Its new subscriptions then come and go freely.

**Not chosen.** Closing the connection at every `UNSUBSCRIBE` of an outage would keep ending the shared connection of Redisson's locks or Celery's results.
Closing it when the missed message turns up would hit a connection that may be popping jobs by then.

**Still open.** A shard can be out of one node's reach and take messages from the others. A subscription that both begins and ends at that node meanwhile misses them.
The node cannot tell such a shard from one that is down, beside which subscribers are promised to go on.
We tried to disconnect at such an `UNSUBSCRIBE` only if no replica of the shard is heard at all. That mended the `known_bug_` test, and failed `subscriptions_come_and_go_beside_a_shard_whose_machines_are_all_silent`,
where the node gets the same silence. Only another node's word could tell the two apart, and nodes have no such message.

**Test.** `an_unsubscribe_is_not_answered_without_the_last_messages_of_a_shard_that_was_lost`. The simulator's judge now owes those messages in every seed.
