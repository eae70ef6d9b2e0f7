# Results up to release 0.1

These were the pages on performance and scale at `da9cfe78`. [The manual](../docs/performance.md) has the present figures.

## Performance on one machine

With default settings, 5,000 workers pop one list 28,700 times a second at a p99 of 187 ms, or 36,700 times at 159 ms with three nodes in each region.
**The peak of 500,000 pops a second, failovers at that rate, reads, the CPU for a read and the run with 240 nodes miss their targets.**

### The latest runs

These are of `444768d0`, on a 32-core virtual machine with nothing else on it. They have default settings, and so witnesses, but for the row that says otherwise.
Four numbers are us-east / us-west / eu / ap, in ms. No run duplicated or lost a job.

```sh
waybill measure compare --baseline none --rounds 1 hot-queue --closed --duration 6
waybill measure local closed --set 'tuning.reads = "local"' --bench '--duration 6'
waybill measure local peak peak-kill-eu peak-pause-us-west peak-cut-us-east
waybill measure local mixed-direct mixed --bench '--duration 5'
```

| 5,000 workers, one node in each region, three runs | Pops a second | p99, best | p99, worst |
|---|---|---|---|
| Waybill | 28,686 to 28,776 | 176 / 176 / 186 / 184 | 178 / 177 / 187 / 187 |
| Waybill with `reads = "local"` | 37,325 to 37,492 | 122 / 122 / 148 / 158 | 123 / 123 / 148 / 159 |
| Redis 7.0, `WAIT 2`, 4 I/O threads | 27,138 to 29,232 | 144 / 214 / 228 / 300 | 168 / 231 / 253 / 342 |
| Redis 7.0, `WAIT 2` | 19,544 to 21,140 | 224 / 299 / 325 / 395 | 257 / 346 / 359 / 422 |

With witnesses, one node in each region misses the target of 125 / 125 / 155 / 165. Redis with I/O threads then pops about as many, and is quicker in us-east.
The generator fell behind in one of those runs of Redis, the one with the fewest pops. The journal has the runs with three nodes in each region, and at 1% loss.

The rest had only **two runs**, since time ran out during the third. Both are shown. Only pops that succeeded have a latency.

| `peak`: 500,000 pops a second for 60 s | Pops a second | p99 (target 250) | Pops that failed |
|---|---|---|---|
| First run | 499,402 | **445 / 397 / 371 / 435** | 13,844 found the list empty |
| Second run | **354,088** | **1,415 / 1,077 / 1,047 / 1,561** | **8,681,291 refused**, 90,168 unknown |

| A fault at that rate | Slowest pop elsewhere (target 350) | As it returns (target 250) | Refused, of 7 million pops in all regions | Unknown |
|---|---|---|---|---|
| eu is killed | **451**, 314 | **436**, 213 | 2,010,910 and 327,831 | 71,072 and 43,274 |
| us-west is paused | **418**, 323 | **283**, **643** | 1,490,666 and 3,171,054 | 44,184 and 51,396 |
| us-east is cut off | **547**, 315 | **265**, **287** | 1,421,005 and 1,422,188 | 86,295 and 87,762 |

**We have not traced these misses.** The host withheld under 0.1 cores in them. Two of the six runs had pops refused before their fault began, and in a third a pop took 565 ms by then.
A region that was paused or cut off completed no pop in the 6 s after its return, which fits the long refusals of a connection that pipelines.
The fixes since `3a93944a` cost this, though we do not know which of them. That commit and `517bfd64` took turns at `peak` for 15 s, three times each, with `net.core.rmem_max` and `wmem_max` raised.
The old one refused no pop, at p99s of 177, 228 and 1,493 ms in its worst region. The new one refused 0, 37,056 and 793,685 of 7.5 million, at 585, 1,011 and 609 ms.

| Reads among 100,000 operations a second, on 16 nodes, worst region | p50 (target 0.5) | p99 (target 2) | Write p99 | Cores that the host withheld |
|---|---|---|---|---|
| `mixed-direct`, from a cluster client | **0.91**, **0.75** | **4.5**, **3.0** | 170, 169 | 1.0, 0.1 |
| `mixed`, through a gateway | **1.11**, **0.97** | **14**, **9.7** | 321, 321 | 2.3, 0.8 |

### Earlier runs

**The rest of this page is from earlier builds, without witnesses**, as with `reads = "local"`. Where it differs from the runs above, believe those.

Everything ran on a virtual machine with 32 cores and one disk, with the nodes, the delay proxies and the load generator
side by side. benchmarks.md explains the loads, and scale.md has separate machines.

```sh
cargo build --release
scripts/measure local open mixed-direct --bench '--duration 6'    # any of the names below
scripts/measure compare hot-queue --closed --duration 6
scripts/measure read-cpu 3
```

- Four numbers are us-east / us-west / eu / ap, in ms. Unless a row shows each run, it shows the worst of three in each region.
- *New* is `978d2b8` or a build from the hour before it. *Old* is `5a3a151`, whose reads were not linearizable. The two took turns.
- Runs last 5 or 6 s, those with a fault 14 or 20 s, and the peak 60 s. No run duplicated or lost a job, or gave a wrong answer.
- *Stolen* is how many cores the machine's host withheld. It was under 0.3 unless it is given.
- The machine's memory was written once beforehand, because a fresh virtual machine stalls on each page that it first touches.

