# A cluster client missed a notification, or got it twice, when its slot moved

**Fixed.** Found by reading the fix for [notifications from every master](each-master-sent-every-notification.md), which brought it in.

**How it showed.** A subscriber at the old master read slowly while the slot moved, and never got an event from before the move. A slow subscriber at the new master got that event as well. Neither was disconnected.

**Cause.** A master chose its events by the slots that it had when it wrote them to the socket.

**Fix.** A message carries the shard that published it. If that shard had the key's slot at the time, its home sends the event, however late.

**Limit.** The event of a write that a third shard decided still goes by the current slots.

**Test.** `a_subscriber_that_lags_behind_a_move_neither_misses_nor_repeats_a_notification`.
