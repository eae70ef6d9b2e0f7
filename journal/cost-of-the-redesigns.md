# What the redesigns cost together

This compares `da9cfe78` with the builds that have the new expiry, pipelines and ledger, and the [history](history-of-removals.md).
Each benchmark had a fresh, quiet 32-core virtual machine, on which the builds ran in turn with default settings. Part of its memory was written beforehand: 40 GB for the first comparison, and up to 92 for the others. Every run is here, in the order in which it ran.
A p99 is in ms, for the worst region. *Stolen* is how many cores the machine's host withheld, and is under 0.2 unless it is given. No run lost or duplicated a job, or gave a wrong answer.

The hot queue is as quick as it was, and a write through a gateway takes one commit where it took two. **At 500,000 pops a second the p99 is worse**: its median is 610 ms in 13 runs, against 417 in 9. Two attempts to mend that failed.
The old build refused 22 to 25% of those pops in three runs, and the new ones never more than 1%. But in six runs up to 2% of theirs found the list empty.

```sh
waybill measure local closed --bench '--duration 6'                      # and with --up '--shards 3'
waybill measure local peak --by-second pop --bench '--duration 15'
waybill measure local mixed mixed-direct --bench '--duration 5'
waybill measure local load-240 --bench '--keys 1000000 --duration 6'
waybill measure compare --baseline none --rounds 1 hot-queue --closed --duration 6
```

## The first comparison

| | `da9cfe78` | `aaf5dacd` |
|---|---|---|
| `closed`, one node in each region: pops a second | 28,741; 28,702; 28,850 | 28,686; 28,749; 28,819 |
| p99 | 186, 188, 188 | 191, 186, 185 |
| `closed`, three nodes in each region: pops a second | 36,777; 36,704; 36,783 | 36,608; 36,763; 36,755 |
| p99 | 159, 160, 159 | 162 (0.7 stolen), 160, 160 |
| `mixed`: write p99, over all regions | 326, 321, 319 | 176, 170, 170 |
| Read p99 | 31, 5.5, 7.7 | 14, 4.9, 3.6 |
| Stolen | 6.4, 1.8, 2.1 | 2.8, 0.6, 0.2 |
| Cores in nodes | 17.3, 20.8, 20.5 | 20.0, 21.6, 22.1 |
| `peak`: p99 | 182, 417, 306 | **539** (0.4 stolen), **556**, **1,116** |
| Refused, of 7.5 million | 1,851,698; 0; 1,792,194 | 0; 0; 28,286 |
| Unknown | 22,502; 0; 21,956 | none |
| Found the list empty | none | **63,139**; **4,414**; 0 |
| Cores in the four replicas' loops | 3.08, 3.25, 3.19 | 3.78, 3.52, 3.38 |
| `load-240`, one run: pops a second, of 25,000 | 84 | 8,133 |
| Read p50 | 2,232 | 343 |

The reads' tail follows what was stolen, so those rows show no gain. Both builds overload the machine in `load-240`.

## Tracing the peak

Only pops that succeed have a latency, so the old build's best p99s are of runs in which it refused a quarter of them. That is not the whole difference, though.

In every build the first seconds are the slowest, probably because the load begins at its full rate while each gateway's window begins at 128 KiB. A replica's loop is over 80% busy at this rate, so a few percent more work makes a backlog last much longer.
A profile of a node was flat: copying memory took 11%, and no function over 5%. The gateways take less CPU than they did (2.2 to 2.4 cores, against 2.4 to 2.7), which speaks against their copies of popped items as the cause.

So `88c0aa39` ran with its recorder on and off. In a third variant, each batch of records began with as much room as the last one had needed.

| Three rounds | p99 | Cores in the loops | Refused | Found the list empty | The generator's p99 lag |
|---|---|---|---|---|---|
| `da9cfe78` | 346, 452, 437 | 3.25, 3.31, 3.35 | 0; 0; 1,660,097 | 0; 100; 0 | 1.2, 1.3, 1.3 |
| Recorder off | 330, 409, none | 3.27, 3.47 | 0; 0 | 0; 0 | 1.0, 1.3 |
| Recorder on | 436, 610, 977 | 3.31, 3.65, 3.67 | 0; 0; 4,050 | 0; 0; 157,512 | 2.8, 4.3, 4.5 |
| On, with room reserved | 372, 730, 1,278 (2.2 stolen) | 3.24, 3.63, 3.55 | 0; 0; 64,049 | 0; 161,227; 705,171 | 2.7, 3.8, 13.4 |

