# node-redis said "The client is closed" after polite restarts

**Fixed.** The fault is in node-redis 4, and not in a node. A setting avoids it, and version 5.12 does not have it.

**How it showed.** A cluster client of node-redis 4.7.1 followed some moves of slots. Two nodes were then restarted politely, and its commands for them failed until the trial ended.

**Cause.** After a `MOVED`, it asks that node for the slots on a new connection, for which it turns reconnecting off. It does so in the options of the connection that it already has, unless `defaults` makes it copy them. So that one never reconnects.

**Fix.** [The page on cluster clients](../../docs/reference/clients.md#cluster-clients) gives the setting.

**Cost.** None.

**Test.** None in the project. Against a Redis Cluster of two nodes, we moved one slot and restarted its old owner. A client that had got `MOVED` stayed closed.
One that had not, one with `defaults: { socket: {} }`, and all three with version 5.12.5 went on.
