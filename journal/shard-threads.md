# Busy shards of one node advance side by side

Every replica applies all its shard's writes, from all regions. A node that hosted several shards did that for all of them on one thread.

## Options

- **A whole loop for each shard**, with its own links and poller. No shard would ever wait for another. But the clock, the seat and the peer port belong to the node,
  and each proof would have to cross threads. The simulator would need that too, to show anything about it.
- **Several nodes on a machine.** That works today: name a host twice. Each node has its own address, and forwards the other's keys.
- **Fork and join around `Replica::advance`.** This was chosen. That step appends, applies and answers, and replicas share nothing in it. So the order of events
  is the same as on one thread, and the simulator still runs what ships.

A replica is handed to another thread once its steps average 60 µs, and only if a second one's do too. A node with one shard, or under three cores, never has those threads.

## Limits

- A turn ends when its slowest shard has. A long envelope in one shard still delays the others.
- Reading and writing the links, and decoding heartbeats, stay on the one thread.
