# Serving reads for less

**Decision.** The gateway borrows its own replica for a batch of reads, and publishes no copy of the state. Plain reads take a *quick route* with no plan. A pipeline goes to another node as one *bunch*.
A gateway that fills its thread shares out its system calls and local reads, within its own turns.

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

## Where it stands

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
The threads themselves run only in a unit test and in the benchmarks above, which check for errors but not for each value.
