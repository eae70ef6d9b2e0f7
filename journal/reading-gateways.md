# A busy node lends its reading connections to further gateways

One gateway thread capped a node, however many cores it had.

## Options

- **Equal gateways**, each with a share of all connections. Writes would spread too. But pub/sub, tracking, follow-ups, holds and
  scripts would each have to span threads, and a node would send more and smaller batches.
- **One gateway that runs everything, and reading gateways that run only plain reads.** This was chosen.

A reading gateway is a gateway with its own thread, name, links and witnesses. A connection is lent after three reads in a row. It comes back
with any other command, and when `CLIENT LIST`, `CLIENT KILL`, `MONITOR`, a reload or leaving needs it. So a client sees one node.

## Figures

`waybill measure machine` on a quiet 32-core EPYC, with release builds, eight cores and no pinning. These are thousands of operations a second, in three runs of 3 s, in turn.
They are from before reads stayed on the quick route, and before compression.

| | 0.2.1 | With reading gateways | Valkey | Cores: reading gateways; first; replica |
|---|---|---|---|---|
| `get` | 167, 146, 193 | 347, 426, 382 | 385, 459, 397 | 6.0; 0.9 |
| `get16` | 1,489, 1,449, 1,699 | 2,807, 3,537, 3,335 | 1,339, 1,275, 1,389 | 6.0; 0.95 |
| `mix` | 72, 83, 94 | 283, 294, 355 | 356, 452, 519 | 5.9; 0.93; 0.31 |
| `mix16` | 517, 519, 684 | 805, 874, 988 | 916, 1,006, 1,309 | 4.1; 0.6; 0.5 |

Every target was missed: they were 1.4, 5, 1.25 and 2.5 times Valkey.

## The roofline, and where the rest goes

A server that only reads and writes its sockets took 8 µs for a request in the design's trials, on another machine. That makes 1,000,000 a second on eight cores.
A lone `GET` here takes 17 to 18 µs, and sixteen take 33. So a read itself is about 1 µs, and its connection's turn about 16, which is mostly the kernel. Valkey pays the same.
To beat it by 1.4 would take fewer system calls, as with io_uring, which was not tried.

The only profiles are from an overloaded machine and a build with debug assertions, so they give shares and no times.

| Thread, under `mix16` or `share` | Its largest parts |
|---|---|
| First gateway | Flat. Sockets and the scheduler lead, and no function of ours had over 4% in the cleanest run. Two runs had 20 to 29% in `memmove`, which a third with call graphs did not show |
| Replica | Keeping and dropping versions of hot keys, 7 to 18%; storing the value, 5 to 8%; shutting the window, 3% |
| Reading gateway, under `share` | Hash maps of reads in flight, 14%; the index of unapplied writes, 5%; `send_read` and its copies, 7% |
| A whole node, under `SET`s of 1 MB | QUIC's thread, 28%, and the log's, 17%. Copies are 16%, and zeroing new pages over 9% |

## Reads that wait for a write

`mix16` used only 5.6 cores while its reads took 10 ms, so it first looked as if they waited for something. But a read took 5 µs, against 2 in `get16`, and each thread had 1,900 of them in a round.
With Zipf's keys nearly every pipeline meets a key with a pending write. The rest of it then left the quick route, as a bunch or read by read, and had the replica keep versions too.
Such a read now stays in its connection's input until the write has taken effect, for 30 ms at most.

**That gained nothing where it matters.** On the quiet machine `mix16` then did 866, 870 and 820 beside Valkey's 1,208, 1,154 and 1,228, still on 5.6 cores. `mix` did 327, 316 and 338
beside 417, 414 and 454. Those runs also had compression, and random values. Only with 60 connections and one reading gateway, on a busy machine, did a read get cheaper: from 3.3 and 3.7 µs to 2.9 and 3.2.

So the guess that the other routes were the limit was wrong, and why `mix16` leaves over two cores idle is not known. The next step is to time, in each reading gateway, the wait for
the witness, for a shut window and for a write's commit, and to profile it on a quiet machine. [That has since found the cause](where-the-time-goes-on-one-machine.md).

## Limits

- The mixed loads read and write on separate connections. One that always has a write outstanding is never lent, and gains nothing.
- Writes of large values still cost what they did, unless they compress.
- Writes, pops, scripts and reads of several shards stay on the first gateway.
- The reads that other nodes forward, and their questions to witnesses, still run on the replica's thread.

## What the tests found

- At first a gateway counted as busy by its CPU time. Where other programs took half of each core, it never reached 78%, so no more started,
  and `get` stayed at a quarter of Valkey's rate. The time in its turns now counts too.
- Seed 105 with moves and clocks broke "no holes". We guessed at an old fault in the fences. It was the judge: the client had sent
  `WB.WRITES STRICT` between the refused write and the push, which begins a new pipeline, and only one of the judge's two checks knew that.
- The scene for `ExpiriesAwaitTheTurn` no longer caught its mutation. The mutation had been moved into a copy of the window's facts, and so
  no longer changed the replica. It is back where it was.
