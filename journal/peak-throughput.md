# Half a million pops a second from one list

Every replica applies every push and pop, a million a second, on the thread that also serves a quarter
of the clients. We reached the rate, and missed the p99 of 250 ms. Unless it says otherwise, each figure
is one run of 10 to 25 s on a 32-core virtual machine, so small differences mean little.

## Overload came first
On a busy machine, 500,000 offered collapsed to 70,000, most of the rest refused or unknown: late
batches expired and were sent again. `780ce36` gave each session a window that shrinks when commits
take 150 ms longer than the quickest seen. The excess waits in its gateway, where it can still be
refused for certain. We feared that the window would cap throughput. It does not: a closed loop with
150,000 pops in flight got 690,000 and 760,000 a second. Offered 1,500,000 pops and as many pushes, the
list answered about 850,000 pops a second with no unknown outcome; over half were nil, since the
pushes did not keep up.

## The profile was flat
| Commit | Change | Pops/s | Worst region's p99 | Loop busy |
|---|---|---|---|---|
| `a3c32ad` | | 427,000 | 1724 | 0.98 |
| `5821e81` | links on their own thread | 496,000 | 1247 | 0.95 |
| | the same, with thin LTO and one codegen unit | 509,000, catching up | 1442 | 0.92 |
| `3b68f31` | thin LTO; equal ops decoded once; reused buffers; purging off the loop | 500,000 | 1374 | 0.90 |
| `38e3255` | receipts point into the replies; memory touched beforehand | 500,000 | 466 | 0.90 |
| `bc1169b` | | 498,000 | 465 | 0.86 |
| | the same, with huge pages | 499,000 | 274 | 0.85 |

Applying is about 45% of the loop and the gateway 37%. We kept thin LTO. One codegen unit for the hot
crates gave 692,000 a second against 759,000 without, so we left it. Raising jemalloc's `tcache_max` had
no effect on what it reported. Huge pages looked good for 14 s and did not over 60 (p99 987, with syncs
of up to 297 ms), and would swell small nodes, so they stay off.

## Wrong guesses
**The disk.** Four logs write over 500 MB a second, and the spikes came about as often as checkpoints.
But they came on a RAM disk too, and once the log said when a sync or a turn took 50 ms, most spiking
runs had no such line. A spike was usually in one region. We now think that a node that slows by a
third for a second must go on applying, so that its own clients get what is left. That is not proven.

**Checkpoints.** We made them rarer, at eight times the last one's size rather than twice, and tried a
4 GiB log. Over 60 s the spikes stayed, and some lasted longer than a checkpoint.

**Our own code, at first.** The worst early runs stalled the generator too, by 17 to 31 ms at p99. After
we wrote to the fresh virtual machine's memory beforehand, its lag fell to 2 to 5 ms.

## What is left
With the loop at 0.9 there is no slack, and trimming will not make it. The next step is to give the
gateway a thread of its own on nodes with many cores. We did not build it, because a local read would
then cost a wake-up: see [one-loop.md](one-loop.md).

It was built later, without that wake-up: see [two-sides.md](two-sides.md).

## Runs of pushes and pops

Later the replica's thread was the limit again, at over 80%. Each op was decoded, placed, metered and looked up by itself, though its neighbours named the same list.
Now the ops behind a successful push or pop of one item share one look-up, as long as they are pushes or pops of that list (`machine/src/state/queue_run.rs`).
A popped item goes straight from its block into the reply and the history. A trial had joined only equal ops, and skipped the meter. These runs mix both ends and both kinds,
since workers and producers share a gateway's batch. They are metered without the look-up, so they belong to level 2.

At 500,000 pops a second the four replicas' loops took 3.04 cores before and 1.82 after, in one run each on a busy machine. With [one tick](one-tick.md) too they took 1.18.

On a quiet machine the worst region's p99 at that rate fell from 485 and 746 ms to 177 and 187, with no pop failed. About 50 ms of that came from asking a far witness ahead.

## A million

`waybill measure local million` has three gateways in each region. These runs lasted 9 s, not the 60 that the aim names, and **none met its p99 of 250 ms**.

| Disk | Cores stolen | Pops a second | Failed | Worst region's p99, ms |
|---|---|---|---|---|
| RAM | 0.9 | 1,009,872 | none | 471. By second: 385, 477, 454, 356, 241, 234, 190, 199, 236 |
| RAM | 9.5 | 885,648 | 388,348 refused, 785,260 nil | 1,575 |
| One for all four replicas | 2.9 | 841,924 | 388,877 refused, 987,411 nil | 1,300 |

In the first run four lanes were sealed, and the slow seconds were the first, probably while the backlog of the start was worked off. The busiest replica's thread was 88% busy.
In a profile at half the rate, over half of that thread's time went to copying memory, and about a tenth to the runs themselves. By reading, an item is copied as its batch is framed, logged,
sent and expanded, and again into the list, the reply, the outcomes, the history and the gateway's link. Fewer copies are the next step.
