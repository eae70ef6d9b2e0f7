# A cluster client misses or repeats a notification as a master fails or returns

**Open.** It came with the fix for [notifications from every master](each-master-sent-every-notification.md).

**How it shows.** A client subscribed at both masters, and reconnected at once. One was stopped and started, and then killed and started. Of 1,154 events it missed one, at the kill.
It got 15 twice, in the 0.2 to 0.4 s after each start. Each time one of its connections was closed. A stand-in that alone cannot reach a running home repeats events for as long as that lasts.

**Cause.** Each master decides by itself whether a home is present.

| Option | Why not |
|---|---|
| A stand-in sends the home's last seconds again | It cannot know what the dead node had written to its sockets, so one miss becomes many repeats. Redis Cluster loses these too. |
| A returning home stays silent until its stand-ins have stopped | It cannot hear one that is cut off from it, and a fixed wait turns repeats into misses. |
| The shard's log names the sender of each event | That would end the repeats. It needs a new op, and events would have no sender from a home's death until that commits. |

None of these was built. The plain address has neither fault.

**Tests.** `known_bug_a_notification_is_repeated_by_a_master_that_takes_a_running_home_for_absent`, and the one after it.
