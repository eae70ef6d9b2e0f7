# Sharing a replica's turn

**Decision.** A replica takes requests from its sockets faster than it runs reads. Reads beyond a turn's budget queue inside it, where writes pass them, and connections share
that queue by what their reads cost.

## The problem

A gateway sends reads and writes on one link, and the replica ran each read as it took it. So under a flood of reads the queue was in the socket, and a pop waited in it.
A budget for costly reads existed, but its queue was first come, first served. One pipeline of 1,000 `ZINTERCARD`s held up another client's `GET` for 0.7 to 0.9 s.

## Options

| | | |
|---|---|---|
| A second link for writes | Twice the sockets, on nodes that have hundreds. It does nothing for fairness among readers | Not built |
| Limit the reads in flight on each link | Writes pass them at the gateway. But the limit must suit a detour of 80 ms too, and 60 gateways multiply it | Not built |
| Serve connections in turn, one read each | A client with reads of 5 ms would hold a streaming one to 200 a second | Not built |
| **Start-time fair queueing by metered work** | The meter already says what a read has cost | Chosen |

A turn takes 4,096 requests, and runs at most 1,024 queued reads or a millisecond's worth. Reads get that share however many writes wait. Nothing here tunes itself.
A replica with no queue runs a read as it comes, as before.

## Numbers

| In the simulator (`read_load.rs`) | Before | Now |
|---|---|---|
| Pop p50 / p99 under a flood of reads, on a replica with a fifth of a core. With no flood it is 125 / 150 ms | 612 / 653 | 147 / 216 |
| The reads that it then answers in a second | 2,038 | 1,451 |
| A `GET`'s p50 / p99 beside a pipeline of reads of 6 ms each | 966 / 1,333 | 10 / 23 |

The simulator overstates the loss of reads. It scales a turn down to 20 reads, and still charges 50 socket calls for each link. On real processes, 150 connections with 500 `GET`s each in flight
flood one replica through three gateways. The machine's load was 60 to 120, and each row is one run:

| | Pop p50 / p99, ms (122 / 150 with no flood) | Reads a second | µs of the replica's node for each |
|---|---|---|---|
| Before | 188 / 225; 254 / 401; 182 / 216 | 774,000; 329,000; 803,000 | 0.82, 0.93, 0.83 |
| One read from each connection in turn | 142 / 204 | 366,000 | 1.47 |
| A quarter of a millisecond from each | 144 / 232; 156 / 244; 142 / 208 | 258,000; 263,000; 472,000 | 1.36, 1.34, 1.12 |
| **The same, with queued reads left encoded** | 135 / 166 | 750,000 | 0.96 |

We first blamed the order of service for the extra CPU. A profile showed a fifth of it in `memmove`: a decoded read holds its arguments inline, and was copied several times. A flooded replica still pays
about 15% more for each read than before.

Beside 1,000 pipelined `ZINTERCARD`s of 40,000 members, the longest gap between the replies to a client that sends a `GET` every 10 ms fell from 0.9 s to 0.03 s.
