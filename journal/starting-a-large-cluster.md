# What a node sends to every other must not follow its load

**Decision.** A replica asks other shards, and tells gateways of its clock, the more rarely the more of them there are. Maps carry only what differs. Polls keep the census alive.
**All but the census is [back in the code](#brought-back), for large clusters only.** What follows is about the first attempt, in which 1,000 processes did not become ready.

## The problem

A TCP segment costs this machine about 20 µs, so each of 1,000 nodes on 32 cores can afford about 1,000 a second. One message from every node to its whole region takes the machine a third of a second.
Whatever load sets off such a message therefore feeds itself.

We counted each node's messages by kind, with 200 shards in one region on six cores: `taskset -c 26-31 waybill local up --shards 200 --regions 1`. Each row is one run, at a raised priority on a machine that was also compiling.

| Each row adds to the last | Ready | Statuses from each replica in the worst 5 s | Segments by then |
|---|---|---|---|
| `048ccc53` | Not after 45 s | Not counted | 6.1 million |
| Paced and smaller exchanges of maps; fewer pings and statuses for replicas that do not serve | Not after 45 s, nor after 36 | 2,270 | 7.2 million; 6.1 |
| A lighter probe of readiness, and no status while the order's clock is only raised to `latest` | Not after 40 s | 3,822 | 6.8 million |
| In place of the latter, **statuses about the clock are rationed** | 39 s | 343 | 3.0 million |

The last cluster then served 5,000 pops a second to 1,000 workers for 5 s, at a p99 of 145 ms, with none refused, lost or repeated. It was calm from 20 s on, but its probes failed for 19 s more. We did not find out why.

**The loop.** Load widens the clock's error. Each write raises the order's clock by that error, and a jump of 200 ms was told to every gateway, up to four times a second. That was the load.
Our first cure guessed that the raised clock stays below `latest`, and gained nothing.

**The maps.** A starting replica sent its whole map to every shard five times a second, dialled all their replicas after a second, and logged the whole map for each answer.
In a run of 1,000, 17 GB went in the 4 s in which those questions began. What each of these changes gains by itself was not measured.

**The probe.** `local up` wrote to every shard through every node, which is 250,000 commits. Above 256 nodes it now writes to each node's own shard, and reads the others. The runs above had that limit at 128.

## 1,000 processes

Of three runs, the first, with only the pacing, was stopped after 25 s, when it had taken 63 GB. The other two had all the changes, and ended after 15 and 23 s, when the machine's 32,768 thread ids ran out.
A node and its watcher have about 20 threads, and more as they start. We suspected the calls that spread news, which hold a thread at each end. A limit of three for each node did not help, and was not kept.
In the last run each node also lost the time four times in 10 s, and pinged its whole region each time. That is the next loop to look at.

## The census

Each gateway renewed its census in every shard by a write of its own. To keep those few, a census lived longer in a larger cluster, so at 250 shards a dead node's subscribers were counted for three minutes.
Now a replica logs who has polled it, in one entry every 2.5 s. That is 1.6 entries a second in a shard of four at any size, where 1,000 nodes would have made 16, and the life is 15 s again.
`cluster/feeds.rs` counts the entries. An idle subscribing node had 81 messages a second on its links with 20 simulated shards, and 82 with 40.

## Not done

| | Why |
|---|---|
| A message that every node wants costs each a poll of every shard, at up to 2,000 a second | One order needs every shard's word. Only a tree of relays would share that, and its failures would become other shards' |
| Idle polls grow again above 100 shards, to 50 a second at 250 | A feed counts as stalled after 10 s |
| Each envelope adds up the receipts of all sessions | No profile here showed it, but none had 1,000 sessions |

## Taken back

With these changes three scenes of the simulator failed: pops beside a flood of reads took 334 ms, a heal on narrow links held other regions' pops for 1.7 s, and two spares no longer raced.
The first was a weakness of its own, which the changes only brought to light: new connections begin in the writers' line. The other two were not traced. All were left out of release 0.2, and are kept as [a patch](trials/large-cluster-messages.patch). Its census needs a new level.

Without them, the first scene passes as written, but fails at two other start times of four. Counting the first socket's read in each slice of `Clients::read` passed all four. That came too late to be tested further.

## Brought back

The paced and brief maps, the rationed statuses and the lighter probe are in the code again. They apply only above 17 shards, or 32 gateways, so a smaller cluster sends what it did. The census is still only in the patch, since it needs a level.
Seed 13 of release 0.2.1, in which a write was 8 ms late with the patch, was not traced: its cluster is too small to run any of this now. The simulator's `--brief-maps` has small clusters use such maps, under moves, restores and dead shards.

An answer has only the differences if its question asks for that, so a node of 0.2.1 still gets whole maps.

**The patch had a bug.** It compared a clock that was still zero with the time that had passed, so every starting replica told every gateway its status five times a second. That also gave every simulated run other dice, which is the likeliest reason why unrelated scenes failed with it.
We found it by comparing two traces of one scene, after three tests had failed. One was a stormy seed in which a life began 107 ms after its commit. That was not traced, and other dice may bring it back.

| One region | Before | After |
|---|---|---|
| Maps in the simulated start of 32 shards: messages; MB | 3,968; 3.6 | 4,949; 1.2 |
| MB on loopback until 60 processes were ready, one run each on a very busy machine | 307 | 157 |
| Packets from an idle simulated node in a second, at 26 and 52 shards | not counted | 202 and 196 |

A node that has stalled twice in 10 s now gives its links up to 5 s more, since the first run of 1,000 lost 250 links a second. That has not been tried at that size.

**What still grows.** Each shard exchanges maps with every other, and each map has every shard's claim. A node keeps a gateway's link and a clock link to every neighbour, so its files grow, and so do their keep-alives, which the simulator lacks.

| Not built | Why |
|---|---|
| Relayed maps | They save links only once those open on demand. In a trial they made a restart beside a dead shard take 24 s. |
| One replica asks for its shard | In that trial it saved no CPU, and the start took longer. The others would also have to know whom it has heard, before they claim slots or report what they wait for. |
| Links on demand | A first use was slow in the trial, and the slot map comes from those links. |
| A committee for the clock | As tried, it weakens two promises. |
