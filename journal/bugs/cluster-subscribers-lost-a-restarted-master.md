# Cluster clients never again heard the notifications of a master that had restarted

**Fixed.** Found by an independent check of stock clients. The fix for [notifications from every master](each-master-sent-every-notification.md) had brought it in.

**How it showed.** After one of three masters had been stopped for some seconds, redis-py and Lettuce heard two thirds of the events, for good.

**Cause.** Lists of masters leave out a home that is away. Both libraries then end their subscription there, and neither subscribes again unasked. Its stand-ins stop sending its events when it returns.

**Fix.** redis-py subscribes at the marker that such a list has. A marker now sends the events of each home that was missing, once that is back.
Lettuce subscribes at no new node, but keeps its connection to any that is listed. So `CLUSTER NODES` shows it the home as a failed node with no role.

**Not chosen.** Stand-ins that go on for good would repeat the events for every client that simply reconnects.

**Cost.** Lettuce sends a few commands, such as `SCRIPT LOAD`, to every listed node, and those fail while one is down, as in Redis Cluster. So only hosts that hear notifications, or [may be about to](lettuce-went-deaf-after-close-restarts.md), are shown it.
A marker cannot know which list its client has by now. It sends the events of every home that has been missing since the client subscribed, and so may repeat some.

**Tests.** `a_marker_sends_the_notifications_of_a_home_that_its_list_lacks_once_that_is_back` and `only_a_lettuce_that_hears_notifications_is_told_of_a_home_that_is_away`.
