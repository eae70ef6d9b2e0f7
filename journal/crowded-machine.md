# A machine that its nodes fill

**Decision.** A shard with over 10,000 writes a second is *hot*. Its replicas get a short tick, and where nodes share cores also threads of their own, which have the higher priority and hardly rest.
Every other node that shares a core measures how long it waits for one. The longer that is, the more it does at once: reads gather, rests double, and so do ticks.
The code is `node/src/serve/pace.rs` and `replica/src/heat.rs`.

## The problem

240 processes on 32 cores, with 150,000 `mixed` operations a second beside the hot queue, did [26,300, 23,200 and 1,600 pops a second](company.md#on-real-processes) of 25,000. We sampled one such run with `perf` and `schedstat`.

| | |
|---|---|
| Cores | Nodes 24.0, proxies 1.4, generators 2.9 |
| Serving threads that were waiting for a core, on average | 91 |
| Each of the hot shard's four threads | Ran for 0.15 to 0.19 of the time, and **waited for 0.7 to 0.8**. It needs about 0.35 |
| TCP segments a second, for 200,000 commands | 1,207,000, of which 441,000 only acknowledge |
| The profile | Half is the kernel. No function has over 2%, since every round begins with cold caches |

So the scheduler gave the hot shard a fair share, which is half of what it needs. And nothing gave way. A node with reads left over skipped its rest, so under load all 240 were always ready to run.
A gateway has five reads in a round, for five of 60 shards, so they shared no packet either.

## Options

Each row is one run of `load-240 --bench '--keys 1000000'` for 3 or 4 s, on a quiet 32-core machine that is slower than the one above. Each table is from one machine.
All were single runs of a trial build with switches, and none ran in turn with the earlier code, so small differences mean nothing. Times are in ms, for the worst region.

| Each row adds to the last | Pops a second | Pop p99 | Read p50 | Threads waiting |
|---|---|---|---|---|
| A hot node hardly rests, and reads gather for 40 times the wait | 70 | 1,335 | 110 | 81 |
| Huge pages for the heap | 25,900; 24,700 | 925; 1,376 | 113; 94 | 85; 81 |
| **`SCHED_BATCH`**, so that no node interrupts another's round | 25,800 | 728 | 61 | 52 |
| Nodes may use any core | 27,200 | 633 | 60 | 56 |
| 150 times the wait, and **no parity** | 24,600 | 490 | 102 | 41 |

The first row was also the first use of that machine's memory, which is slow, so it proves nothing about huge pages. Later runs wrote to the memory beforehand.
The next table begins with the design as built, but with hot threads that rest twice as long, without parity, and with the old waits for witnesses.

| Each row adds to the last | Pop p99 | Read p50 | Threads waiting | Seals |
|---|---|---|---|---|
| **Shared threads five steps of `nice` below hot ones; 100 times the wait; rests and ticks double** | 358 | 143 | 51 | 0 |
| Nodes may use any core | 400 | 134 | 58 | 24 |
| Huge pages | 845 | 106 | 38 | 24 |
| Twelve steps of `nice` | 467 | 160 | 76 | 36 |
| The same, but rests do not double | 431 | 167 | 112 | 52 |
| `SCHED_IDLE` in place of `nice` | 1,053, and 234 refused | 386 | 105 | 8 |

We had expected a wider gap of priority to be better. But four to six cores stayed idle in all these runs while dozens of threads waited. Our guess is that the scheduler balances by weight, and so keeps light threads off
the cores of heavy ones that mostly sleep. Huge pages may save some CPU, but did nothing for the tail, nor for 16 nodes (11.2 cores against 11.1). Asking for them for the program's text had no effect on its mapping.

The last table adds writes that [need no question](waiting-for-witnesses.md), and no presumed parity for sparse heartbeats. Its rows are alternatives.

| | Pop p99 | Read p50 | Generator's lag, p99 |
|---|---|---|---|
| **As built** | 300 | 84 | 6 |
| No `nice` | 345 | 99 | 42 |
| No `nice`, and nodes keep off six cores | 335 | 98 | 27 |
| Two steps, and groups of four cores for eight | 436 | 158 | 57 |
| Two steps, 40 times the wait, and rests of up to 2.5 times | 628 | 89 | 100 |
| Two steps, at twice the load: 25,900 pops a second, none failed | 947 | 301 | 210 |

`fd9cbf15` itself ran once, for 6 s, at a raised priority on a machine that was also compiling. It did 24,900 pops a second with none failed and no seal, at a p99 of 380 ms and a read p50 of 147.
**The target of 250 ms is missed.** Twice the load has not been run for 30 s, nor has the recovery from it been timed.

**The price is in the reads**, whose p50 was 30 ms on the full machine before, and in other shards' writes, whose p99 is now about 390 ms. Gathering saves less than we had hoped, about a fifth of the segments with data.
A node with fewer than eight clients does not gather, since a lone reader on a busy laptop would only be slowed. A node with half a core or more does none of this.

## Less work when late, and when idle

These were made together, so only their shares of the earlier profile are known.

| | Was |
|---|---|
| A review of the clock made the node's whole answer four times, and followed each of 60 neighbours' answers. It now makes it twice, and a calm node in a large region does not review for a neighbour | 2% of the machine, and a sixth of an idle node |
| Old versions of keys woke the freeing thread, however small they were | 6,700 wake-ups a second |
| After a rest of 20 ms, the replicas read the UDP socket again | In every idle round |
| A write of over 250 ms caused a ping, even where all writes take that long | Not counted |
| A gap between two turns had the whole region pinged, up to four times a second. That now depends on the region's size | Not counted |

In one run each, on two machines, 240 idle processes went from 3.8 cores to 3.2. **The target of 2 is missed.** What is left is 46 rounds a second on each node, at 250 µs each, for about 160 TCP segments and 70 packets, and 0.25 cores for the watching threads.

## A hot shard's margin

The margin of 5 ms covers a promise until the next heartbeat, and a hot shard sends one in every tick. So it has 2 ms, and at most a third of the margin for jitter. These are p99s of `closed`, one run of 3 s each, with the short tick in both rows.

| Margin beyond the tick | One node in a region | Three | One, under `"nearest"` |
|---|---|---|---|
| 5 ms | 129 / 128 / 153 / 163 | 124 / 125 / 151 / 158 | 102 / 99 / 105 / 111 |
| **2 ms** | 124 / 125 / 150 / 161 | 122 / 121 / 151 / 159 | 99 / 93 / 100 / 113 |

ap gains nothing, since it waits for its own acknowledgements: a tick at each end, and an fsync.

## 1,000 processes

`open-1000` has 31 nodes on each core. In two tries the cluster never became ready, and the longer one lasted 170 s. In the other, 1,300 to 2,000 threads were ready to run throughout, and links kept falling silent.
The clock's answers took 12% of the machine, and the looks at idle shards and links 10%. Most nodes had also taken three threads, because a turn that waited for a core seemed stuck.

Since then such a turn parts no threads, the pings of one instant share an answer, and those looks are rarer on a node that rests. [Later tries](starting-a-large-cluster.md) found more.

## A million pops a second

`million` on a RAM disk did 514,000 pops a second in one run, on a virtual machine whose memory was fresh. Elsewhere we saw first touches of pages take a fifth of the replicas' time, and most of the checkpoints'.
After 72 GB had been written and freed, one run of 10 s did 1,015,000 with none failed, at a p99 of 316 ms. By second that was 332, 251, 279, 287, 179, 195, 174, 176, 175 and 174.
The replicas' threads were 90% busy, so the backlog of the start takes seconds to work off. It has not been run for 60 s, nor on a disk.

## In turn with the build before

`090aba2f` and `abc1de3c` took turns on a quiet 32-core machine, three times each. These are the worst region's p99s in ms.

| | Before | After |
|---|---|---|
| `closed` | 161, 161, 163 | 161, 162, 164 |
| `peak` | 169, 168, 168 | 170, 174, and 308 in a run with four slow syncs |
| `mixed`, reads | 3.5, 3.7, 4.8, on 17.3 to 18.0 cores | 2.7, 3.0, 6.7, on 18.1 to 18.2 |
| `load-240`, pops | 2,384, 2,535, 3,248, with 22,000 to 140,000 failed | 319, 331, 369, with none |
| `load-240`, read p50 | 83, 59, 90 | 93, 107, 150 |

## Before release 0.2

Each pair ran in turn, three times. These are the worst region's p99 of pops in `load-240`, in milliseconds. The load fills the machine, so whatever the host withholds decides the result.

| Later build | `048ccc53` | The later build | |
|---|---|---|---|
| `d525ce74` | 1,167; 307; 2,761 | 457; 2,638; 1,817 | The host withheld several cores, and both builds refused pops |
| With [the rationed statuses](starting-a-large-cluster.md) | 1,513; 307; 321 | 424; 653; 401 | |
| `dd9d8d11` | 439; 977; 356 | 1,108; 357; 542 | |

Over the last two rows, the median rose from about 400 to 480. The nodes' CPU did not change, and each takes 10 MB more memory. We could not tell whether the rise is real.
