# One shape of event loop, and one rule for pacing

> **Replaced** by [one thread, or three](one-thread-or-three.md). The spin is now off by default.

**Decision.** A node always has two serving threads, one for the gateway and one for the replicas. Both run the same loop: read,
advance, write. What joins them is the pure crate `host`, which the cluster simulator runs too. What a thread does between turns is
chosen once, from the node's share of the cores (`node/src/pace.rs`):

| Cores for the node | Between turns |
|---|---|
| Under half a core | Both threads rest for up to 10 ms, and for less when they are busy |
| Two or more, if the node forwards to other shards | The gateway thread polls for 200 µs before it sleeps |
| Otherwise | Both threads sleep until the next event |

The spin has since been [limited to the times when reads are forwarded](timing-reads.md).

**It has a price.** With two cores for a node, forwarded reads are slower than they were on one spinning loop, and cost more CPU.

## The problem

A node ran one loop or two, by its cores. The single loop needed a *pulse*, an extra turn for the replicas, to imitate a second thread.
Four more mechanisms paced the loop: a choice between spinning and gathering that read `/proc`, a rest that followed the load, a fixed
interval, and slices for clients that grew under overload. The simulator ran none of this. It had its own copy of the code that joins
gateway and replicas, although that code holds a safety rule: the clock must be read after the input. The last commit with all of it is `c534cc5`.

## What we measured

We took everything out, and then tried each mechanism again on a 32-core virtual machine that ran nothing else. Each cell has three runs of 6 s.
Old and new took turns. Latencies are in ms. A star marks a run in which the host withheld two cores or more. The first three tables are from before
reads became linearizable.

**Slices.** A fixed slice of 100 µs does as well as the adaptive one, and a fixed 1 ms lets closed-loop workers bunch.

| | Old | Fixed 1 ms | Fixed 100 µs |
|---|---|---|---|
| `open`, p99 in us-east | 115, 115, 116 | 115, 115, 115 | not run |
| `closed`, p99 in us-east | 135*, 119, 119 | 121, 124, 120 | **118, 118, 118** |
| `peak`, worst region's p99 | 1,262, 172, 175 | 167, 199, 169 | **168, 167, 167** |
| `capacity`, thousands of pops a second | 721, 961, 858 | not run | **916, 858, 928** |

**Resting**, with 240 nodes and a million keys. We wanted a fixed rest, but it adds 15 ms or more to the median pop, because a pop meets
several rests on the hot shard. A shorter rest for all replica threads costs too much CPU. So the rest that follows the load stays.
We did not try no rest at all, since [that once collapsed](pacing.md).

| | Pop p50, us-east | Pop p99, worst region | Read p50 | Cores in nodes |
|---|---|---|---|---|
| Old | 141*, 149*, 141 | 212*, 236*, 230 | 15 to 17 | 19.1 to 19.8 |
| Fixed, 10 ms | 156, 164, 156 | 232, 254, 224 | 18 to 20 | 18.9 to 19.9 |
| Fixed, 10 ms for the gateway and 3 for the replicas | 149, 435*, 186 | 243, 1,556*, 360 | 21 to 59 | 21.7 to 23.0 |
| Following the load, slices of 1 ms | 152*, 141, 140 | 229*, 204, 203 | 18 to 20 | 19.6 to 19.9 |
| Old, on a quieter host | 133, 134, 133 | 203, 193, 187 | 14 | 18.8 to 19.3 |
| **Following the load, slices of 100 µs**, in turn with that | 137, 238*, 138 | 191, 612*, 196 | 17, 35*, 17 | 19.3 to 20.0 |

**Spinning**, on 16 nodes with two cores each. Cells are the p50 / p99 of reads.

| | `mixed` | `mixed-hot` | Cores in nodes, `mixed` |
|---|---|---|---|
| Old, on a busy host | 0.28 / 2.9*, 0.24 / 1.9, 0.37 / 4.3* | | 16 |
| No spin | 0.94 / 11*, 0.65 / 9.6*, 0.50 / 5.0* | | 12 |
| The gateway thread, 200 µs | 1.17 / 9.7*, 0.55 / 5.6*, 0.28 / 1.4 | | 16 to 19 |
| Both threads, 200 µs | 0.39 / 4.6, 0.34 / 4.1, 0.30 / 2.0 | | 21 to 22 |
| Both, only after a turn that forwarded a read | 1.44 / 16*, 0.69 / 10*, 0.42 / 3.4 | | 14 to 16 |
| Old, on a quiet host | 0.20 / 0.58, 0.20 / 0.69, 0.21 / 0.74 | 0.24 / 1.3, 0.24 / 1.5, 0.24 / 1.1 | 16 |
| Both threads, 200 µs | 0.28 / 1.6, 1.85 / 15*, 0.28 / 1.7 | 0.46 / 5.5, 3.98 / 41*, 0.47 / 12 | 17 to 22 |
| Both, for 400 µs after any forwarded read | 0.29 / 2.0, 1.59 / 14*, 0.32 / 2.7 | 0.51 / 7.0, 1.66 / 31*, 0.46 / 6.6 | 18 to 23 |
| Both, for 1 ms after any | 0.21 / 1.6, 0.30 / 3.8, 0.24 / 2.0 | | 24 to 26 |

We had guessed that two spinning threads would equal one spinning loop. They do not. Our reading is that 32 spinning threads leave no core for
the load generators and proxies, but we did not prove it. We then compared once more, with linearizable reads. The p99 was 27 to 32 ms in every
run, whatever the pacing, so something else set it, and only the p50 is shown.

| | `mixed` | `mixed-hot` | Cores in nodes, `mixed` |
|---|---|---|---|
| No spin | 0.59, 0.52, 0.49 | 1.19, 1.10, 0.90 | 14 |
| **The gateway thread, 200 µs** | 0.80*, 0.63, 0.39 | 0.82, 0.77, 0.64 | 19 to 20 |
| The gateway thread, 1 ms | 1.57*, 0.38, 0.37 | 0.66, 1.22, 0.52 | 19 to 21 |
| Both threads, 200 µs | 0.95*, 0.54, 0.48 | 1.12, 1.03, 0.72 | 21 to 23 |

The gateway thread alone spins, since that is no slower than both and is cheaper. A millisecond may be a little better than 200 µs, but would
keep a core busy at a fifth of the load. The case for spinning at all is modest: it is clear only in `mixed-hot`.

## Not measured

- Two-core VMs that are full, where the old loop gathered input and the new gateway thread spins. `turn_interval` and `spin` set this by hand.
- Four cores for a node with several shards, where both threads have a core of their own.
- The timerfd on its own. It is there because a commit wait must end on time, and a poll's timeout is rounded up to a millisecond.
