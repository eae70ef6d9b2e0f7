# A thread for the gateway, and what the peak ran into next

> **Partly replaced.** The two threads stand, but every node now has them, and [one loop and one rule for pacing](event-loop.md) have replaced the rest.

At 500,000 pops a second the one loop was 83 to 93% busy, and the p99 was up to 1,128 ms
([peak-throughput.md](peak-throughput.md)). Latencies here are in ms for us-east / us-west / eu / ap, from a
32-core virtual machine that ran nothing else, with the variants taking turns. Costs for each operation
are from a busy one.

## Where to cut
| Option | | |
|---|---|---|
| Only sockets and TLS on other threads, as in Redis | Not built | With pipelines the system calls were a small part. Parsing and queueing would stay. |
| Only write-heavy connections move | Not built | Two gateways on a node must share pools' floors, client lists and limits. |
| Several gateways, a thread each | Not built | The same price, and the replica is the busier half. |
| **One gateway thread, one replica thread** | `0469727` | |

Each side owns its sockets, the gateway's links to other nodes included. So a forwarded read crosses no
more threads than before, and fewer than with the link thread. The state machines did not change, since
the simulator had always put a network between a gateway and its own node's replica.

| `peak`, 18 s, three runs | Worst region's p99 | Busiest loop | Gateway thread |
|---|---|---|---|
| One loop and the link thread (`3b7de22`) | 1110, 600, 1128 with 1% refused | 0.83 to 0.93 | |
| Two sides, and cheaper ops (`524dafe`) | 200, 197, 263 | 0.71 to 0.75 | 0.42 to 0.44 |
| The same, and the link thread | 178, 209, 223 | 0.60 to 0.63 | 0.42 to 0.46 |

## A read without a wake-up
The replicas are behind a lock. The gateway side takes it for one read, spins 25 us at most, stands back
when the replica side wants it, and otherwise sends a note. It reads as of the replica side's last turn,
so only the thread that has looked at the peers' sockets moves a replica's time.

At first only an idle connection's single-key read went that way. We had thought the rest rare enough,
but an `MGET` of two keys on one connection went from 18 to 41 us of CPU to 76 to 90, and from 23 to 79 us
of latency to 135 to 151. Now any read of a local key is tried under the lock. Two runs each, us of CPU:

| | One loop | Two threads |
|---|---|---|
| `GET`, 50 connections | 4.0, 9.8 | 5.4, 8.4 |
| `GET`, pipelines of 32 | 1.35, 1.51 | 1.40, 1.56 |
| `MGET`, 50 connections | 10.9, 13.2 | 10.1, 10.7 |
| `MGET`, one connection | 13, 20 | 28, 34 |

The last row is not explained. Single connections varied as much for `GET`, both ways round: 16 and 25 on
one loop, 11 and 10 on two.

## Cheaper operations
A throwaway loop over each state machine gave the time for an op, in ns.

| | Before | After | What changed |
|---|---|---|---|
| Applying a push | 281 | 193 | An op reuses the name and key of the one before. The slot's CRC is padded to whole blocks. |
| Applying a pop | 389 | 271 | Its receipt is packed from slices, with no reference counts. |
| The gateway, either | 671, 704 | 538, 568 | One key and one part are built in place, not collected. |

What is left is flat, and led by copying into cold memory.

## The disk came next
The spikes that remained came every four seconds, with the checkpoints, and the logs now showed syncs
of 50 to 90 ms. So the disk, which we had cleared as a suspect, had been hidden behind the processor.

**Fewer bytes.** An op now leaves out the first bytes that it shares with the one before, 96 at most. By
count that takes a push and a pop from 277 bytes to about 215, on the disk and between regions. It saved
4% of the nodes' CPU and 8% of the proxies'. The p99 did not show it through a noisy host: 176, 189 and
272 without, 180, 182 and 238 with. We thought of LZ4 and did not try it. It would make a byte of log
stand for any amount of work, and flatter every benchmark whose values are padding.

**A slower checkpoint** was a wrong guess. At 60 MiB a second in place of 200 there was still one spike
for each (p99 180, 191 and 276). One spike is an event, not a lack of bandwidth.

**Removing the old one** is such an event. A script synced a small log beside four writers of 100 MB,
on ext4 with `discard`. Its slowest sync took 6 to 11 ms while they wrote, 6 to 18 (mostly over 15) when
the files were unlinked, and 6 to 8 when they were cut down 8 MiB at a time. The store now does that.
With that and the fewer bytes together, the worst region's p99 over 15 s went from 175, 198 and 204 to 172,
180 and 176, the slowest pop from 192, 230 and 231 to 180, 197 and 186, and no sync took 50 ms.

Four logs on one disk still write about 430 MB a second, so whatever else uses that disk shows at once.

## Workers that bunch
5,000 workers in a closed loop had a p99 of 120 to 124 in us-east, against 115 in an open one. Sampling the
gateway thread every 3 ms showed it idle for up to 50 ms and then saturated for 3 to 9. A write waits for
the other regions' earlier ones, so workers that follow a gap are quicker, and catch up with those ahead.

**Finer timers** were the wrong guess: precise sleeps, and beats and envelopes 250 us apart. They took 1 to
2 ms off the p50 for a third more CPU, left the p99 at 120, and helped 40 workers as much. They were never
merged.

The loop itself kept the lumps together. It wrote replies for 3 ms before it read, so 300 workers' next pops
entered as one lump, committed as one, and queued for the writes again. A gateway thread now writes for 0.3 ms
and reads for 0.1, and goes back to long slices, which make fuller batches, after 30 ms without a rest.

| p99, three runs of 4 to 7 s | us-east | us-west | eu | ap |
|---|---|---|---|---|
| 5,000 workers, long slices | 120 to 121 | 120 to 121 | 149 to 151 | 157 to 158 |
| 5,000 workers, short slices | 117 to 118 | 117 to 118 | 147 | 156 |
| 40 workers | 112 to 113 | 112 to 113 | 145 | 154 |

It costs 4 to 28% more CPU at that load. One loop keeps the long slices.

## The oldest connections took the whole window
`redis-benchmark -c 200 -P 500` got `TRYAGAIN` in two runs of three, from a cluster that was merely busy. When
a shard's window opened, the waiting connections were served in the order in which they had connected, so in a
closed loop the last ones could wait for ever. Now the one that has gone longest without sending is first. A
test shows the old order; that it was the cause of those errors is inferred.

## The link thread
It took 0.1 off the replica side's load at the peak, and little off the p99 (the first table). At the ceiling,
`capacity` on a RAM disk and a half-busy machine, it gave 933,000 and 960,000 pops a second against 868,000 and
889,000. A comparison with TLS on the quiet machine was void: the generator had one thread, and was the limit.
For that 8% every forwarded read would cross two more threads, so `5b99b22` removed it.

## What is left
Three runs of the full 60 s at `5b99b22` had a worst region's p99 of 167, 167 and 174, against the target of 250.
On a machine shared with builds and tests, four of five missed it: see [earlier-results.md](earlier-results.md).

At the ceiling the replica side is full, and the gateway's at 0.7 to 0.8. Applying is one sequence by design, so
more than about 900,000 pops a second takes cheaper ops or a second list on another shard.
