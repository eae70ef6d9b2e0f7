# Waking less on a crowded machine, and not sleeping on a roomy one

> **Replaced.** The feedback that started spinning and gathering gave way to [one rule, chosen at the start from the node's cores](event-loop.md).

## 240 nodes on 32 cores
At `a3c32ad` they idled at 7.1 cores with their proxies. Under 150,000 ops/s and a hot queue they
collapsed: 2 pops a second, and 836 seals in the logs. With 60 shards nothing batches by itself. Each
write had its own envelope, four syncs and twelve acknowledgements, and each message woke a process.

So the intervals now follow a node's share of the cores. One run each, with 0.3 to 2 million keys:

| Commit | Change | Pop p99, worst region | Cores in nodes |
|---|---|---|---|
| `5821e81` | envelopes, syncs and beats 12 ms apart; a turn every 3 ms; proxies get priority and 1 ms rounds | 2294 | 22.0 |
| `3b68f31` | turns up to 10 ms apart, sooner when they fill; no pings for ordinary slowness | 298 | 20.7 |
| `38e3255` | a large batch waits a quarter as long; the gateway ticks every 30 ms; the generator gathers replies | 284 | 21.4 |
| `bc1169b` | none that bears on it | 458 | 20.7 |
| `95d5f4b` | 24 ms apart, an eighth of that when hot | 187 to 211 by the second, all regions together | not taken apart |

Idle fell to 2.3 cores. With 40 million keys at `7ef2619`, the p99 was 1378 and the nodes took 19.3
cores, while the host kept the machine's processors waiting for 273 s in all. So we cannot say how much
of that miss is the keys. The price of all this on such a machine is reads of 15 ms.

We expected longer turns and ticks to save several cores, and they saved about one. The profile is flat,
and sending is the largest part, at 28%: an operation on another node's key is four messages, and a link
that carries ten a second has nothing to batch. We also suspected the disk, with good reason (478 slow
syncs in 8 s), but a run on a RAM disk met a busy host and was worse, so that stayed open.

We chose a fixed rule over feedback from the run queue: 240 controllers that feel each other could
oscillate, and a wait for the host's processor does not show there. That was reasoned, not tried.

### Why 40 million keys were worse than one
We guessed checkpoints, expiry or page faults. CPU by thread showed another cause: **the digests** that replicas
compare took 1.4 cores. A round was bounded in bytes, but a small key costs a cache miss, so each node
digested all of its 667,000 every minute. A key now counts as 2 KiB, and they fell under 0.4 cores.

That little matters because the machine is nearly full, and a full machine shares itself evenly. The hot
list's replicas need 0.33 cores each. With 84 threads queued they got 0.23, and the pops took the whole
shortfall: p99 1,985 ms. The other cause is the loading itself, some 20 GB of logs. The first run after it was
always a bad one, with slow syncs and cores withheld by the host. We take that for the host still writing,
but could not see it.

Then there were 30 to 50 threads queued while five cores idled, so we tried to help the scheduler. Each cell is a run
of 8 to 20 s: the worst region's pop p99, and in brackets the cores that the host withheld. A star marks
the first run after loading. Each column is one machine, on the code of that hour.

| Nodes are | First | Second | Third |
|---|---|---|---|
| free to run anywhere | 590* (2.2) | 353 (0.6), 323 (0.6) | 1,796 (1.2) |
| the same, as `SCHED_BATCH` | 629 (1.2) | | |
| free, restarted with huge pages | 199 (0.4) | | |
| on 8 cores for each region | 215 (0.6) | 389* (1.8), 231 (1.4) | |
| **on 8 cores, regions and shards mixed** | | | 854* (3.0), 227 (0.5) |
| the same, restarted with turns of 15 ms | | | 387 (1.7) |
| on 4 cores | | | 1,368 (3.1) |
| on one core | | 1,083 (0.2) | |

The host's noise is as large as any effect, so this is a lead and no proof. Groups of eight cost nothing,
and were better than their unconfined neighbour except straight after loading, so `waybill local` now
uses them. They mix the regions, so that a load on one region can still use every core. Huge pages may be as
good, but added 20 MB to each node, which would break the bound on memory in `mixed`.

The target is still missed. Room would have to come from sending fewer messages: see [scale.md](scale.md).

## Sixteen nodes on 32 cores
Here the trouble is the sleeping. Read latency in `mixed`, in ms, a run each:

| Commit | | p50 | p99 | Cores in nodes |
|---|---|---|---|---|
| `5821e81` | 2 ms batches | 0.41 | 20 | 12.2 |
| | turns 100 us apart | 0.67 | 6.0 | 11.0 |
| | 4 ms batches, three generator threads | 0.43 | 11 | 11.3 |
| | spinning for 150 us | 0.33 | 4.9 | 16.0 |
| `3b68f31` | 4 ms batches | 0.40 | 6.1 | 11.5 |
| | spinning | 0.23 | 0.64 | 15.9 |
| `7ef2619` | the run just before the next | 0.55 | 5.4 | 10.7 |
| | spinning | 0.23 | 0.86 | 15.8 |

Spinning won each time. At first it was only a setting, since it makes a half-busy node look full, and
would lose the comparison of CPU for a read with Redis.

### What the reads were waiting for
We suspected the guest's scheduler, the generator, long turns, and reads that wait for their floor. So
`scripts/measure` learned to report two more things: how long threads queue for a core, and how long the
host keeps a core from the guest. One run each, at `3b7de22`, in this order:

| | p50 | p99 | Cores withheld by the host | Serving threads queued |
|---|---|---|---|---|
| Defaults | 0.43 | 1.8 | 0.6 | 0.08 |
| Defaults again | 0.44 | 2.3 | 1.0 | 0.06 |
| Time slices of 100 us for nodes and generator | 0.57 | 5.8 | 2.6 | 0.05 |
| Each thread pinned to a core | 0.86 | 8.1 | 4.3 | 0.04 |
| A busy loop of idle priority on every core | 6.7 | 83 | 2.3 | 4.85 |
| Ten generator threads, not five | 0.43 | 2.0 | 0.7 | 0.06 |
| Spinning | 0.27 | 1.2 | 0.2 | 0.02 |

The busy loops were meant to keep the cores awake, and got in the way instead. Leaving that run out, the
p99 follows the host and nothing else: it is about twice the cores withheld. A core whose thread sleeps
goes back to the host, and a wake-up must queue there, where no setting of the guest reaches. Sleeping
is not cheap either. The loops were two-thirds busy without spinning, 110 us for each operation, and a
fifth of all the nodes' samples were at the end of the kernel's wake-up of another core.

### Spinning by default, but only where it pays
A rule of "spin whenever the gaps are short", as the kernel's own halt polling has, would also spin for
one client that reads local keys, and charge that client's thinking time to each read. But a local read
wakes one thread, as Redis's does. It is the forwarded read that wakes three. So a thread spins only while
over 2,000 of its turns a second handle one (`node/src/waiting.rs`), and a hot queue alone, an idle node or
a single shard never does. It also stops for a second when the machine has under 0.75 idle cores, or the
thread itself queues. We use both signs, because a container sees idle cores that are not its own, and a
spinning thread does not see who queues on the next core.

The price stands: under `mixed` a node shows a whole core where it showed 0.7.

## Two-core VMs that are full
There the spin never starts, and being woken for each packet is at its worst: the node, the generator and the
network's tunnel queued for two cores. Sixteen VMs at 8,333 operations a second each, two runs of each in turn:

| `turn_interval` | Read p50 | Read p99 | Generator's lag, p99 | Cores busy | Packets a second |
|---|---|---|---|---|---|
| none | 4.4, 4.0 | 38, 33 | 14, 14 | 1.25 | 7,600 |
| 1 ms | 4.5, 4.6 | 25, 33 | 3.9, 4.9 | 1.07 | 5,300 |
| 3 ms | 5.1, 5.9 | 23, 43 | 3.4, 6.2 | 0.96 | 4,200 |

The gain in CPU is clear, and that in latency is within the noise. So the same signs that stop the spin now
start a gathering of up to 2 ms, when the thread queues *and* the machine has under 1.5 idle cores. This is the
feedback that we had feared above. It is reviewed once a second and has only one step, and we saw no swinging.
With 64 shards it saves next to nothing, since a link then has nothing to gather, and longer waits were no
better: 2, 4 and 8 ms gave a read p50 of 20 to 33, 22 to 31 and 25 to 43 ms, against 16 to 27. Time slices of
100 us did nothing here either. Pinning the node to one core and the generator to the other gave a read p99
of 46 and 37 ms against 178 and 57, in runs too noisy to be sure of.

### Too full to gather
On 60 such VMs in one region, a fixed `turn_interval` of 2 ms sent 6,900 packets a second where the default sent
9,100, though the default should have chosen the same. Our reading is that it never began: it wanted 2,000 turns a
second, as the spin does, and a full machine makes fewer. It now begins from 300, and goes on to 4 ms if the thread
still queues. We did not tie it to the links' round trip, which contains the gathering itself and so would feed on it.
