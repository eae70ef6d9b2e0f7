# Timing linearizable reads

**The gateway thread spins only while it forwards reads.** The direct route then takes 10 cores in `mixed`, where it took 16. The read
target is still missed in most runs, and [docs/performance.md](../docs/performance.md) has the results.

## The runs

Each cell has three runs of 6 s on 16 nodes and 32 cores, for the worst region, in ms. Each group of rows had a machine of its own.
"Old" is `5a3a151`.

| | Generator threads | p50 | p99 | Cores withheld by the host | Cores in nodes |
|---|---|---|---|---|---|
| Old | 5 | 0.25, 0.20, 0.20 | 2.5, 0.61, 0.85 | 1.3, 0.0, 0.0 | 16 |
| Gateway, no spin | 5 | 0.60, 0.51, 0.90 | 5.2, 2.8, 8.1 | 1.6, 0.7, 3.0 | 15 |
| Direct, no spin | 5 | 0.26, 0.27, 0.28 | 4.6, 1.6, 3.0 | 0.1, 0.2, 0.8 | 9 |
| | | | | | |
| Old | 5 | 0.21, 0.21, 0.84 | 0.75, 0.72, 7.8 | 0.1, 0.1, 5.7 | 15 to 16 |
| Gateway, spinning | 5 | 0.46, 0.85, 1.25 | 3.0, 7.1, 17 | 1.8, 3.8, 5.5 | 17 to 20 |
| Gateway, spinning | 8 | 0.40, 0.58, 0.44 | 2.2, 5.2, 3.6 | 0.5, 2.1, 0.8 | 19 to 20 |
| Direct, spinning | 5 | 0.20, 0.24, 0.24 | 2.1, 3.0, 2.8 | 1.1, 1.9, 1.9 | 16 |
| Direct, no spin | 8 | 0.29, 0.28, 0.29 | 2.0, 1.9, 2.1 | 1.3, 0.7, 1.2 | 10 |

On the direct route the spin bought under 0.1 ms at the median, for seven cores. A direct read wakes one thread, as Redis's does, so there is
little to save. The last two rows differ in the generator too, so they do not show that the spin harms the tail.

With five threads the generator was up to 70% busy, and its lag is part of every latency. `scripts/measure` now gives it eight, for both versions.

## What we suspected

We suspected late envelopes and late wake-ups. But the reads that wait do so for 0.6 ms on average, with a clock error of 1 ms, which is
what the error alone would give. On a calm host the p99 is about the generator's lag plus that error. More frequent pings would narrow it. We did not try that.

## Open

- At 240 nodes the nodes take 22 to 23 cores, where they took 18. We have not profiled it. Shared answers are gone, and each node
  now has two serving threads, clock pings and a wake-up for each commit wait.
- At the peak, about 4 s after a region fails, the pop p99 rises from about 160 to 190 ms. The old version's stayed under 170.
- With a `commit_margin` of 15 ms, ap's median pop was 10 ms slower than the margin explains, and its read p99 was about 30 ms.

## The lead of a first repeat ahead

A repeat's lead came to count from the node's bound, but was still doubled after a repeat in the past. In default seed 13, an `MGET` of hot keys then took 115 ms, where 91 were allowed.
Never doubling it failed `an_mget_of_hot_keys_finds_one_time_for_them`: a node without a bound counts from its floor, which is as old as its last answer.
So it is doubled only there. The seed passes, though any change reshuffles a seed's run. The gain has not been timed on real processes.
