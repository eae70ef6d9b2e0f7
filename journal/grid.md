# Fewer packets in a large region

**Decision: the grid has been removed.** Each gateway talks to each replica over a direct link. The last commit that had
the grid is `2415558`. The rest of this entry describes it as it was.

The grid was a second reliable transport of about 1,000 lines, which no simulator ran. It never raised the load that a
fleet could carry. When it was measured again on 64 four-core VMs, at 8,333 operations a second for each node, the p99 of reads was
142, 382 and 447 ms with the grid, and 148 and 163 ms without it. Clients that sent each command straight to the node with its key
saw 32 to 83 ms. So the cost is the hop itself, which the grid does not remove.

What we give up: with 240 nodes on one machine, an operation costs 75 µs of CPU in place of 61, and the p99 of reads there was
about 100 ms in place of 40.

## The problem

At 60 shards an operation cost a node half as much again as at four, and we wanted a quarter at most. We had
[blamed packets](scale.md), and tried only to wait for company. So first we counted what one gateway of 240 nodes
sends and hears in a second of `mixed` on uniform keys:

| Operations a second | Reads and answers | Batches and outcomes | Reserve, reserved, release | Settlements, statuses, pings |
|---|---|---|---|---|
| 8,333 | 14,843 | 1,606 | 1,909 | 204 |
| 25,000 | 43,638 | 4,688 | 6,398 | 211 |

We had suspected things that are sent on each link at each tick, and they are 1%. The surprise was that a tenth of
the operations made a fifth of the messages, because two writes of one connection in two shards needed a round.

## Options

| | |
|---|---|
| One connection for each pair of nodes, so that requests and responses share packets | Built. On paper it saves an eighth of the packets between nodes |
| A grid for reads only, which are safe to send twice | On paper only. The links would stay in use for writes, and be so quiet that each message also drew a bare ACK: 11,500 packets a second against 14,500 |
| **A grid for everything, with the link to fall back on** | Built and chosen. On paper 7,000 |
| Three dimensions, with 9 neighbours | On paper only. A third more hops, each with its wait for a turn |
| Datagrams for reads | Not built. As many packets, and no TLS |

Writes rest on a link that keeps its order, and we did not want to prove the protocol again for one that does not.
So the grid is *below* the link. Its two ends number their messages, keep those that went through the grid until
they are confirmed, and send them over the link when they are overdue. The node between keeps nothing, and the state
machines and the simulators did not change. That answers our old objection, that one node's failure would become
other shards' problem, though not wholly: with that node paused or killed, the slowest read between two others took 27 to
30 ms in six tries, against 1 to 5 ms without a grid. Pairs came free, as a grid of one row.

## On one machine

240 nodes on 32 cores, with clients in one region and turns of 4 ms. Three runs of each in turn. Packets are the whole
machine's, and the clients' are most of them.

| 4,000 a second for each node, `da603eb` | µs of CPU for an operation | Packets for 100 | Read p50, ms | Read p99 |
|---|---|---|---|---|
| 16 nodes | 30, 34, 37 | 309 | 4.1, 4.2, 4.3 | 8, 8, 9 |
| Direct | 69, 68, 67 | 444 to 471 | 11, 33, 26 | 118, 173, 156 |
| Pairs | 66, 66, 66 | 455 to 470 | 12, 19, 21 | 102, 140, 152 |
| Grid | 58, 59, 57 | 359 to 367 | 32, 20, 14 | 120, 74, 61 |

Pairs won by a hair, and were removed in `67f38c5`. The grid took away two thirds of the extra packets but under a third of
the extra CPU, and the profile showed nothing to account for the rest. **The baseline was unfair.** Sixteen nodes have
the machine's cores and caches to themselves, and 240 do not. Fifteen clusters of 16 side by side cost 48 µs:

