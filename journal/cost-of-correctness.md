# What the fixes cost together

Each [bug's entry](bugs/README.md) says what its own fix cost. This compares `3a93944a` with `29780fd4`, which has the fixes of lost data, wrong answers and clocks.
The two ran in turn on a 32-core machine with nothing else on it, three times each, with default settings. Each cell has the range of the three runs.

| | Before | After |
|---|---|---|
| **One node in each region** | | |
| 5,000 workers on one list: pops a second | 37,200 to 37,500 | 28,600 to 28,700 |
| Their p99, ms | 156 to 158 | 185 to 187 |
| A lone `GET` in us-east: p50, ms | 0.04 to 0.10 | 61 |
| **Three nodes in each region** | | |
| 5,000 workers on one list: pops a second | 36,800 to 36,900 | 36,700 to 36,800 |
| Their p99, ms | 158 to 159 | 160 |
| 25,000 pops a second at 1% loss: p99, ms | 159 to 160 | 160, 163 and 765 |
| A lone `GET` of the node's own shard: p50, ms | 0.12 to 0.14 | 0.24 to 0.26 |
| A lone `GET` of another shard: p50, ms | 0.17 to 0.19 | 0.18 to 0.21 |

Nearly all of that cost is that of [witnesses](bugs/21-one-machines-clock.md) where a region has one node. The run with a p99 of 765 ms failed no pop, and we have not traced it.
The machine's processors waited for their host for 16 s in that run, but for 31 s in one that was normal.

The fixes that followed, of links, holds, receipts and keys that are due, cost nothing that these runs show. They were timed in the same way against `23a43cc5`: the first four rows at `273abaf9`, and the last at `f41756cb`.

| | `23a43cc5` | After |
|---|---|---|
| One node in each region: pops a second | 28,600 to 28,700 | 28,700 |
| Their p99, ms | 186 to 187 | 185 to 186 |
| Three nodes in each region: pops a second | 36,700 | 36,700 to 36,800 |
| Their p99, ms | 159 to 160 | 159 to 160 |
| 25,000 pops a second at 1% loss: p99, ms | 163, 166 and 684 | 159, 159 and 166 |

At 7 to 10% loss [they did cost pops](bugs/54-late-pops-on-narrow-links.md).

The next fixes, of due keys, watches, lives, foundings and redirects, were timed in the same way at `de2f3b16`.

| | `6c34389e` | After |
|---|---|---|
| One node in each region: pops a second | 28,700 | 28,700 |
| Their p99, ms | 185 to 187 | 185 to 187 |
| Three nodes in each region: pops a second | 36,700 | 36,700 to 36,800 |
| Their p99, ms | 159 | 159 to 160 |
| 25,000 pops a second at 1% loss: p99, ms | 159, 159 and 465 | 159 to 160 |
| 2,000 pops a second at 7% loss: p99, ms | 162, 162 and 180 | **162, 292 and 403** |

No pop failed in any run. The change that keeps bursts off a lossy TCP is a clear gain in the simulator, but the last row does not bear that out on real packets.
We found no bug behind it. That change is the only one to the transport between the two commits, and it only lets more go with a heartbeat. In the simulator, twelve runs of that load at 7% loss had a p99 of 222 to 231 ms with it,
and of 223 to 587 ms without it, and nothing failed in either. So the runs without it vary as widely as that row does, and three runs cannot tell two builds apart. The real runs were not repeated.

The last fixes, of lives, watches, foundings and pipelines, were timed in the same way at `444768d0`, on a 32-core machine with nothing else on it. The loss began before the load did.

| | `aef93c37` | After |
|---|---|---|
| One node in each region: pops a second | 28,700 to 28,800 | 28,800 |
| Their p99, ms | 184 to 185 | 185 to 186 |
| Three nodes in each region: pops a second | 36,800 | 36,700 to 36,800 |
| Their p99, ms | 158 to 159 | 159 |
| 25,000 pops a second at 1% loss: p99, ms | 159, 159 and 168 | 159, 161 and 162 |

The p99s differ by less than 1 ms in the middle run, or 3 ms with loss, and no pop failed. But **`444768d0` [misses its targets at 500,000 pops a second](results-of-0.1.md#the-latest-runs)**, which earlier builds met without witnesses.
In one run of two, 29% of the pops were refused with no fault. Its reads miss theirs by more than before, too. No older commit ran those loads beside it, so we do not know what each fix adds to that.

Consumers that take batches by `MULTI`, `LRANGE` and `LTRIM` pay for [their `unseen` entries](bugs/02-silence-cleared-a-receipt.md). Eight of them each pushed and took 2,000 jobs at a time, on a list of its own,
over links of 2 ms and with no witnesses. They took 148,000 to 169,000 jobs a second before, and **65,000 to 76,000** at `a7ad5af6`.

```sh
waybill local up --dir DIR --shards 1 --detach        # or 3; with --packets and `local fault slow all --loss 1` for loss
waybill bench --nodes DIR/nodes.json hot-queue --duration 6 --closed        # or --rate 25000
redis-benchmark -p 7000 -c 1 GET k
```

## The last fixes of 0.3

`87791613` and `0de8c477` ran in turn on a 32-core virtual machine, three times each, with the commands of [the performance page](../docs/performance.md). No judge found a wrong answer.
Times are the worst region's, in ms. Brackets have the cores that the host withheld. It starved the second run of `0de8c477`, and the start of the third of `87791613`.

| Three runs, in order | `87791613` | `0de8c477` |
|---|---|---|
| `job`: p50 | 320, 321, 406 | 326, 425, 321 |
| Its p99 | 361 (0.01), 355 (0.03), 541 (13) | 460 (0.4), 588 (14), 335 (0.06) |
| Its pickups' p99 | 191, 191, 278 | 231, 311, 169 |
| Its nodes' cores | 11.6, 11.8, 11.2 | 12.4, 10.7, 11.8 |
| `heal`: held writes that failed | 5,956, 0, 0 | 0, 0, 0 |
| Its slowest pop elsewhere | 291, 308, 353 | 475, 436, 326 |

The job's p50 is as before. Its p99 varies more between runs than between the builds, so three runs cannot tell them apart. We did not trace the 460.
No job or pop failed beside a heal. `71fc9354`, which lies between the two, had refused up to 142,000 held writes in two of six other runs, on a noisy host.
That did not come again, and the older build fails some too, but three clean runs do not show that it is gone. The slowest pop was slower in two pairs of three.

Only `0de8c477` ran the other loads. The last column has what the page said before, of earlier builds on other hosts.

| | First run | Second | Third | Earlier |
|---|---|---|---|---|
| `job-multi`: p50; p99 | 337; 479 (2.0) | 531; 750 (16) | 344; 510 (1.3) | 329; 364 to 384 |
| `job-nearest`: p50; p99 | 222; 245 (0.2) | 346; 441 (14) | 243; 364 (0.4) | 226; 257 to 340 |
| `job-closed`: jobs a second | 15,822 (0.1) | 14,496 (7.9) | 15,502 (0.5) | 14,000 to 15,400 |
| `job-tens`: jobs a second | 60,730 (0.04) | 30,874 (12) | 60,556 (0.4) | 63,900 to 64,200 |
| `closed`: pops a second; p99 | 37,048; 161 (0) | 34,539; 196 (3.8) | 36,915; 164 (0.01) | 36,300; 163, or 212 |
| The same with three shards | 37,344; 164 (0.01) | 34,290; 187 (6.9) | 37,242; 163 (0.01) | 37,300; 168 |
| `peak`: p99 | 764 (0.05) | 191 (1.4) | 177 (0.02) | 176, or 553 |
| `mixed-direct`: reads' p50; p99; writes' p99 | 1.19; 3.82; 171 (0.4) | 13; 152; 275 (11) | 1.15; 3.79; 171 (0.3) | 1.5; 6.1; 173 |
| `mixed`: likewise | 1.52; 5.44; 241 (0.4) | 19; 163; 344 (12) | 1.22; 4.35; 238 (0.2) | 2.9; 26; 246 |

The second `job-tens` had 15,906 pushes refused and 5,450 unknown, and 30 bookings and 14 pickups refused. The first `peak` had a sync of 110 ms.
**`job-multi` is slower than it was, and `job-tens` does 5% less.** The host withheld cores in every run of the first, but no older build ran beside either, so the fixes may be the cause.

So `87791613` and `fb48e98d`, which is the release's code, ran in turn again. That host withheld at most 0.05 cores. Neither job is slower. `job-tens` did not run again.

| Four runs, in order | `87791613` | `fb48e98d` |
|---|---|---|
| `job`: p50 | 317, 321, 321, 318 | 318, 317, 319, 319 |
| Its p99 | 329, 360, 386, 352 | 331, 355, 353, 335 |
| Its pickups' p99 | 166, 196, 198, 193 | 167, 193, 189, 168 |
| `job-multi`: p50 | 325, 314, 326, 322 | 324, 321, 325, 325 |
| Its p99 | 364, 373, 422, 344 | 365, 342, 375, 347 |