### Queues

| | Name | Target | New | Old |
|---|---|---|---|---|
| Pop p99 at 25,000 a second | `open` | 125 / 125 / 155 / 165 | 121 / 121 / 146 / 155 | 115 / 115 / 146 / 155 |
| Pop p99, closed loop | `closed` | the same | 122 / 122 / 148 / 157 | not run |
| Push to pickup, p99 | `pickup` | 175 | 126 / 126 / 146 / 155 | not run |
| Pop p99 at 500,000 a second, for 60 s | `peak` | 250 | 143 / 142 / 173 / 176 | not run |
| The same for 6 s | `peak` | 250 | 134 / 136 / 166 / 171 | 134 / 139 / 167 / 172 |
| Pop p99 at 25,000 a second, with reads of hot keys in the same shard | `reads` | | 123 / 122 / 163 / 163 | not run |

The two near regions pay 6 ms for linearizable reads. Where reads meet writes, the far regions
stamp further ahead too, and eu pays another 15 ms.

Beside Redis, 5,000 workers pop one list as fast as they can. Redis has its primary in us-east, writes nothing to disk,
and waits for two replicas.

| System | Pops a second | p99, best | p99, worst | Slowest pop |
|---|---|---|---|---|
| Waybill | 37,520 to 37,658 | 122 / 121 / 147 / 156 | 122 / 122 / 148 / 156 | 159 |
| Redis 7.0, `WAIT 2`, 4 I/O threads | 25,738 to 27,529 | 162 / 216 / 245 / 319 | 200 / 254 / 286 / 369 | 398 |
| Redis 7.0, `WAIT 2` | 18,917 to 21,848 | 249 / 326 / 350 / 431 | 277 / 351 / 380 / 453 | 459 |

An independent measurement on a like machine got more from Redis: 30,009 pops a second at 140 / 211 / 233 / 306.

### Reads

`mixed` puts 100,000 operations a second on 16 nodes. The target is a p50 of 0.5 ms and a p99 of 2 ms on either route.
**The direct route met it in one run of three, and the gateway route in none.** Each cell has the three runs, for the
worst region. The regions differ little.

| | Name | p50 | p99 | The generator's own p99 lag | Stolen | Cores in nodes |
|---|---|---|---|---|---|---|
| New, direct | `mixed-direct` | 0.26, 0.30, 0.45 | 1.7, 2.4, 6.4 | 0.5, 1.6, 4.8 | 0.2, 1.4, 3.8 | 9 to 10 |
| New, through a gateway | `mixed` | 0.44, 0.54, 1.39 | 2.7, 3.6, 13 | 1.5, 2.0, 8.1 | 0.9, 1.6, 5.7 | 17 to 20 |
| Old, through a gateway | `mixed` | 0.27, 0.46, 0.48 | 2.4, 6.1, 6.5 | 1.6, 3.1, 3.6 | 1.5, 4.4, 4.6 | 15 to 16 |

The tail has two parts. The host delays threads as they wake, the generator's included. And about 16% of the reads wait for
a write to their key, for 0.6 ms on average, because the clock error is about 1 ms. On a quiet host the old version
has a p99 of 0.6 to 0.9 ms. The journal has those runs and others, of which the worst had a p99 of 17 ms.

With one shard, 9,000 reads a second run beside the hot queue:

| | Name | Target | Read p99 | Pop p99 |
|---|---|---|---|---|
| Nothing else | `reads` | | 3.2; under 0.9 in two runs | 123 / 122 / 163 / 163 |
| 1 MB values in that shard: 54 written and 870 read a second | `reads-large` | 5 ms; pops within 10% | 2.0 | 132 / 125 / 163 / 162 |

**A local read takes up to a tenth more CPU than Redis's, and the target is no more.** These are microseconds for a `GET` on the plain
address of a node that holds the key, as the median and range of three runs.

| | Waybill | Redis 7.0 | Ratio |
|---|---|---|---|
| 50 connections | 13.0 (12.5-13.6) | 12.0 (11.3-12.5) | 1.08 |
| 50, with pipelines of 32 | 1.34 (1.27-1.41) | 1.22 (1.16-1.24) | 1.10 |
| 1 connection | 50.0 (48.6-54.3) | 48.7 (48.2-52.1) | 1.03 |

### Faults

A region fails at 500,000 pops a second, and returns after 6 s. The slowest pop or read elsewhere should take at most
350 ms, and the slowest pop during the return 250 ms. Each cell is **one run**, as new (old).

| | Slowest pop elsewhere | As it returns | With reads of hot keys: slowest pop | Slowest read | Slowest pop as it returns |
|---|---|---|---|---|---|
| eu is killed | 309 (317) | 212 (230) | 327 (312) | 168 (12) | 225 (191) |
| us-west is paused | 313 (318) | 212 (254) | 338 (319) | 186 (10) | **252** (227) |
| us-east is cut off | 346 (344) | 232 (200) | **406** (353, with 0.9 stolen) | 239 (20) | 202 (254) |