| 3,500 a second, `53188fa` | µs | Packets for 100 | Read p50 | Read p99 | Write p99 |
|---|---|---|---|---|---|
| 15 × 16 nodes | 49, 48, 48 | 319 | 6.5, 6.0, 5.6 | 18, 16, 12 | 161, 155, 146 |
| Direct | 75, 75, 76 | 482 to 490 | 9.2, 8.7, 6.5 | 108, 107, 96 | 300, 287, 266 |
| Grid when it pays | 63, 61, 60 | 370 to 373 | 15, 13, 13 | 43, 33, 39 | 193, 182, 184 |

So 0.64 became 0.79, and the median read pays for two more hops. A node with a grid also waits for 64 ready sockets, not 16,
before it shortens its turns. Pairs had that too, so it is not where the gain comes from.

Under `load-240` with a million keys, where a node has 625 operations a second, the nodes took 19.4 to 19.8 cores directly and 19.7
to 20.1 by default. The worst region's pop p99 was 843, 513 and 468 ms against 1,868, 399 and 225, and followed what the host
withheld (3.9, 3.6 and 4.1 cores against 5.9, 2.7 and 0.9). That shows nothing either way.

## On 60 two-core VMs, and what failed there

One region, uniform keys, one run each, with the first version. These VMs were very slow, and rounds were failing on them too.

| 8,333 a second for each node | Packets a second | Read p50 / p99, ms | Write p50 |
|---|---|---|---|
| Direct | 11,800 | 42 / 205 | 373 |
| Direct, turns of 4 ms | 11,500 | 40 / 139 | 341 |
| Pairs, 4 ms | 9,400 | 35 / 162 | 206 |
| Grid | 9,100 | 32 / 125 | 330 |
| Grid, 2 ms | 6,900 | 24 / 169 | 124 |

**At 20,000 a node the grid collapsed**, with a read p50 of a second, where direct links carried the load at 167 ms. So did pairs, so
the extra hop was not the cause. We found two likely ones by reading:

- Whatever went over the link took along all that was unconfirmed, so that the link never had a gap. We had thought that free,
  since it is the same packet. But with trips of 100 ms there is always much unconfirmed, and each large reply and each run sent it all
  again. Now the receiver sorts both ways' messages, and only an overdue message, a ping or a run repeats anything.
- Patience ended at 100 ms, so an overloaded node kept leaving the grid and coming back, at the same price each time.

And a grid is simply wrong there. When turns take tens of milliseconds every link has company, and what is left is that the grid
copies each message twice. It is wrong at light load too, where it doubles the packets. So a gateway takes it only while its turns
reach many shards, with fewer than four requests for each. The second limit is a guess.

With [stamps](stamps.md) and those mends, 60 VMs at 8,333 had reads of 41 / 140 ms directly and 25 / 160 by the grid, with 5,200
packets a second in place of 11,300. At 14,000 and 20,000 both failed alike, so the grid **does not raise the most that these VMs
carry**. On 64 VMs in four regions with the hot queue, three runs each in turn, it halved the packets and saved 0.2 cores a node, and the
latencies overlapped: pop p99 324, 622 and 245 directly, against 269, 446 and 650. With 5 GB a node it won all three
pairs at the median, and two at p99, so it stays the default.

The first limit was eight shards, where the packets break even on paper. But `load-240` sits just there, and paid for the extra hop while
saving nothing. It is now eleven. Three runs each in turn, with a million keys:

| | Eight, `d567548` | Eleven |
|---|---|---|
| The worst region's pop p99, ms | 549, 300, 225 | 264, 215, 415 |
| Its p50 | 239, 207, 200 | 200, 194, 199 |
| Cores in nodes | 19.9, 19.6, 19.3 | 18.8, 18.4, 19.2 |

The p99 still follows the host. The two runs in which it withheld 0.6 cores are the 225 and the 215. We did not measure the ratio of 0.79 again.

## What tests it

`strand/tests.rs` loses, repeats and reorders parcels at random, and demands each message once and in order.
`crates/waybill/tests/grid.rs` pauses, kills, stops and cuts off a real node between two others. Half of `waybill check`'s seeds
force the grid, since its clusters are too small to choose it. The simulators do not run it: to them a link is still a link.
