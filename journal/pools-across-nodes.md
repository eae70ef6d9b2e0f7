# A follow-up that goes through another node

**Replaced** by [a ledger of local facts](ledger-keeps-facts.md). Of what follows, only the noticing of lost nodes remains.

**Decision.** Each node publishes a *bulletin*: which client hosts are connected to it, and whose writes it has failed. Bulletins ride on the
clock's messages. A node that holds a [follow-up](follow-ups.md) lists its items if another node fails a write from that host, or if any node is lost or stopped and it has not
recognised the items in a write of its own. A write that
never reaches a node stayed outside the promise.

Since [bug 2](bugs/02-silence-cleared-a-receipt.md), that too is listed, and a sighting needs exact bytes. The rules here only choose which entries are in doubt.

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
| **Gossip about hosts, on the clock's messages** | Chosen. It adds no packet, and nothing to a pop or a read. A write that stores costs one comparison, to see if it failed. |

## The rules

| What the node knows | What it does with the host's follow-ups |
|---|---|
| There are other nodes | They last 1.5 s longer, so that news can arrive, unless all their items have been sighted. |
| The host is connected elsewhere too | Silence here ends one only if the host has written here as often as it has items. |
| Another node has failed one of its writes, or has left one unanswered for a second | They are in doubt. |
| Any other node is away | They are in doubt, for up to a minute, unless all their items are sighted or their connection is a known consumer. |

A node is away if a peer has heard nothing from it for a second, or hears that it has started anew. One that stops in good order says so itself, once it closes connections.

The last rule covers every host, because a node that is cut off or stopped cannot name the clients that come to it afterwards. At first it held for only 5 s, the time of a balancer's
health check. Seed 43 with `--only --schedulers` then lost a job to a node that had been away for longer.

**The price is more entries in doubt while a node is away**, also for scripts that only consume. Nothing tells a new one from a scheduler whose pushes went to that node.
A loss therefore lists at most 256 follow-ups of a connection in a row. Without that bound, and the minute, one dead machine could fill a shard's memory with entries.

## A stopped node is a lost node

The first version lost jobs in two ways, which the simulator's judge excused until [an independent check](audit.md#excuses-for-faults-that-remain) refused the excuses.

1. A node that stopped in good order said farewell, and raised no doubt. But a push to its address fails just as after a crash, with no fault at all.
2. If a lost node had not named a host, the follow-up was cleared once its connection had pushed as many items as it took. They may have been other items.

Fixing them showed a third. Such a host's follow-up ended under a second after its next request, before a loss could have been noticed.

| Option | Why not |
|---|---|
| A stopping node waits for follow-ups elsewhere | The removal may come after it has gone. |
| Doubt only the hosts that the stopped node had named | A balancer can send a new host to its address until the next health check. And behind a proxy every client is named, so it would spare little. |
| Count more carefully, such as only pushes to other keys | Any count can be met by unrelated pushes. |
| Doubt every follow-up while a node is away | It loses nothing, but each restart would list up to 256 jobs of every healthy scheduler. |
| **Do that, unless the items themselves are seen in a write** | Chosen. The farewell packet and the two kinds of loss are gone. |

Only the last was built. [Looking for an item's bytes](follow-ups.md#how-long) had been ruled out because Sidekiq changes its jobs. A *sighting* asks only for all the item's words, in any order, so another
job of the same class differs at least in its id. And it only ever clears doubt, so a miss costs an entry and not a job. A job that consists of the same words as another is the one case that it confuses.

A script that only consumes is never sighted. Its connection is spared once it has gone through a whole follow-up in which no node was away, its host had no connection elsewhere, and it only repeated
its request. A scheduler cannot do that without dropping a job by itself.

What remains is needless doubt in a rolling restart: for pushes through another live node, for jobs that are encoded anew, and for consuming scripts that have just reconnected or share a proxy's address.
Bulletins could carry sightings and cure the first, at a few bytes for each job to every node. A crash also lists about 2 s of an unsighted client's items, where it listed one or two.

## What nothing can tell

Take a client that removes a job with a script and then sends nothing. It may have run the job itself, as most do. Or it may have sent a push that a proxy dropped, or
it may be about to send one after a pause of any length. Every node sees the same bytes at the same times in all these
cases. A rule that lists the job in one lists it in all, and then the ledger of a healthy cluster grows by every job that a script consumes. So these stay outside the promise.
A client that needs more can say so: it moves the job within the script.

The same argument settles lone pops. The contract accounts for a job up to its delivery, and a worker that has it may die before it does anything that a node could see.
`LMOVE` covers that. Keeping each pop's receipt for a follow-up would add to the hottest path, and a crash would list seconds of jobs that had run.

## Wrong guesses

- A node reported an unanswered write only during an outage of a shard. But a write can be slow while every shard seems open, and fail when its follow-up has ended.
  Default seeds 9009191 and 9011957 at `63760e48` lost a job that way. Now any write counts once it has waited a second. To prolong the follow-up instead would
  spare those entries, but a host that always has a slow write would then keep its receipts for ever.
- We took a node's clock messages to show that it could still report failures. But they come from the replicas' thread. In default seed 12017646 at `6b06d6e5` a gateway's thread alone stalled for 6 s,
  and a scheduler died with its first push unread in a socket there. The news came 0.1 s after the follow-up had ended, and 28 jobs were in no ledger. A gateway now repeats its bulletin to its own
  node every 250 ms, and a node that has none for a second marks itself as lost until the next. Repeats go no further, so a quiet cluster still sends no gossip.
- A node that the cluster file no longer has was simply forgotten. But it may still have clients, and no link for its bulletins (seeds 3071 and 3104). It now counts as lost.
- A node's last bulletin first waited until it took no more connections. But a node may leave while it would still take one, and its peers then took a clean restart for a crash (seed 3054).
  That bulletin is gone, since the two now count alike.