The names are `peak-kill-eu`, `peak-reads-kill-eu` and so on. With contended reads the far regions' longer head start adds to a
failover, and the cut misses its target. Reads took up to 86 ms as a region returned (49). While the region is away, the worst second's pop p99 is up to 198 ms (170).

These run at 25,000 pops and 9,000 reads a second, and show the other three regions:

| | Name | Pop p99 | Read p99 |
|---|---|---|---|
| eu's node is stopped for 150 ms in every 200 (up to 0.8 stolen) | `stutter` | 162 / 137 / - / 163 | 3.3 |
| The same, old | `stutter` | 250 / 241 / - / 264 | 21 |
| It is stopped for good ¹ (up to 0.6 stolen) | `dead` | 167 / 145 / - / 165 | 7.2 |
| ap is cut off, and holds its writes: the worst second ¹ | `heal` | 136 / 166 / 160 / - | |
| ap heals after those 10 s ¹ | `heal` | 127 / 159 / 153 / - | 3.1 |

So a stuttering node costs no more than a dead one, and healing no more than the cut. Rows marked ¹ ran with a second cluster on
the machine, as did all of the next section's real processes.

#### Since the links use QUIC

The tables above are from before QUIC. Here `411d88a8` (QUIC) and `74a93dfa` (TCP) took turns on a quiet machine, with under 0.1 cores stolen. Each figure is one run, in its worst region.
**A pause misses the 350 ms in both builds, and a region that returns now waits longer for its slowest pop.** We have not traced either. No run duplicated or lost a job, or gave a wrong answer.

```sh
sysctl -w net.core.rmem_max=16777216 net.core.wmem_max=16777216
waybill measure local peak --bench '--duration 20'
waybill measure local peak-kill-eu cut-ap pause-us-east
```

| | Target | `411d88a8` | `74a93dfa` |
|---|---|---|---|
| `peak`: pop p99 | 250 | 174, 189, 200 | 973, 217, 178 |
| Cores in nodes | | 7.9, 8.0, 7.9 | 6.8, 6.3, 6.3 |
| `peak-kill-eu`: slowest pop elsewhere | 350 | 336, 313, 318 | 319, 317, 308 |
| Slowest pop elsewhere, as eu returns | 250 | **271**, 202, 230 | 237, 226, 208 |
| Slowest pop in eu, as it returns | | 1,565, 1,597, 1,538 | 714, 515, 532 |
| `cut-ap`, at 25,000 pops a second: slowest pop elsewhere | 350 | 306, 303, 305 | 339 |
| Slowest pop in ap, as it returns | | 699, 679, 698 | 265 |
| `pause-us-east`, at 25,000: slowest pop elsewhere | 350 | **358**, **353**, 350 | **358** |
| Pops that were refused or got a nil, in all regions | | 22,496, 23,126, 22,842 | 8,159 |

### Links that lose packets

The hot queue, with 10,000 reads and writes of hot keys a second beside it, crosses real packets of 1,500 bytes. Each cell has three runs of 12 s, with under
0.05 cores stolen. The p99s are over all regions. No command failed, no pop found the list empty, and the slowest pop on QUIC took 170 ms.

```sh
unshare -rn waybill measure lossy --bench '--duration 12'
```

| | Pop p99 | Target | Read p99 | MB between regions | The nodes' CPU, s |
|---|---|---|---|---|---|
| TCP (`74a93dfa`), no loss | 162, 183, 166 | | 10, 28, 1.2 | 412, 410, 409 | 65, 65, 62 |
| QUIC (`b1942860`), no loss | 162, 162, 162 | 175 | 1.2, 1.2, 1.2 | 399, 401, 402 | 76, 76, 75 |
| 0.1% loss | 162, 162, 162 | 10% more | 1.1, 1.2, 1.5 | 477, 473, 470 | 76, 77, 80 |
| 1% loss | 162, 162, 161 | 20% more | 1.2, 1.2, 1.3 | 553, 547, 550 | 77, 80, 79 |
| Bursts of 10 ms, about every 2 s | 163, 165, 164 | 20% more | 1.2, 1.2, 1.5 | 800, 802, 803 | 83, 83, 84 |

With no loss, QUIC takes 0.98 times TCP's bytes and 1.16 times its CPU. The targets are 1.1 and 1.2. Bursts double the bytes.

At 500,000 pops a second for 20 s (`peak`), the worst region's p99 was 183, 191 and 202 ms, on 7.8 to 8.0 cores. With TCP it was 1,444 (with 65,000 refused), 181 and 175, on 6.1 to 6.9.
The journal compares TCP with BBR, QUIC without parity and Redis on the same links, and has the cost of blocking UDP.

Three later runs of 10 s at `411d88a8` (`measure lossy none 1 --bench '--duration 10'`) had pop p99s of 162, 163 and 162 with no loss, and 162 each time at 1%. Their read p99s were 1.4, 2.1 and 1.4, and 1.3, 1.4 and 1.2. No command failed.

Loss should make a rebuild at most twice as long. At `b8cf72bc`, 0.1% made it 1.23 times as long. Each row is **one run, with 2 GB and not the target's 5**, under 10,000 pops a second. No pop or read failed.

