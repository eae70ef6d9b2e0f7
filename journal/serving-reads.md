# Serving reads for less

**Decision.** The gateway borrows its own replica for a batch of reads, and publishes no copy of the state. Plain reads take a *quick route* with no plan. A pipeline goes to another node as one *bunch*.
A busy gateway shares out its local reads within its own turns, and leaves their replies for other threads to send. [The second pass](#a-second-pass) has the present figures.

## The problem

A node served a third of Valkey's reads at twice the CPU. Searching the tree was 35% of a pipelined `GET`, each read took the replicas' lock, and a forwarded one cost 3 µs outside the kernel, spread over fifty functions.

## The options

| Option | |
|---|---|
| The replica publishes a view after each turn | Not built again. In a trial every write then copied its path, and scattered writes fell from 241,000 a second to 131,000. Held keys, evictions and doubtful lives would each have needed a second copy of their rule. |
| Reader threads that own connections | Not built. Follow-ups, tracking, memory limits and `CLIENT KILL` assume that one thread sees every connection. A trial with whole gateways served 2.0 to 2.9 times Valkey's pipelined reads, and broke a promise. |
| **The replica holds still, and threads share one turn** | Writes copy nothing, and every route runs `Reads::look`. The simulator runs the same split on one thread. The replica gets its lock back after the read that is running. It scales worse. |

A bunch leaves its requests in the input until it is answered. So any trouble has one remedy: drop it, and send the reads singly. An older replica answers it with an error, which is such trouble, so it needs no level.
It holds up what comes behind it, so a connection that sends without waiting gets one only for 128 reads or more.

## What each part gains

One node of twelve had three cores, as Valkey 9.1 did. The load was `valkey-benchmark --threads 3 -c 50` on a million keys of one slot, with pipelines of 32 where it says so.
CPU is that of the region's three nodes, so it includes the witness. Each figure is one run of 1 or 2 s, and runs differ by a quarter.

| Change | Load | Before | After | Machine |
|---|---|---|---|---|
| Overlapping the cache misses of 32 look-ups | a loop of `Keyspace::read` | 870 ns | 470 ns | busy |
| Prefetch instructions for that, in place of loads | the same | 470 ns | 420 ns | busy |
| The quick route, with the first of those | `GET`, pipelined | 2.20 µs | 1.52 µs | quiet |
| | `GET`, not pipelined | 19 µs | 28 µs, and 19 with the next row | quiet |
| No gathering of clients that wait for their replies | `GET`, not pipelined | 41,000 a second | 67,000 | quiet |
| Reader threads | `GET`, pipelined | 755,000 a second at 1.57 µs | 1,425,000 at 2.15 µs | quiet |
| | `GET`, not pipelined | 67,000 at 19 µs | 86,000 at 35 µs | quiet |
| Bunches | forwarded `GET`, pipelined | 4.0 µs | 2.5 µs | busy |
| A large value is not copied | `GET` of 100 KB; of 1 MB | 112; 633 µs | 48; 491 µs | quiet |
| Scores are written by integer arithmetic | `ZRANGE` of 500 `WITHSCORES` | 363 µs | 115 µs | quiet |

The reader threads were timed while they joined a gateway that was half busy. They now wait until it is nine tenths busy, and that has not been timed on a quiet machine.

## Where the first pass left it

The last build ran only on a busy machine, where the threads added nothing. Above 1 is better than Valkey.

| | Target | Before | Now | Best on the quiet machine |
|---|---|---|---|---|
| Pipelined `GET`s a second, beside three I/O threads | 2 | 0.34 | 0.76 | 0.98 to 1.24 |
| Not pipelined | 1.1 | 0.35, on the quiet machine | no change seen | 0.49 |
| CPU for a pipelined `GET` of the node's own shard | 0.8 | 0.34 | 0.70 | 0.78 |
| CPU for its other reads | 0.8 | 0.17 to 0.78, on the quiet machine | 0.32 to 1.02 | 0.36 to 1.03 |
| CPU for a pipeline to one other shard; to three | 0.4 | 0.17; 0.26 | 0.50; 0.40 | |
| CPU for an `MGET` of three shards, of 10 keys; of 100 | 0.4 | 0.34; 0.55, on the quiet machine | 0.29; 0.68 | |
| CPU for a forwarded value of 100 KB; of 1 MB | 0.4 | 0.19; 0.20, on the quiet machine | 0.21; 0.13 | |

Most targets are missed, for these reasons.

- **The witness bounds 50 clients that wait.** A lone read takes 300 µs here against Valkey's 110, so they get 170,000 exchanges a second at most. Valkey gets that.
- **The neighbours are 13 to 20% of the CPU**, for the witness and their heartbeats. Of the rest of a pipelined `GET`, a third is still the tree's cache misses, and nearly as much the kernel.
- **A forwarded value crosses the kernel three times**, which is two thirds of its cost.
- **Scripts and `SCAN` do not take the quick route.** `EVAL_RO` is the worst read, and spends an eighth of its time spinning for the replicas' lock.

## What failed

- **Huge pages** made a look-up 13 to 25% faster in a loop of its own. But a node served 755,000 pipelined reads a second with them and 771,000 without, and an idle one took 74 MB in place of 39. They are off.
  `_RJEM_MALLOC_CONF=thp:always` turns them on. A shard of gigabytes may gain more, and was not tried.
- **One allocation for all of a reply's strings** (`trials/shared-copies.patch`). The profile blamed the allocator, but counting references costs as much: 23 ns an item either way at 600 items, and 25 against 18 at ten.
- **Reader threads for a gateway that is half busy.** Forwarded reads gained nothing, and cost 42 µs in place of 24.
- **A bunch that counted as one read of the replica's turn.** In the simulator a flood of them closed the replica's lane.
- **Trusting the gateway's map for an `MGET` of several slots.** During a move it got `CROSSSLOT`, in 8 of 120 seeds. A pipeline would have split it, so both short routes now leave that error to the pipeline.

## How it is checked

The simulator's feature `pipelined-reads` sends pipelines that become bunches. With a bunch that overstated how long its answers hold, two of the first 17 seeds broke the serial order.
The simulator has no threads. `node/src/net/socket/tests.rs` has two of them send to a slow client, with and without TLS, and a test in `waybill/tests/serve.rs` checks every byte of a flood of reads.
`keyspace/tests/shortcuts.rs` requires the same bytes and the same price of a reply that is written directly. The benchmarks check for errors, but not for each value.

## A second pass

Three things separated the first pass from the trial with whole gateways. The replicas' lock was not among them: waiting for it was under 1% of a profile of `GET`s. So views were not built, and their cost to writes was not measured again.

- **The readers mostly waited.** They did join, but shared three short phases of each turn, and spun between them. Unpipelined, the gateway's thread still made most sends, and most of the readers' CPU was `sched_yield`.
- **Fifty clients that wait for their replies were made to gather** for 300 µs whenever a poll found fewer than eight. So a quicker gateway slept more.
- **Each key was searched for twice**, once to load it and once to read it, and each string of a reply was allocated and freed.

Now a reader's reply is left in its socket's *outlet*, and another thread sends it while the gateway goes on. Replies that concern a pop, a fence or a close never go that way. Loading a key gives a *trail*, by which the read finds it again.
Commands write into the connection's buffer.

### What each part gains

The machine had a load of 50 to 300 on 32 cores throughout, and runs of one build differed up to threefold. That hurts us more than Valkey, whose threads spin, since each read waits for a witness to wake. Runs took 1 or 2 s.

| Change | Load | Without | With | How |
|---|---|---|---|---|
| Trails and direct replies | pipelined `GET`, one thread | 1.59 µs in the node | 1.25 to 1.44 | one run; three, later |
| Direct replies, and [runs of fields](packed-collections.md) | `HGETALL` of 500 | 78 µs | 34 | medians of three, in turn |
| Readers that only share reads | pipelined `GET`s a second | 826,000 | 1,054,000 | medians of five, in turn |
| Readers that only send | the same | 826,000 | 1,026,000 | the same |
| Both | the same | 826,000 | 1,011,000; 1,259,000 with the old gathering | the same. The best runs had 1,620,000 |
| Readers | 50 clients, no pipeline | 60,000 at 21 µs | 66,000 at 28 µs | medians of ten, in turn. The best run had 145,000 at 19 µs, with `gather = "0s"` |
| No gathering of clients that send again at once | the same | 60,000, at best 67,000 | 66,000, at best 101,000 | the same |
| An idle gateway sends too | pipelined `GET`s a second | 860,000 to 1,050,000 | 830,000 to 1,590,000 | four runs each |
| No reader is woken for under five replies | 50 clients, at 40,000 to 65,000 a second | 30 to 42 µs | 27 to 35 | runs of like rates; no change in the rate was seen |
| One write takes 1 MiB, not 256 KiB | `GET` of 1 MB | 365 µs in the node | 290 | one run each |
| A batch of writes loads its keys together | `SET` among a million keys | the tree was 20% of the profile | 12%, beside a checkpoint | no change in the whole was seen |

### Where it stands

These are ratios to Valkey 9.1, by the method above, at loads of 135 to 190. Each is one run unless it says so. The repository has no command that makes this table.

| | Target | Before | Now |
|---|---|---|---|
| Pipelined `GET`s a second | 2 | 0.31 | **1.12** as the median of five; **0.56** in another run |
| Not pipelined | 1.1 | 0.32 | **0.52** as the median of five; **0.80** in another |
| CPU for a pipelined `GET` of the node's own shard | 0.8 | 0.30 | **0.71; 0.50** |
| `HGETALL`, `SMEMBERS`, `LRANGE`, `XRANGE` and `ZRANGE WITHSCORES` of 100 to 1,000 | 0.8 | 0.53 to 0.76 | 0.86 to 2.8 |
| `GET` of 100 KB; of 1 MB | 0.8 | 0.34; 0.29 | **0.79**; 0.93 |
| Other small reads, `SCAN` and `EVAL_RO` | 0.8 | 0.28 to 0.74 | **0.46 to 0.77** |
| One client's `GET` | 0.8 | 0.19 | **0.19** |
| A pipeline to one other shard; to three | 0.4 | 0.20; 0.30 | 0.78; **0.29** |
| `MGET` of three shards, of 10 keys; of 100 | 0.4 | 0.32; 0.50 | **0.21**; 1.19 |
| A forwarded value of 100 KB; of 1 MB | 0.4 | 0.11; 0.07 | **0.27; 0.15** |
| Small writes | 0.4 | 0.06 to 0.40 | **0.09 to 0.38** |
| `SET` of 100 KB or 1 MB | | 0.01 | 0.01 |

`scripts/measure-eviction.py queue` gave the hot queue a p50 of 68.9 ms and a p99 of 75.6 with room for all keys, and 69.0 and 77.3 amid 201,498 evictions. That is one run of 15 s each.

### Why the rest is missed

These are shares of `perf record`, of the node alone for writes and for the first row.

| Load | Profile |
|---|---|
| Pipelined `GET` | The kernel is 39%, and loading keys 26%. Three quarters of the latter are stalls on the prefetches themselves. Reading, parsing and the witness stay on one thread, so the two readers are busy for only 55% of the time |
| Not pipelined | The kernel is 71 to 75%, and no function of ours has 2%. The witness's process is 15%. Each exchange waits for it to wake, so 50 clients cannot fill three cores |
| Small reads in pipelines of 16 | The kernel is 48 to 57%. The two neighbours are 15 to 19% of the CPU, and the readers buy rate with CPU. `ZSCORE` spends 19% on the cache misses of its members, which are not loaded ahead |
| `EVAL_RO` | It goes over the link to the replicas. Copying is 9%, the tree 10%, and spinning for the lock 7% |
| Small reads across shards | The kernel is half, for two more exchanges in each turn. The tree is 9%, and the rest is flat |
| Forwarded large values | The kernel is 65 to 73%, copying 8% and checksums 4% |
| Small writes | It is flat: the kernel is 16 to 20%, the tree 15%, taking and parsing commands 8%, and nothing else has 3%. The target allows 1.2 to 1.6 µs for an `INCR`. At the 100,000 a second that 20,000 in flight make, the idle neighbours alone take 0.9 |
| Large writes | Each goes to three regions in encrypted packets, which is 43% of a `SET` of 1 MB. A checkpoint of the whole shard was 45% of a run with 100 KB. Valkey only keeps the buffer |

### What failed

- **Huge pages**, again: loading keys fell only from 26% of the profile to 23%.
- **Readers that spin for 75 µs before they sleep.** Unpipelined reads cost 34 to 39 µs against 28 to 35, at no higher rate. Pipelined ones were 15 and 28% faster in two sets of five runs, but other settings that should change nothing differed as much. Try it again on a quiet machine.
- **Asking for twelve cells around a leaf's guess.** The processor stalled on the prefetches. Guessing again from each cell that is seen takes about half the lines, and took loading from 26% to 22%.
