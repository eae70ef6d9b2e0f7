# Pops first, and no light connection starved

**Decision.** In a shard's window, pops are sure of one half and other writes of the other. A connection that changes shard keeps the rest of its turn.
A node's sockets stand in three lines, and the slices of pops and writes grow with their wait. Behind a read that has timed out, the next goes alone and only with time to spare.
None of this is a feedback loop. The code is `gateway/src/pipeline/turns.rs`, `Session::has_room_for` and `host/src/clients/lines.rs`.

## A light connection fell 17 s behind

Eight nodes shared two cores, and one list was offered 150,000 pops a second. Beside that, connections sent 50 writes a second. Each cell is the worst p99 of three, from one run on a busy machine.

| | To the full shard | To two shards in turn |
|---|---|---|
| Before | 1.0 s | 16.8 s |
| With kept turns | 1.8 s | 1.5 s |

A turn was worth a part of the window, but a connection that changes shard must stop for a time bound after one write. By then the room was gone. It also waited for room in the
shard that only had to tell its time. Now it keeps what is left of its part, and may overdraw the window by a quarter for that. Connections that stay in one shard are served as before.

We thought of a reserve for connections with a short queue instead. But one that has once fallen behind would then never count as light again.

## Pushes outran pops

This is `admission::at_twice_its_load_a_shard_keeps_its_pace_and_strands_few_jobs`. The disks take about 290 pushes a second, and 570 pops and 585 pushes are offered.

| | Pops a second | Refused | p99 | Pushes a second |
|---|---|---|---|---|
| One line, by the time of the last write | 271 | 2,522 | 1.7 s | 281 |
| A pop ranks 350 ms earlier | 308 | 2,366 | 1.7 s | |
| Two lines, which get equal bytes as room comes | 561 | 0 | 0.60 s | 293 |
| **Each kind is sure of half the window** | 565 | 0 | 0.58 s | |

A head start fails because pushes may wait for seconds and pops may not. With two lines a pop still waited for a commit whenever a burst of pushes had filled the window, and
the scene's check of recovery failed. Halves also need no account of whose turn it is. Strict priority would let pops that find nothing keep every push out.

## The gateway's thread

A turn read writers for 100 µs, which is about ten sockets, and then 500 reads. A worker has a socket for each pop, so reads got most of a full thread. In
`read_load::no_pop_fails_or_falls_behind…` pops take a third of the thread, and other commands are offered at 1, 5 and 25 times a load that takes another third.

| At 25 times | Pops a second, of 400 | Pop p99 | Reads a second |
|---|---|---|---|
| Every line's slice grows, by time alone, and new connections count as readers | 312 | 1.3 s | 3,863 |
| Slices also count bytes, and new connections count as writers | 397 | 0.30 s | 2,092 |
| **The readers' slice does not grow** | 379 | 0.20 s | 1,180 |

The first row had deeper pipelines, and arrivals are random. Reads are shed by staying in their sockets. We refuse none at the door: a refusal costs nearly half of what an answer does, and a socket's age does not
tell overload from a long pipeline or a pause. Nor did we limit the reads in flight to a replica, which already takes four times as many requests in a turn as it runs reads.

## Five times the fleet's load

Eight real nodes, pinned to a few cores of a machine with a load of 50 or more, were offered 336,000 `mixed` operations a second on small keys, which is 42,000 each. Each row is one run of 6 s.
*Before* also lacks the tick, the shared thread and the calmer detectors, so it does not show what this entry gains alone.

| Cores for all eight; pops a second | Route | Pops failed | Pop p99, ms | Other writes failed | Reads refused |
|---|---|---|---|---|---|
| 4; 8,000, before | Direct | 378 | 2,081 | 2,179 | 27% |
| | Gateways | 225 | 1,882 | 24,019 | 34% |
| 4; 8,000 | Direct | 0 | 594 | 0 | 23% |
| | Gateways | 0 | 627 | 0 | 26% |
| 16; 25,000 | Direct | 0 | 750 | 0 | 9% |
| | Gateways | 0 | 323 | 0 | 0 |

In the last two rows a thread of the generator was full, and lagged by up to 130 and 50 ms. Nothing was run with four cores for each node, or on separate machines.

## A stream of large reads all failed

Once one read had timed out, the next in line had been waiting nearly as long. It was sent with a few milliseconds left, up to 15 others with it, and the replica worked on all of them in vain. No
reply came to give the rest more time, so this never ended. Now a timeout cuts the connection's window to one, and until the next answer a read that has waited 300 ms is refused unsent.
With 700 ms, a replica that needs 600 ms for each read took over a minute to work off its backlog.

On real nodes, one connection asked for a 16 MB value 2,000 times a second, from a replica that shared its core with 25 busy loops. In 20 s the earlier gateway gave 5 answers, all at the start, and then 38,395 errors.
This one gave 14,395 errors in the first 8 s, then none, and 57 answers.
