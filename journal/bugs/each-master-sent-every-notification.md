# A cluster client got each notification from every master

**Fixed.** Found by an independent check of stock clients.

**How it showed.** redis-py's cluster client reported each of 20 expiries three times, with three masters.

**Cause.** Each node sent the whole cluster's events, also on its cluster address.

**Fix.** There a node sends those of the shards whose home it is, and of the slots for which it stands in while a home is absent. It disconnects such subscribers when a home takes slots back, and when it has itself been frozen.

Two other rules were considered. With homes alone, a dead node's events would reach nobody until it was replaced. With the advertised slots, a home that lags for a moment would drop the events of its own subscribers.

**Cost.** A client that subscribes at only one master now gets only that master's events, as from Redis. Masters see a failure at slightly different times, so an event can then be missed or repeated.

**Test.** `each_notification_comes_from_one_master_also_while_a_home_is_away` in `crates/sim/tests/cluster/listeners.rs`.