| `measure rebuild --packets --megabytes 2000 --limit 70` | Current after | Lane open after | MB between regions | Slowest pop | Slowest read |
|---|---|---|---|---|---|
| No loss | 35.8 s | 37.1 s | 2,807 | 202 | 49 |
| `--loss 0.1` | 44.3 s | 45.6 s | 3,203 | 209 | 53 |

### Other networks and margins

| Network | Name | Pop p50 | Pop p99, best run | Pop p99, worst | Stolen, at most |
|---|---|---|---|---|---|
| All pairs 60 | `rtt-60` | 70 everywhere | 74 / 79 / 75 / 74 | 79 / 79 / 79 / 93 | 0.6 |
| All pairs 150 | `rtt-150` | 160 everywhere | 161 / 161 / 162 / 162 | 184 / 187 / 174 / 176 | 0.5 |
| The default, doubled | `doubled` | 230 / 230 / 284 / 304 | 231 / 231 / 288 / 307 | 232 / 234 / 288 / 322 | 0.6 |
| The default, with 10 ms of jitter | `jitter` | 123 / 123 / 151 / 160 | 124 / 124 / 154 / 163 | 134 / 134 / 163 / 171 | 1.5 |

`reads` also ran with two other values of `commit_margin`, which is 8 ms by default here. A third run of each lost ten cores to
the host, and had read p99s of 14 to 15 ms. The longer margin bought nothing, and we do not know why ap was slow with it.

| `commit_margin` | Pop p50 | Pop p99, worse of two runs | Read p99 in the worst region |
|---|---|---|---|
| 3 ms | 115 / 115 / 154 / 155 | 120 / 117 / 177 / 158 | 3.1, 22 |
| 15 ms | 127 / 127 / 166 / 177 | 129 / 142 / 172 / 217 | 32, 26 |

`waybill local` always has four regions. So these write p99s are **simulated**, by `waybill-sim latency --replicas N --seconds 3`:

| Regions | 1 | 3 | 4 | 5 |
|---|---|---|---|---|
| Write p99 | under 1 | 68 / 88 / 88 | 118 / 118 / 142 / 152 | 118 / 118 / 132 / 133 / 133 |

### 240 nodes

`load-240` runs `mixed` at 150,000 operations a second with a hot queue, through gateways, here with `--keys 1000000`. The target is a
pop p99 of 220 ms. **The new version misses it, and the old one meets it.** The new nodes take four or five more cores, which fills the machine.

| | Pop p99, worst region | Read p50 | Read p99 | Cores in nodes | Stolen |
|---|---|---|---|---|---|
| New | 437, 337, 237 | 30, 27, 19 | 148, 99, 65 | 22 to 23 | 1.1, 0.3, 0.0 |
| Old | 206, 206, 206 | 17, 17, 17 | 32, 32, 37 | 18 | 0.2, 0.0, 0.0 |

The clock error there is 12 ms, since each node rests between its turns. In the second new run a lane was sealed.

An idle node among 240 has since become half as costly over TCP, but QUIC adds a cost of its own. **On another 32-core machine, `b8cf72bc` collapses under this load, and is overloaded at half the rate.**
`74a93dfa` collapsed at the full rate on such a machine too, and was not run at half. So these runs do not say which build is the cheaper. Each row is one run, and neither gave a wrong answer or lost a job.

| `measure local load-240 --bench '--keys 1000000'` | Pops done a second, of 25,000 | Pop p99, worst region | Read p50 | Read p99 | Seals logged | Cores in nodes | Stolen |
|---|---|---|---|---|---|---|---|
| 150,000 operations a second | 0 | | 1,135 | 3,903 | 657 | 25.7 | 0.5 |
| With `--rate 75000` | 17,889 | 1,915 | 39 | 895 | 48 | 25.5 | 0.7 |

The machine was full in both, with 30 to 31 cores busy.

### Other things that are slow

None of these breaks a promise. Only the one about witnesses and the two with a command have been run again since they were found.

- In a tie of two voters under long one-way lag, a sound clock can step back to a slow one, by 80 ms in 12016828 at `6b06d6e5`.
- In a region of two nodes, an overloaded one delays the other, whose only near witness it is, by up to a trip to the next region. In one scene the p99 of its reads went from 2.5 to 47 ms, and that of its writes from 156 to 200 ms. A third node avoids that.
- A shard whose nodes all stall for hundreds of milliseconds still closes a lane now and then.
- One slow node can delay reads by about 100 ms (`waybill-sim overload --replay 67`).
- A TCP flow with BBR, such as a rebuild's, that fills a bottleneck with a short queue delays live messages through it by 1 to 2 s at the p99, though they keep their rate.
  `waybill-sim link --bottleneck 8 --queue 50 --rival linux-bbr` shows it.
- A live link that nearly fills a bottleneck whose queue holds only a few milliseconds overfeeds it, and loses up to a third of its packets.
- The first lost packet or burst on a link that has long been clean costs a round trip.
- A flood of UDP at a node's peer port doubled the pop p99.
- Two of 2,000 seeds of the clock's own simulator fail after a cold start with wrong wall clocks: both recover slowly.
- A replica that has keys, and is too far behind for the log, stays with a slow source for its copy. A catch-up can delay pops elsewhere by 0.4 s where the peers' uplinks are nearly full.
- Two contrived scripts take over 100 ms for 48 ms charged.

