# redis-py's cluster client could not publish

**Found by** an independent review.

**How it showed.** `RedisCluster.publish()` raised "Missing key" on the cluster address.

**Cause.** That client routes a command without keys by the flag `pubsub` of `COMMAND`, which no command had.

**Fix.** Every command of that group has the flag.

**Cost.** None.

**Test.** `command_flags_what_concerns_channels_as_pubsub`.
