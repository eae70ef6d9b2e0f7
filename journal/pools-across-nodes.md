# A follow-up that goes through another node

**Decision.** Each node publishes a *bulletin*: which client hosts are connected to it, and whose writes it has failed. Bulletins ride on the
clock's messages. A node that holds a [follow-up](follow-ups.md) lists its items if another node fails a write from that host, or is lost. A write that
never reaches a node stays outside the promise. This stands.

## The problem

A scheduler removes jobs on one connection, and pushes them on any connection of its pool. The guide lets a balancer spread a pool over nodes.
The node that held the receipt then saw a quiet client, and confirmed the receipt after 2 s. If the other node died or refused a push, the job was nowhere.
Seed 3115 showed that at `f019472`, and the simulator's pools were then kept on one node, which hid the bug. They span nodes again, and now
one in four does so from its start.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| List whatever this node has not seen pushed | A healthy pool on two nodes would list every job, and so would every script that only consumes. |
| The shard matches pushes to receipts | Sidekiq changes a job before it pushes it, and the queue may be in another shard. Every op would need its client's address. |
| The shard keeps receipts for a fixed time, and lists them if a session falls silent | Idle sessions are silent by design. A node that refuses writes has no way into the log. |
| One time of "last trouble" for the whole cluster | Clients hang up in mid-write all day, and each would list everybody's jobs. It also rests on the clock, which is one of the things that fail. |
| Ask every node before a follow-up ends | It is exact, but 240 nodes with consumers would each ask all the others several times a second. |
| **Gossip about hosts, on the clock's messages** | Chosen. It adds no packet but a node's last, and nothing to a pop or a read. A write that stores costs one comparison, to see if it failed. |

## The rules

| What the node knows | What it does with the host's follow-ups |
|---|---|
| The host is connected to no other node | As before. |
| It is connected elsewhere too | They last 1.5 s longer, so that news can arrive. Silence here ends one only if the host has written here as often as it has items. |
| Another node has failed one of its writes, or holds one through an outage | They are in doubt. |
| A node that it was connected to is lost | They are in doubt, while that node is away, for up to a minute. |
| Some other node is lost | They are in doubt, unless the same connection pushes as many items as it took. |

A node is lost if a peer has heard nothing from it for a second, or hears that it has started anew. One that stops in good order says so first, so clean restarts
list nothing.

The last rule is there because a node that is cut off cannot name the clients that come to it afterwards. At first it held for only 5 s, the time of a balancer's
health check. Seed 43 with `--only --schedulers` then lost a job to a node that had been away for longer.

Counting pushes proves little: a connection may push something else. So it excuses a follow-up only under that last rule, where it keeps a busy Sidekiq on a
healthy node out of the ledger.

**The price is more entries in doubt while a node is lost**, also for scripts that only consume. Nothing tells those from a scheduler whose pushes went to the lost node.
A loss therefore lists at most 256 follow-ups of a connection in a row. Without that bound, and the minute, one dead machine could fill a shard's memory with entries.

## What nothing can tell

Take a client that removes a job with a script and then sends nothing. It may have run the job itself, as most do. Or it may have sent a push that a proxy dropped, or
that went to the address of a stopped node, or it may be about to send one after a pause of any length. Every node sees the same bytes at the same times in all these
cases. A rule that lists the job in one lists it in all, and then the ledger of a healthy cluster grows by every job that a script consumes. So these stay outside the promise.
A client that needs more can say so: it moves the job within the script.

The same argument settles lone pops. The contract accounts for a job up to its delivery, and a worker that has it may die before it does anything that a node could see.
`LMOVE` covers that. Keeping each pop's receipt for a follow-up would add to the hottest path, and a crash would list seconds of jobs that had run.

The simulator's judge excuses two cases, in `went_unseen`, and only for a push to another node than the removal's. That node had been stopped in good order, and the push got no
reply. Or it had not yet been able to name the host, and the removal's connection then pushed as many other items.
Unlike the cases above, these two are a choice. The node knows that a peer has stopped or is lost, and could list every follow-up then. They are [known bugs](known-bugs.md).

## Wrong guesses

- A node that the cluster file no longer has was simply forgotten. But it may still have clients, and no link for its bulletins (seeds 3071 and 3104). It now counts as lost if it had any.
- A node's last bulletin first waited until it took no more connections. But a node may leave while it would still take one, and its peers then took a clean restart for a crash (seed 3054).