### Not measured again

These have only results from before reads were linearizable: the peak with TLS, the most that a list
takes, pops during checkpoints, the return from a ten-minute cut, memory and disk for each key, and 240 nodes with 40 million keys or
with a region rejoining. The first read of a new connection was not timed apart from the others.

Since the links began to use QUIC, we have not repeated the tables under "Queues", "Reads" and "Other networks and margins" except for `peak`, nor any fault but the three under "Since the links use QUIC".
A rebuild of 5 GB has not been timed over links that lose packets.

### Settings

| `[tuning]` | Default | |
|---|---|---|
| `reads` | `"witness"` | What a read rests on. The figures on this page are for `"local"`. |
| `batch_interval` | 8 ms over the node's cores, from 1 to 24 ms | The least time between envelopes, syncs and heartbeats. A hot shard takes an eighth of it, but 1 ms at least. |
| `turn_interval` | none, unless more than two nodes share a core; then up to 10 ms | How long a lightly loaded thread lets input gather. |
| `spin` | 200 µs, with two cores or more | How long a gateway thread that is forwarding reads polls for more work before it sleeps. It then shows as fully busy. `"0s"` turns it off. |

A node that shares its machine is told its share by `WAYBILL_CORES`, which `waybill local` sets. With under one core it
replays a long log at the lowest priority, and takes clients only afterwards. The log
lines "a sync was slow" and "a turn was slow" say whether a spike came from the disk or the processor.

## Scale

Waybill is designed for a fleet of 240 nodes in four regions, with 40 million keys, 300 GB in
each region and 2 million operations a second. That is 5 GB, 150 connections and 8,333 operations a second
for each node.

**This build has run on 16 separate machines, and missed most of its goals for latency there.** The first section has those results.
The rest of this page is about an earlier build on 88, whose packets had 60,000 bytes. Each machine had the fleet's full share of data and load, and together they had all of its hot queue.
An independent run of `22c94c3` on 240 machines lost no job, and had a pop p99 of 456 and 514 ms. performance.md has 240 nodes on one machine.

### Sixteen VMs with ordinary packets

Each VM had four cores, 5 GB of data, 8,333 operations a second on Zipf keys, and its share of the generator. Together they had the whole hot queue. Packets had 1,500 bytes, and passed
a user-space tunnel that took about a core on the hot shard's nodes. **The hottest key had only the share of 16 nodes**, and not the fleet's 38,000 reads a second in each region. Times are in ms.

These are three runs of 15 s in turn, at `6b06d6e5`, by `waybill measure fleet run NAME direct gateway redis --rounds 3`. At most 0.001% of operations failed.

| | Direct | Through a gateway | Redis | Goal |
|---|---|---|---|---|
| Pop p99 in the worst region | 337, 511, 468 | 233, 690, 730 | 20, 36, 21 | Redis's plus 200, direct: **missed** |
| Read p50 | 4.3, 4.0, 3.7 | 10, 18, 12 | 1.8, 1.9, 1.7 | |
| Read p99 | 58, 84, 102 | 53, 422, 272 | 9.6, 11, 9.9 | 1.5 and 2.5 times Redis's: **missed** |
| Reads that replicas ran, for each one sent | | 1.00 in each | | 1.1: met |
| Seals, summed over the nodes | 0, 0, 0 | 0, 8, 4 | | 0: **missed** through gateways |

On the direct route the worst region was always us-east. In a like run, the threads of its hot node waited for a core almost half of the time.

In each drill ap was cut off for 10 s, and then the hot shard's replica in eu was wiped and rebuilt. Each ran **once**, on a build of `ae170fc9`'s change. The figures are those of the other regions.

| | Direct, no loss | Through gateways, 0.1% loss | Goal |
|---|---|---|---|
| The cut: slowest pop or read; pops failed | 357; none | 496; none | 600; 0.1%: met |
| The heal | 1,509; none | 1,855; 1.7% | **missed** |
| ap's replica has caught up after | 2.7 s | 4.4 s | 3 s: **missed** with loss |
| The rebuild: slowest pop or read; pops failed | 3,490; 6.0% | 3,166; 2.7% | **missed** |
| It took | 155 s | 166 s | 90 s: **missed** |

`waybill check` recorded clients on both routes through each drill, and every verdict that it could test held. So they did when all 16 machines lost power within 5 s, at `6b06d6e5`, under the check's load alone:
none of 24,796 pushes was lost or repeated.

Loading the 5 GB took 117 s, with no slow node. **About 130,000 commands were refused** and sent again, of 2.7 million keys, and each shard sealed a lane 9 to 23 times.

With small keys and 10,000 reads and writes of hot keys a second, where the machines have room, loss costs the hot queue almost nothing. These are three runs of 15 s each, on the drills' build, by
`waybill measure fleet run NAME sidecar@625 --bench '--hot-queue --small-keys'`. Nothing failed, and no lane was sealed.

| Loss on every link between regions | None | 0.1% | 1% |
|---|---|---|---|
| Pop p99 in the worst region | 170, 166, 167 | 169, 165, 166 | 174, 172, 173 |
| Read p99 | 6.8, 6.6, 7.2 | 8.6, 6.7, 7.4 | 9.2, 8.9, 9.8 |

