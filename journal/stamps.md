# Stamps: order across shards without holding anyone up

> **The decision stands, under another name.** What this entry calls a stamp is now a *time bound*, and the grid that it mentions has been removed.

## The problem, and how we knew

On 64 VMs writes took 60 ms longer at the median than on 16. We blamed packets, and built [the grid](grid.md). To
try that, we put 60 VMs in *one* region, with one replica of each shard. There a write needs no wide-area trip and
should take as long as a read. Reads took 42 ms at the median, and writes **373**.

The cause was the [round](runs-across-shards.md). Any write behind one in another shard needed one, and in `mixed`
that is most writes. A gateway has one round at a time, for all its clients, so a round touches many shards and waits
for the slowest. After 20 ms it is given up, and the next has more clients and more shards. Meanwhile the reserved shards take
no other write from that gateway, pops included, and promise nothing to any region. With four shards on one machine none of
this shows. We had rejected waiting for each stamp on paper, because it is slow for a pipeline of a thousand. But most
pipelines have two or three writes.

## Options

| | |
|---|---|
| **Ask the previous write's replica for its time, and keep rounds for long pipelines** | Built and chosen |
| Give a round as long as its links' jitter calls for | Built in `fc25714`, removed in `2790994` |
| Tell every write's time unasked | On paper. A message more for each write, pipelined or not |
| Let a reserved shard take other writes | Wrong: a session's batch could get a later time than its next one, the run |

A stamp involves one replica and holds no promise back. The replica answers when it next writes an envelope, since
stamping at once would cost an envelope for each write. A connection that has just changed shard asks in the same
packet as its write, so its next write seldom waits. A long pipeline asks for a stamp *and* a round, so it moves even
when rounds keep failing. The limit of four changes of shard is a guess.

## Numbers

60 VMs in one region, uniform keys, 8,333 operations a second each. One run of each.

| Write p50 / p99, ms | Rounds only | With stamps |
|---|---|---|
| Direct links | 373 / 1,548, and 5,065 refused | 52 / 210, none refused |
| The grid, turns of 2 ms | 124 / 669 | 25 / 144 |

64 VMs in four regions, Zipf keys and the hot queue, direct links. Three runs of 12 s each, in turn. The
later commit has other changes too.

| p50 / p99, ms | Rounds only, `fcf908e` | With stamps, `3cff46b` |
|---|---|---|
| Writes | 276 / 951; 256 / 831; 249 / 754 | 188 / 421; 193 / 704; 180 / 332 |
| Pops | 320 / 637; 256 / 391; 220 / 317 | 185 / 324; **301 / 622**; 168 / 245 |
| Reads | 72 / 555; 44 / 284; 36 / 235 | 32 / 322; 48 / 661; 23 / 138 |

Each run's hot list fell on other VMs, and some were twice as slow as others. So the gain is plain for writes, and only
likely for pops.

## What did not work

We expected pops to come back to 160 ms. But with no other writes at all they took 208 at the median, and 155 with almost no
reads either. So most of what is left is the VMs being full.

At 14,000 operations a second for each of 60 nodes, a trip inside the region takes 90 ms, connections fall more than four
writes behind, and rounds return. We thought that they failed only for lack of patience. With the jitter allowed for, writes took
751 ms where they had taken 785, and reads 152 where they had taken 90. Through the grid both got worse. So it went.
