# One event loop, and what a local read costs

> **Partly replaced.** A node now always has [two threads that run one loop](event-loop.md), and [a floor from the clock](visible-time.md) has replaced a read's age.

All numbers here are from a 32-core machine that other work kept at a load average of 45 to 180. CPU
time for each operation stayed comparable between runs that alternated. Latency did not.

## mio rather than tokio
The gateway and the replica are state machines that one thread must own. With a task for each
connection, every command would cross a channel to that owner and back, and a wake-up costs more
than all of Redis's `GET`. We also wanted to decide the order of work: peers before clients, sockets
before timers, and a time limit on clients in each turn, since 100 ms of silence closes a lane. So
the node is a plain mio loop. This was reasoned, not measured: no tokio version was built. The price
is some 300 lines of our own around sockets and rustls.

A short read is taken to have drained the socket, so there is no second read that fails. `strace -c`
on 20,000 `GET`s from 50 connections showed 20,237 reads, 20,234 writes and 748 polls.

## A stamp must follow its read
The first sketch read the clock once a turn. A remote read carries an *age*, which the replica takes
from its own clock. If the process is paused between the clock and the socket, a request that came
during the pause is dated before it was made, and an older round of beats passes for fresh. So input
is stamped after it is read. This was seen on paper, before the code ran.

## A read cost about 1.5 times Redis's
The node's own code was about 2% of the profile. The rest of the user time was cache misses in the
keyspace, and the machinery that lets a read survive a failed replica: a queue entry, an encoded op,
a ticket, an encoded answer. Rather than tune those, an idle connection now asks the replica next
door directly (`gateway/src/client/shortcut.rs`), under the same rules of freshness, and falls back
on the usual path if the answer is not immediate. The simulator takes this path too.

Microseconds of the server's CPU for one `GET`, all threads, beats included: the median and range of
five alternating runs of `redis-benchmark -t get -r 100000 -d 100`.

| | Before | Shortcut | And fat LTO | Redis 7.0 |
|---|---|---|---|---|
| 50 connections | 10.1 (9.6-10.5) | 9.9 (8.8-10.4) | 9.3 (7.4-9.8) | 9.2 (8.1-10.7) |
| 50, pipelines of 32 | 2.78 (2.09-2.83) | 1.60 (1.18-1.76) | 1.54 (1.07-1.59) | 1.87 (1.24-2.11) |
| 1 connection | 16.0 (12.0-26.5) | 12.1 (9.7-19.4) | 12.2 (10.4-16.7) | 9.5 (8.2-14.1) |

Pipelined reads now cost less than Redis's. Single ones cost 1.07 times as much, and 1.27 times on
one connection, where each read pays for a whole turn. Link-time optimisation bought little more
than the noise, so the release build did without it, until [thin LTO came in](peak-throughput.md).

### Later, with two threads
Once the gateway had a thread of its own, pipelined reads cost *more* than Redis's again. The profile
showed the slow path. A read waited 25 us for the replicas' lock, and then it and the rest of its pipeline
went as notes. Answering those held the lock for long, so the next clients' reads went as notes too. The
wait is now 150 us. With that, and with a small value's cache lines fetched together rather than one after
another, pipelines of 32 went from 2.49 us a read (1.98 to 3.47) to 1.42 (1.31 to 1.81), beside Redis's 1.70
(1.46 to 2.22): nine alternating runs on a busy machine. We did not measure the two changes apart.

Where one loop runs both sides, it now leaves the replicas alone in turns that bring them nothing.

What remains of a single read is three system calls, the same as Redis makes, and a sleep. They are three
quarters of the profile, and a third of the rest is cache misses in the keyspace. So the two will stay
within the noise of each other.

## A thread for the links
At 150,000 pops a second the loop spent much of its time in the kernel and in `memmove`, and we
guessed that nearly all of that was envelopes to and from peers. Two changes followed. Large frames
are now shared between the peers' queues and written with `writev`, not copied into each. And the
links can run on their own thread, behind the same two enums (`tuning.link_thread`).

The guess was too high. Percent of a core at one node, six alternating runs each of
`waybill bench hot-queue`, data on a RAM disk:

| | In the loop | With the thread: loop + links |
|---|---|---|
| `--rate 150000 --pipeline 50 --workers 400` | 39 to 56 | 37 to 50, + 3 to 8 |
| the default 25,000 a second | 36 to 48 | 27 to 44, + 3 to 6 |

The thread takes 8 to 14% of the work off the loop; the rest is commands and clients. On the starved
machine it made latency worse more often than not (p50 in us-east at 25,000 a second: 116 to 129 ms
without, 120 to 219 with), since each message waits for the scheduler twice more. It is therefore on
only for a node with four cores of its own. These runs cannot show its effect on a quiet machine,
and at 150,000 a second two of each six were overloaded, and refused some pops.

The gateway later got a thread instead, and this one went: see [two-sides.md](two-sides.md).