### The earlier build on 88 VMs

| On 88 VMs | Goal | Measured | |
|---|---|---|---|
| Read p99 over Redis's, through a gateway | 2.5 | 1.1, with each client on its gateway's VM | not measured as the goal asks |
| The same, direct | 1.5 | 1.8 | missed |
| Pop p99 in the worst region | 200 ms | 382 ms direct; 226 through gateways | missed |
| Most operations a second for a node, over that at 16 nodes | 0.9 | 0.36 | missed |
| Slowest pop elsewhere while the hot shard's node is rebuilt | 600 ms | 2,593 ms direct; 1,444 through gateways | missed |
| The same while a region is cut off and healed | 600 ms | 1,710 ms direct; 391 through gateways | met through gateways only |
| Pops that fail elsewhere in those two faults | 0.1% | up to 1.3% direct; up to 0.7% through gateways | missed |
| Rebuild of 5 GB under load | 90 s | 98.1 and 89.7 s | met in one run of two |

No answer was wrong in any run. In one run, far past the most that the cluster could carry,
two jobs were not accounted for.

### The machines

They are four-core VMs with 16 GiB, with the default delays set in the network, CUBIC,
and no TLS. Each VM also ran its share of the load generator, and a user-space tunnel for all its traffic, which makes
a packet far dearer than on a real network. In a typical run the hosts withheld 0.2 cores from the median VM, and
1.3 to 2.3 cores from the unluckiest. Those few VMs set the tails, for Redis too, and runs vary much.

The wall clocks were left as they came, and were 95 to 108 ms apart during the first table's runs. Waybill's proved clock error was
6 to 8 ms at the median, and 15 ms at worst.

Everything on 88 VMs is at `263741e`, unless a row says otherwise.

### The fleet's load

There were 14.7 million keys, or 110 GB in each region. The load was `mixed` at 733,000 operations a second on
Zipf keys, and 5,000 workers popping 25,000 jobs a second from one list. A node held 5.2 GB of data in at most 5.5 GB of memory.

Redis is one plain server on each of the same VMs, with the same keys, and the same generator
routing to it directly. It saves and replicates nothing, and each region has a list of its own.
The three systems took turns, for five runs of 10 s each, and the idle one kept running. Times are in ms, and medians are bold.

| | Read p50 | Read p99 | Pop p99 in the worst region | The median server's cores |
|---|---|---|---|---|
| Direct | **11.1**, 10.0, 10.6, 12.0, 11.4 | **79**, 105, 97, 77, 76 | 256, 1,430, 1,005, 347, **382** | 0.75 |
| Through a gateway | 8.4, 8.0, 9.6, 9.9, **9.2** | **47**, 32, 48, 47, 42 | 251, 212, 254, **226**, 224 | 0.95 |
| Redis | 5.6, 5.4, 6.3, 6.7, **5.9** | 34, 41, 45, **43**, 47 | | 0.19 |

The median of the five pop p99s in us-east, us-west, eu and ap was 245, 382, 347 and 256 direct, and 200, 184, 212 and 226
through gateways. In the two worst direct runs 0.15% and 0.09% of all operations failed, and in the others at most 0.002%.

The gateway runs sent each client to the gateway on its own VM, which spared it a trip through the tunnel that Redis's clients made.
So their read times flatter that route. `scripts/measure fleet` calls that arrangement `sidecar`, and its `gateway` spreads clients over the region.

**On these VMs the gateway is the better route.** A direct client sends a packet for each command, so the hot list's node
takes a packet for every pop and push of its region, from 1,300 sockets. Gateways send it batches. Where packets
are cheap the order may well be the other way round, so measure both.

#### The commit margin

A quarter of all reads wait, because the hottest keys are always being written. Each waits for about the clock error, and for longer
if the write is late. The margin makes writes late less often. These are all on the direct route.

| Margin | Read p99 | Redis's, in turn | Ratio of medians | A waiting read's mean wait | Write p50 |
|---|---|---|---|---|---|
| 9 ms, in an earlier build whose margin did not grow | **153**, 147, 137, 448, 236 | 95, 49, **80**, 81, 37 | 1.9 | 11 to 22 | 162 to 165 |
| 9 ms and growing, the default | **79**, 105, 97, 77, 76 | 34, 41, 45, **43**, 47 | 1.8 | 8 | 167 to 173 |
| 25 ms and growing | 233, **113**, 105, 211, 78 | 47, 42 | 2.5 | 8 to 10 | 179 to 184 |

Redis's own tail halved between the first two rows, so only the shorter wait can be put down to the margin. A larger margin gained nothing.

### Through faults, at that load

The drill lasts 210 s, and ran once on each route. The eu replica of the hot list's shard is killed at 10 s, and started with an empty
disk at 15 s. ap is cut off for 20 s. The us-west replica of that shard is then stopped for 150 ms in every 200, for 15 s.
Last, eu's wall clocks are set an hour ahead, and each other one is moved by up to 2 s either way.

