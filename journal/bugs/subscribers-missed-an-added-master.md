# Cluster subscribers silently missed the notifications of added shards

**Fixed, but for a limit.** Found by an independent check of stock clients. The fix for [notifications from every master](each-master-sent-every-notification.md) had brought it in.

**How it showed.** A client subscribed at both masters, and the cluster grew to four. It then heard 50 of 100 keys, and none of its connections was closed.

**Cause.** A master disconnected its subscribers only when a home came back. Every move was taken to be between masters that they already hear.

**Fix.** Each master disconnects them when a node that had no slots gets some. That includes those whose first `SUBSCRIBE` still waits. A client that then reloads its slots hears all 100 keys, once each.

| Not chosen | Why not |
|---|---|
| Disconnect at every move | A client that hears every master would lose events at each step of a rebalance. |
| The old master goes on sending a moved slot's events | A client that also subscribes at the new master would get them twice. |

**Cost.** One disconnection for each new master, at most.

**Limit.** redis-py and Lettuce reconnect by themselves, and only to the masters that they had, so they still heard 50 keys. Their programs must subscribe at the new master, as Redis Cluster requires, or use the plain address.
A master cannot tell whether its subscriber also hears another, nor how old its list is.

**Test.** `a_subscriber_to_notifications_is_disconnected_once_when_there_is_a_new_master`.
