# Sharing a turn between reads and writes

**Decision.** A replica takes requests from its sockets faster than it runs reads. Reads beyond a turn's budget queue inside it, where writes pass them, and connections share
that queue by what their reads cost. A gateway keeps the sockets of writers and of readers in two lines, each with its own part of a turn.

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

## At the gateway

We thought that serving sockets in turn was fair enough. But a reader's socket can bring 2,000 commands, and a pop waited for one read of every such socket. In the simulator its p50 went from 122 to 695 ms.

Now a connection that has written among its last 16 commands waits in a line of its own, for reading and for writing. The readers' part of a turn ends after 16 KiB. Strict priority would let a hot queue starve reads.
Taking one socket from each line in turn would leave a thousand workers half of the turn, where they had nearly all.

A new connection counts as a reader. As a writer, each connection of a flood would have had one go ahead of the pops, which gave them a p99 of 1.2 s in the simulator.

2,000 workers pop through one node, beside connections that read from it. Each cell is one run on real processes, at a load of about 50: thousands of pops a second, and their p50 / p99 in ms.

| Readers, and the depth of their pipelines | One line | **Two lines** | Two, and readers sit out turns after a large read |
|---|---|---|---|
| None | 15.2; 125 / 146 | 15.4; 123 / 158 | 14.4; 129 / 167 |
| 50, of 2,000 | 8.4; 227 / 353 | 12.2; 159 / 212 | 13.6; 134 / 278 |
| 400, of 500 | 6.6; 295 / 354 | 14.9; 124 / 178 | 13.8; 130 / 298 |
| 1,000, of 1 | 12.5; 146 / 214 | 13.6; 138 / 198 | 13.3; 138 / 206 |
| Reads a second, in the two floods | 1.02 and 1.19 million | 1.02 and 1.11 | 0.80 and 0.86 |

The last design keeps a debt, and was better in one median and worse in the tails, so it was removed. It is in `0f96b1b4`.

A connection that mixes a flood of reads with a write now and then counts as a writer, and shares the writers' line as before.
