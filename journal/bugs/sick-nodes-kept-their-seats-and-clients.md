# Sick nodes kept their seats and their clients

**How it showed.** After 45 s with a hung disk, a node passed `/health`, and `status` said "up to date, waiting to reopen". One more dead node then stopped the shard.
A node without its links to other regions passed `/ready` and failed every pop, while its neighbour served them.

## A hung disk

The storage policy counts how long the append in flight has taken, leaving out pauses of the process. At 20 s the node fails `/health`, and tells spares that it is sick. They drain it,
by the steps of `waybill drain`: copy, ask it to step aside, appoint. On real processes the spare's lane was open 24 s after the hang began.

| Option | Why not |
|---|---|
| Exit, as CockroachDB does | Its gateway still serves, and an exit on a hung disk may never finish. If all disks stall together, all nodes would exit. |
| Fall silent, and let `replace_after` run | Five more minutes with no slack, and the shard loses a voter that might recover. |
| Have the peers call the seat vacant | A new rule of succession, where a drain has been tested already. |

A holder is sick only if its lane is sealed. Without that, disks that all hang or fill would have every holder step aside.

## No long links

A node is unready if a replica of its own reaches no peer, while most shards are writable through it. That says nothing about a shard with two replicas left, which is as dead through any node.

A balancer keeps open connections, though, so those must work too. While its own replica is out of touch and a neighbour's is not, a gateway dials far replicas through that neighbour, which only copies bytes.
Forwarding requests would have needed a second kind of session. With bytes, TLS stays end to end and the far node is unchanged.

**A wrong guess.** The first build chose the neighbour by the *homes* of cluster clients. That passed on `waybill local`, and did nothing in a cluster with no cluster addresses: 525 requests failed in 8 s.

**A second one.** Far links that were already open, as for 30 s after any start, took the gateway 3 s to give up, and its writes failed until then. They are now dropped as the replica loses touch.

**What remains.** A node that starts without its long links only stays unready.

**Tests.** The three scenes of hung disks in the simulator's `spares`, `sick_nodes`, and `waybill check --faults hung-disk,strand-node`.