The last run with the recorder off gave no result, because its generator was not ready in time. In the other two the new build matched the old, so **the history is the likely cause**. Reserving room gained nothing that shows.

The generator's lag suggested a second guess. The history's writer compresses 50 ms of records at a time, which takes 5 ms at this rate, and a thread that wakes on its core may wait. So at `aeeb4893` it was made to write each block of 256 KiB at once.

| Four rounds | p99 | Cores in the writers | Refused | Found the list empty | The generator's p99 lag |
|---|---|---|---|---|---|
| Every 50 ms | 629, 375, 722, 851 | 0.41 to 0.44 | 0; 0; 0; 72,900 | 52,900; 0; 0; 114,368 | 3.6, 3.7, 4.0, 4.3 |
| Each block at once | 461, 573, 814, 866 | 0.54 to 0.58 | 0; 33,600; 0; 0 | 0; 34,264; 41,273; 84,478 | 1.1, 5.1, 1.9, 2.7 |

That lowered the lag in three runs of four, but not the pops' p99, and it cost the writers a third more CPU. Neither change was kept.

The p99 rises with the loops' CPU, which varies by a tenth between runs of one build. Trimming the recorder cannot give the slack that is missing. That needs less work for each op in the loop, or the links' framing and checksums on another thread. Neither has been tried.

## The last comparison

| | `da9cfe78` | `c9ae6485` |
|---|---|---|
| `closed`, one node in each region: pops a second | 28,794; 28,714; 28,777 | 28,751; 28,804; 28,684 |
| p99 | 189, 188, 186 | 186, 186, 186 |
| `closed`, three nodes in each region: pops a second | 36,761; 36,776; 36,766 | 36,728; 36,726; 36,756 |
| p99 | 159, 160, 160 | 160, 160, 160 |
| Cores in the replicas' loops | 2.78, 2.92, 2.87 | 3.18, 3.10, 3.03 |
| `mixed`: write p99, over all regions | 318, 319, 328 | 174, 172, 176 |
| Read p50 | 0.69, 0.67, 3.41 | 1.53, 0.83, 1.28 |
| Read p99 | 3.4, 3.4, 37 | 12, 4.7, 16 |
| Stolen | 0.2, 0.1, 6.3 | 1.5, 0.1, 1.8 |
| `mixed-direct`: write p99, over all regions | not run | 172, 170, 173 |
| Read p50 | | 1.11, 0.90, 1.15 |
| Read p99 | | 6.6, 3.7, 8.9 |
| Stolen | | 0.4, 0.2, 0.9 |
| `peak`: p99 | 491, 485, 392 | **730**, 475, **523** |
| Pops that failed | none | **25,173 found the list empty**; 0; 0 |
| Cores in the four replicas' loops | 3.27, 3.31, 3.30 | 3.80, 3.50, 3.62 |
| `load-240`, one run: pops a second, of 25,000 | not run | 730 (0.5 stolen) |
| Read p50 | | 1,489 |

The loops take 5 to 10% more CPU in `closed` and `mixed` too, where the recorder has little to do. So the history is not all that was added, and we have not traced the rest.
Reads through a gateway may be a little slower. In the runs of both comparisons with 0.2 cores stolen or less, their p99 was 3.4 twice before, and 3.6 and 4.7 after.
The second run of `load-240` collapsed as the old build's did, so the first shows no gain.

## Beside Redis

These two rounds are of `82e0738b`, with 5,000 workers and one node in each region. The generator fell behind in both of Redis's first runs, with a p99 lag of 10 to 12 ms.

| | Pops a second | p99 in us-east / us-west / eu / ap |
|---|---|---|
| Waybill | 28,816; 28,753 | 175 / 175 / 188 / 187; 177 / 176 / 190 / 184 |
| Redis 7.0, `WAIT 2`, 4 I/O threads | 26,956; 27,991 | 166 / 223 / 244 / 326; 178 / 236 / 259 / 324 |
| Redis 7.0, `WAIT 2` | 19,871; 17,912 | 274 / 363 / 404 / 438; 303 / 375 / 380 / 496 |

The two changes that were not kept are [the reserved room](trials/history-room-reserved.patch) and [the whole blocks](trials/history-whole-blocks.patch).
