# `UNSUBSCRIBE` was answered without the last messages of a shard that was down

**Fixed.** Found by `waybill check`, under five kinds of fault.

**How it showed.** A shard lost its majority just after a `PUBLISH` was acknowledged. The subscriber's `UNSUBSCRIBE` was confirmed, and the message never came.

**Cause.** The feed goes on without a shard that is down, and the end of a subscription took its place in that feed like any other change.

**First fix.** The feed knows up to what time it has heard each shard. If that time lies inside the subscription, its end is not confirmed, and the subscriber is disconnected.

It left a hole. A shard can be out of one node's reach and take messages from the others, and a subscription that both began and ended at that node meanwhile missed them.
The node gets the same silence from a shard whose machines are all dead, and a test demanded that subscribers come and go beside that. So the test demanded the bug.

**Fix.** Silence proves nothing. An end is confirmed only if each shard has been heard up to it, or half of its replicas *vouch* that they hold no write from after the subscription began, or after the shard was last heard.
Every majority includes one of those, so nothing later was committed. A replica without a majority gives that time in its pong, and only a pong to a ping that left after the `UNSUBSCRIBE` came counts.
It gives none if it may have forgotten a write, or while a pair can commit without a majority.

| Option | Outcome |
|---|---|
| Disconnect at every `UNSUBSCRIBE` of an outage | Right, but keeps ending the shared connection of Redisson's locks or Celery's results, even when two of four replicas are in plain sight. |
| Disconnect when the missed message turns up | The reply has passed it by then, and the connection may be popping jobs. |
| Ask another node whether it reaches the shard | That node may be cut off from it too. |
| Half of the replicas vouch | Chosen. |

**Cost.** While two of a shard's three replicas are down, or three of four, each `UNSUBSCRIBE` ends its connection. In any outage it holds up the node's messages for one round trip to the replicas that are left.

**Tests.** `an_unsubscribe_is_not_answered_without_the_last_messages_of_a_shard_that_was_lost`, `a_subscription_that_begins_and_ends_out_of_a_shards_reach_is_disconnected`
and `subscriptions_come_and_go_beside_a_shard_of_which_half_vouch_that_it_is_down`. The simulator's judge owes those messages in every seed, with no excuse for a short subscription.
In return it allows the disconnection in any outage.