| In the other regions | Direct: slowest pop, ms | Pops failed | Reads failed | Through gateways: slowest pop | Pops failed | Reads failed |
|---|---|---|---|---|---|---|
| No fault (all regions) | 934 | 0 | 0 | 327 | 0 | 0 |
| The node is killed | 714 | 0 | 0 | 523 | 0 | 0 |
| It is rebuilt | 2,593 | 0 | 0.01% | 1,444 | 0.7% | 0.01% |
| ap is cut off | 1,493 | 0.8% | 0 | 391 | 0 | 0 |
| ap heals | 1,710 | 1.3% | 0 | 366 | 0 | 0 |
| A node stutters: the first 2 s | 621 | 0 | 0 | 350 | 0 | 0 |
| The rest of the stutter | 489 | 0 | 0 | 954 | 0 | 0 |
| Wrong wall clocks (all regions) | 1,284 | 17% | 0 | 319 | 0 | 0 |

A 0 is less than 0.0005%. The rebuild took 98 s in the first drill and 90 s in the second, until the lane was open. Of the 98,
copying took 72 and saving 18.

Each drill had 6.6 million jobs, and none was lost or repeated. Two `waybill check` recorders, in us-east and ap, ran
through each drill with clients on both routes, and all 12 verdicts that they could test held. They were not told of the cut, so the
two verdicts about a cut-off region went untested. Each saw some writes answered after more than 1.5 s. Each one's slowest, at about
5 s, was from a client that was visiting across the cut. We did not trace the others.

Two things cost much. While the hot shard lacks a replica, its other three are short of CPU. And when most wall clocks jump
ahead, the cluster's clock used to follow them, and writes stalled for some seconds (no longer). We take that to be the
difference between the two drills in the last row, since the offsets were random.

#### With real power loss

A new cluster held 2.5 GB a node, on a volume of 8 GiB that drops unsynced writes. Under the fleet's load through gateways, all 88 nodes lost
power, region by region within 7 s, and were then started again. This was done twice.

- The first time, the recorder failed to start, by our mistake. Every lane was open 2.8 to 7.5 s after its node started, and 8 s of
  load afterwards found no wrong value.
- The second time, `waybill check` ran 287 clients on both routes from a machine of its own. All 12 verdicts that it could test held over 546,000 operations, and none of
  36,892 pushes was lost or repeated.

A power cut closes no connection, so a command that was sent just then waits until its client gives up, here for as long as 45 s.
Turn on TCP keepalive in your clients.

### How throughput grows

This is `mixed` on uniform keys by the direct route, with 5 GB a node and no hot queue. Each rate ran once, for 6 s. A rate counts as
carried if under 1% of operations fail. The 16 VMs ran the earlier build, whose margin did not grow.

| Operations a second for each node | 16 VMs: failed | Read p50 / p99, ms | 88 VMs: failed | Read p50 / p99, ms |
|---|---|---|---|---|
| 20,000 | 0 | 5.5 / 53 | **0.17%** | 106 / 1,618 |
| 30,000 | 0.03% | 14 / 393 | 1.3% | 657 / 3,547 |
| 40,000 | 0.04% | 23 / 794 | 3.8% | 858 / 4,022 |
| 55,000 | **0.77%** | 66 / 1,401 | 12% | 1,487 / 5,669 |
| 70,000 | 8.8% | 235 / 1,884 | | |

So 88 VMs carried 1.86 million operations a second, though slowly, and a node carried 0.36 of what one of 16 does. The steps are coarse, and
the true ratio may be up to 0.55. The median node used under 0.9 cores at every rate on 88 VMs, while its VM used 2.7 to 3 and lost
0.3 to 0.55 to its host. We think that the tunnel was the limit: with 22 nodes in a region, commands seldom share a packet. We did not
run Redis at these rates, which would have shown it.

*Extrapolated*, a node of 240 does the same work for each direct command as a node of 88, but has 9,000 sockets in place of 3,300.
The hottest key's node would get 2.6 times as many reads, and on VMs like these we expect that node to be overloaded.

#### Two jobs that were not accounted for

In the run at 55,000 on 88 VMs, replies were up to 8 s late, and the generators hung up with thousands of pops unanswered. The unclaimed ledger
had 20,961 of those jobs. Two more, of 203,316, were neither in their list, nor in the ledger, nor seen by a worker.

The generator of that run had a bug that gives just this result. It closed its connections without reading them, and so dropped replies that
its host had acknowledged, which a node counts as delivered. With a generator that is made to lag, the old one
reports about 2,100 such jobs in each run, and today's none (the experiment). The
records of the run itself are gone, so we cannot show that those two jobs went this way. Workers that use `LMOVE` do not depend on delivery.

#### On one machine

`scripts/measure scaling 3500` gives each node of one region 3,500 operations a second on uniform keys, with turns of
4 ms, on 32 cores. Three runs of each in turn, at `53188fa`.

| | CPU of that region's nodes for an operation, µs | Against 16 nodes | Read p50, ms | Read p99 |
|---|---|---|---|---|
| 16 nodes, fifteen clusters side by side | 49, 48, 48 | 1 | 6.5, 6.0, 5.6 | 18, 16, 12 |
| 240 nodes | 75, 75, 76 | **0.64** | 9.2, 8.7, 6.5 | 108, 107, 96 |

The goal was 0.8. One cluster of 16 nodes with the machine to itself is cheaper, since nothing else uses its
cores and caches. Against that, at 4,000 a node, the ratio was 0.50. The journal has more.

