# ioredis got shard messages twice after a move or a restart

**Fixed.** Found by an independent check of stock clients.

**How it showed.** Each channel whose slot had changed masters was delivered twice from then on.

**Cause.** ioredis subscribes at the new master, and relies on the old one to end the subscription.

**Fix.** Four times a second a node closes ioredis's connections that have a shard channel which it does not advertise. It knows them by their name. An `sunsubscribe` would not do: ioredis subscribes again only if the list has changed, and the node that it asks may not have seen the change.

**Cost.** The other channels of that connection are interrupted until ioredis is back.

**Test.** `only_ioredis_loses_a_shard_channel_whose_slot_is_advertised_elsewhere` in `crates/sim/tests/cluster/listeners.rs`.
