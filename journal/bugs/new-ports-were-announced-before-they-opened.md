# New ports were announced before they opened

**Fixed.** An independent check of the operator's tools found it, on real processes.

**How it showed.** After an `apply` of new client ports, neither `restart` nor another `apply` reached any node. Cluster clients were sent to a new port where nothing listened.

**Cause.** Everybody used a node's new addresses at once, except that node.

**Fix.** A node opens its new client, cluster and HTTP ports as it takes up the file, and refuses one whose ports it cannot open. We rejected publishing each node's real addresses, which every reader would have had to learn.

**Test.** `a_node_listens_on_its_new_ports_at_once` in `crates/waybill/tests/seats/lockouts.rs`.
