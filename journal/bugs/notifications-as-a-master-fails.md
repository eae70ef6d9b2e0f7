# A cluster client got a notification twice as a master returned

**Fixed from level 4, but for two limits.** It came with the fix for [notifications from every master](each-master-sent-every-notification.md).

**How it shows.** A client subscribed at both masters, and reconnected at once. One was stopped and started, and then killed and started. Of 1,154 events it missed one, at the kill.
It got 15 twice, in the 0.2 to 0.4 s after each start. Each time one of its connections was closed. A stand-in that alone cannot reach a running home repeats events for as long as that lasts.

**Cause.** Each master decided by itself whether a home is present.

| Option | Outcome |
|---|---|
| A stand-in sends the home's last seconds again | It cannot know what the dead node had written to its sockets, so one miss becomes many repeats. Redis Cluster loses these too. |
| A returning home stays silent until its stand-ins have stopped | It cannot hear one that is cut off from it, and a fixed wait turns repeats into misses. |
| The shard's log names the sender of each event | Chosen. |

**Fix.** A master with subscribers to notifications adds an *offer* to its census, which is in the log already. A stand-in offers its share of the slots, and the home's offer takes all back.
Each notification then says which stand-in, if any, sends it in each region. All masters read the same log, so exactly one sends.
A guest's events come from the deciding shard, so a loan carries its holder's offers.

A master whose offer was committed, and that sees another named in its place, disconnects those subscribers. They may hear no other master.
While two masters that both run cannot reach each other, their subscribers are thus disconnected again and again. They used to get events twice.

**Wrong guesses.**

- We first let only a home notice that it was passed over. A stand-in's subscribers then missed events in silence.
- We first took a shard's first keeper for its home if the region has none. It would have fought the other keepers for ever.
- Naming alone turned repeats into misses. In three graceful restarts, 0.2.1 repeated 31 of 1,378 events and missed none. Naming repeated none of 1,320 and missed 9, between the home's hanging up and the commit of its stand-in's offer.
  So a stopping node now keeps those subscribers for a second.
- That left 3 to 5 misses, all at the return. The home took subscribers 0.3 s before its replica served, and it and its stand-in took the events from each other in turn. A home now makes no offer while its replica is absent.
- That still left one at each return, since the stand-in hung up before the home's offer was committed. It now waits until the log names the home, or for a second. Two runs of three restarts then gave each of 2,699 events exactly once.

**Limits.**

- A home that dies takes with it the events that name it, until a stand-in's offer is committed. That is one commit longer than before. Its connection breaks, as the promise says. Nobody can know which of them it had sent, so a stand-in could only repeat or omit them.
- A marker sends the events of every home that has been away since its client came. One client has dropped such a home for good, and another has gone back to it. Both look the same at the marker, so one must miss events or the other get them twice.
- A message that a client publishes on such a channel, or an event of another database than 0, names no sender unless its shard has the key's hash slot. Redis Cluster has no other databases.

**Tests.** In `listeners.rs`: `a_notification_is_not_repeated_by_a_master_that_takes_a_running_home_for_absent` and the five after it, and `limit_a_notification_dies_with_the_home_that_had_yet_to_send_it`.