### Restart and rebuild

The drill above has them on separate machines.

#### On one machine

Four 5 GB nodes on one machine and one disk, at `0c7154d`, under 33,000 `mixed` operations and 5,000
pops a second. One run.

| | Until its lane was open | Pops elsewhere, p99 / slowest |
|---|---|---|
| Killed and restarted, just after the load, so with gigabytes of log to replay | 16 s | 322 / 465 ms |
| Rebuilt from an empty disk, over one connection | 33 s | 186 / 252 ms |

After the rebuild it held 5.15 GB of data in 5.31 GB of memory. Just before `d498fcf`, with each node pinned to
two cores, no node's resident memory passed 5.2 GiB through the load, checkpoints, the restart and the
rebuild. On that busy machine the slowest pop elsewhere took 406 ms during the restart, with slow syncs on
the shared disk, and 232 ms during the rebuild.

```sh
waybill local up --dir D --detach
load="waybill bench --nodes D/nodes.json mixed --keys 660000"
$load --preload only
$load --preload no --only us-east,us-west,ap --rate 33000 --connections 600 \
    --hot-queue 5000 --workers 1000 --duration 85 \
    --fault '3:kill eu' --fault '6:start eu' --fault '30:kill eu' --fault '31:wipe eu' --fault '33:start eu'
```

### Bytes between regions

From `waybill_peer_sent_bytes_total` and `waybill_ops_applied_total` on one shard, at `1d6d956`, with a
2 ms batch interval. All six links together, without TCP and TLS.

| Load | Writes a second | Bytes a second | For each write |
|---|---|---|---|
| idle | 0 | 0.17 MB | |
| `mixed`, at one shard's share of the fleet's rate | 3,574 | 3.5 MB | 989 B |
| `hot-queue`: half pops, half pushes of 200 B | 51,190 | 24 MB | 470 B |

On 64 VMs, `mixed` on uniform keys at the fleet's rate sent about 710 B for each write. A write crosses to each other region once, as its command. A read does not cross. *Extrapolated*, the
fleet would send 150 to 210 MB/s between its regions.

### A slot move in a large simulated cluster

`waybill-sim scale --shards N` runs the shipped state machines on N nodes in each of four regions, with no faults and about one application for each shard. One shard
gives all its slots to another, and the simulator's judge checks every reply. These are messages that reach one node in a second, during the move.

| Nodes | Calls judged | From its peers | About the clock | On gateway links | Gateway links in all | The move took |
|---|---|---|---|---|---|---|
| 16 | 10,462 | 449 | 43 | 212 | 64 | 6.1 s |
| 64 | 11,111 | 395 | 47 | 115 | 1,024 | 2.1 s |
| 240 | 80,300 | 416 | 49 | 160 | 14,400 | 5.6 s |
| 1,000 | 155,922 | 402 | 49 | 138 | 250,000 | 2.1 s |

Every verdict held, and a move adds few messages to what a node gets anyway. Its length depends on the seed, and was 4.9 to 6.1 s in four seeds at 16 nodes. The run of 1,000 nodes took 37 minutes on one core, and 4 GB.
What grows with the cluster is the work for each clock message, slowly, and the links: a node has two for each shard. The simulator has no sockets or TLS, so this leaves out what links cost.

### What an idle node costs

A node sends about 50 clock messages and four pings a second, whatever the size of its cluster, and no gossip while nothing changes. Over TCP, an idle node took 10.6 ms of CPU a second among 16, and 14.5 ms
among 240 on the same machine at the same time. The journal has more. `waybill measure local idle-240` measures it.

### Sizing

Take the largest of these as the number of shards, and give each a node in every region:

- data ÷ 5 GB, which keeps a restart under half a minute, and a rebuild to about a minute and a half;
- all operations a second ÷ 32,000. That is 8,000 a node, which took 0.75 to 0.95 cores of four;
- a region's connections ÷ 10,000. A cluster client has a connection to every node, so on the direct route more shards do not lower this.

More shards do not help one hot key. One node in each region answers all its reads, and every replica applies all its
writes. A shard with 25,000 pops a second has no room to spare on four cores like ours while one
of its replicas is away. You can add shards later.
operations.md has memory and disks.

### On your own machines

`waybill measure fleet` drives such a fleet. It was last tried with eight loopback addresses for machines, and `plan` with 240 hosts. Open the peer ports for UDP too. Apply `deploy/90-waybill.conf` first, and install Redis.

```sh
fleet="waybill measure fleet --site site --work /var/tmp/fleet --data /var/lib/waybill"
$fleet plan hosts.txt                          # once; then copy site/ to every machine

# Each of these on all machines at once. The first machine prints the results.
$fleet start --form
$fleet preload waybill redis
$fleet run routes direct gateway redis --rounds 5
$fleet run most direct@20000 direct@40000 --bench=--uniform
$fleet run drill direct --duration 200         # meanwhile, on one machine: kill --wipe, start, stutter

$fleet phases drill.0 0-10 10-100:eu           # on the first machine
$fleet admin check record --run a --duration 200s --out a.jsonl
$fleet admin check judge a.jsonl --clock-slack 0
```
