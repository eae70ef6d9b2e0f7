# Results on one machine, before reads were linearizable

These are the measurements of the first serving path, against the targets of that time. Its reads were causal for one
connection. [docs/performance.md](../docs/performance.md) has today's. Four numbers are us-east / us-west / eu / ap, in ms.

The figures are from commit `7ef2619`, or where marked ¹ from `95d5f4b`. Every run at those commits
is shown, but for one with 40 million keys that ran out of time, probably while loading them. In none was a job duplicated or lost, or an answer wrong.

## Beside Redis

5,000 workers pop one list as fast as they can. Redis has its primary in us-east, writes nothing to
disk, and waits for two replicas. The [baseline](baseline.md) is Waybill's first working
version. The four systems ran in turn, three times.

| System | Pops/s | p99, best | p99, worst | Slowest pop |
|---|---|---|---|---|
| Waybill | 38,209 to 38,393 | 122 / 122 / 153 / 160 | 124 / 122 / 155 / 161 | 165 |
| Baseline | 38,470 to 38,731 | 122 / 124 / 155 / 162 | 129 / 127 / 157 / 163 | 186 |
| Redis 7.0, `WAIT 2`, 4 I/O threads | 26,430 to 28,168 | 156 / 216 / 240 / 311 | 200 / 249 / 277 / 360 | 398 |
| Redis 7.0, `WAIT 2` | 19,793 to 22,501 | 238 / 322 / 333 / 420 | 294 / 359 / 385 / 473 | 496 |

Best and worst are taken in each region. In one run with I/O threads the generator fell behind. An
independent measurement on a like machine got more from Redis: 30,009 pops/s at 140 / 211 / 233 / 306.

## Targets that were met

| | Name | Target | Result |
|---|---|---|---|
| Hot queue p99, 25,000 pops/s | `open` | 125 / 125 / 155 / 165 | 115 / 115 / 146 / 155; worst of three 119 / 119 / 150 / 158 |
| The same, p99.9 | | 30 more | at most 122 / 121 / 153 / 161 |
| Hot queue p99, closed loop ³ | `closed` | 125 / 125 / 155 / 165 | at most 118 / 118 / 147 / 156 |
| That over the p99 of 40 workers ³ | `forty` | 1.05 | 1.04 to 1.05 in us-east and us-west, so narrowly; 1.01 in eu and ap |
| Push to pickup, p99 ¹ ² | `pickup` | 175 | 117 / 117 / 148 / 156 |
| Slowest pop elsewhere: a region killed ¹ ² | `kill-eu`, ... | 600 | 260 to 323 |
| Paused ¹ ² | `pause-eu`, ... | 600 | 259 to 329 |
| Cut off ¹ ² | `cut-eu`, ... | 600 | 315 to 394 |
| p99 with a region gone, worst second ¹ ² | the same | 170 | 116 to 168 |
| Slowest pop elsewhere as it returns ¹ ² | the same | 250 | 129 to 209 |
| Resident memory over the data in `mixed` | `mixed` | 1.25 | 1.15 (219 MB for 190); 1.19 with a hot queue |
| Resident bytes for a 116-byte key and value ¹ | `small-keys` | 250 | 210 |
| 240 nodes: ready ¹ | `idle-240` | 60 s | 2.6 s |
| 240 nodes: idle ¹ | `idle-240` | 4 cores | 2.3, of which the proxies take 0.4 |

Rows marked ³ are three runs of 4 to 7 s at about `a186374`.
The faults hit each region in turn, at 25,000 pops a second and not at the most that a list can take.
Rows marked ² ran once, with two other four-node clusters on the machine. So did these, at 25,000 pops/s:

| Network ¹ ² | Name | p50 | p99 |
|---|---|---|---|
| All pairs 60 | `rtt-60` | 64 / 64 / 64 / 64 | 95 / 68 / 78 / 68 |
| All pairs 150 | `rtt-150` | 155 / 155 / 155 / 155 | 159 / 163 / 160 / 162 |
| The default, doubled | `doubled` | 224 / 224 / 285 / 304 | 243 / 243 / 303 / 322 |
| The default, with up to 10 ms of jitter | `jitter` | 120 / 120 / 151 / 160 | 130 / 154 / 188 / 164 |

At `bc5867a`, in three 12 s runs in turn with `3b7de22`, `closed` had a p99 of 118 / 118 / 148 / 157 twice or
better and 122 / 120 / 150 / 158 once, against 122 / 121 / 153 / 161 at worst. `open` was at most 116 / 116 / 146 / 156.
The two loads together took 17% more CPU than before the gateway had its thread.

### Half a million pops a second

The target is 500,000 pipelined pops a second from one list for 60 s, with matching pushes, under 1% nil,
and a p99 under 250 ms. [The journal](two-sides.md) has how it was reached.

| `peak`, on a machine that ran nothing else | Pops/s | p99, worst of three | Slowest pop | Nil or refused |
|---|---|---|---|---|
| **60 s, at `5b99b22`** | 499,923 to 500,463 | **137 / 140 / 170 / 174** | 204 | none |
| 60 s, at `f3fe161` | 499,404 to 500,812 | 141 / 141 / 171 / 176 | 218 | none |
| 60 s, at `3b7de22`, in turn with that | 499,290 to 499,988 | 403 / 439 / 427 / 446 | 777 | none |
| 15 s, at about `a186374` | 498,767 to 501,133 | 141 / 138 / 180 / 176 | 197 | none |
| 18 s, at `3b7de22`, with one loop | 493,648 to 500,035 | 889 / 818 / 1110 / 1128 | 1,995 | up to 1.1% |

It needs about eight free cores and 500 MB/s of disk for all four nodes. A fresh virtual machine's memory was
written once beforehand, since it stalls on every page that it touches for the first time. On a machine whose
cores and disk were shared with builds and tests, one of five 60 s runs at `5b99b22` met the target:

| Cores busy, of 32 | Pops/s | p99 | |
|---|---|---|---|
| 16 | 500,589 | 140 / 143 / 169 / 182 | |
| 17 | 499,458 | 227 / 170 / 179 / 318 | |
| 29 | 500,044 | 283 / 252 / 289 / 247 | |
| 28 | 494,306 | 846 / 995 / 403 / 615 | 1.2% nil; 2.7% of pushes refused |
| 12 | 481,944 | 598 / 538 / 445 / 489 | 3.6% nil; 5.3% of pushes refused; syncs of up to 226 ms |
| 13, `peak-tls` | 499,622 | 211 / 163 / 192 / 200 | a 20 s run with 26 busy had 225 / 219 / 220 / 244 |

On that machine, `capacity` carried 868,000 and 889,000 pops a second for 4 s on a RAM disk. And at 500,000,
two regions for each fault, a run each (`peak-kill-eu`, ...):

| Slowest pop elsewhere | Until the region is back | As it returns |
|---|---|---|
| Killed | 306, 313 | 208, 369 |
| Paused | 305, 304 | 262, 237 |
| Cut off | 337, 336 | 219, 218 |

So 600 ms holds at the peak, and 300 does not quite. Nor does 250 ms during a rejoin, in two runs of six.
The cause is the disk that the four nodes share. On a machine that ran nothing else, nine of ten rejoins (one on a RAM disk) from about `2790994` to
`9b83d2e` took 175 to 243 ms, and one 256 ([the journal](starved.md)).

### Against the baseline, near the most that a list takes

At `360e015`, three runs of each in turn, on another 32-core machine. Each cell is the worst of the three.

| | Baseline | `360e015` |
|---|---|---|
| `open`: p99 | 120 / 122 / 151 / 159 | 116 / 116 / 147 / 156 |
| `open`: p99.9 | 131 / 133 / 163 / 168 | 117 / 117 / 148 / 157 |
| `kill-eu` at 400,000 pops/s: slowest pop elsewhere until eu starts again | 628 | 472 |
| The same, over the whole run, so with the rejoin | 1,350 | 557 |
| `cut-us-east` at 400,000 pops/s: slowest pop elsewhere | 1,200 | 534 |

So 600 ms holds at that rate too, but 250 ms during a rejoin does not. The last three rows add
`--bench '--rate 400000 --workers 400 --pipeline 50'`.

At `a28ced4` and that rate, in three runs, the slowest pop elsewhere took 301 to 303 ms when eu was killed and
338 ms when us-east was cut off. As they returned it took 192 to 219 ms four times, and **268 and 329 ms** in the
other two ([the journal](rejoining.md)). At `5c37846`, once each: with a 256 MiB log and 2 GB
nodes it took **257 and 260 ms** in rejoins during checkpoints, and after a heal us-east's p99 was **22%** above
that before it, against a target of 10%, all from the first two seconds ([the journal](healing.md)).
Most of that was mended in `6679214`: the worst second fell from 175-179 ms to 128, 129 and 167. The full
test has since run only once, on a busy machine, at 9.7% ([the journal](catching-up.md)).

### Reads in `mixed`

The target is p50 0.5 and p99 3 ms, at 100,000 ops/s on 16 nodes. Runs of 6 s, old and new in turn:

| | p50 | p99 | The generator's own p99 lag | Cores in nodes |
|---|---|---|---|---|
| `mixed` at `ce0402e` | 0.23, 0.21, 0.20 | **1.33, 0.67, 0.57** | 1.0, 0.3, 0.3 | 16.2 |
| At `3b7de22`, which never spins | 0.38, 0.40, 0.39 | 1.08, 1.52, 1.66 | 0.5, 0.9, 0.9 | 11.5 |

The tail follows how busy the virtual machine's host is, and here it was quiet. On a busy host, nodes
that did not spin had p99s of 5 to 56 ms; [the journal](pacing.md) has why. The new default
has not met such a host.

Beside other work on the same shards, one run each, just before `eb53c8c`:

| | Beside it | Read p50 / p99 | |
|---|---|---|---|
| `mixed` | nothing | 0.20 / 0.67 | write p99 159 |
| `mixed-hot` | 5,000 workers on one list | 0.23 / 1.48 | pop p99 121 / 121 / 151 / 159 |
| `mixed-hot-key` | 140,000 more reads a second of the hottest key | 0.27 / 2.50 | write p99 161 |
| `mixed-large` | 1 MB values: 59 written and 534 read a second | 0.22 / 1.60 | write p99 160 |
| `open-large` | the same, with 844 read, on the hot queue's one shard | | pop p99 121 / 123 / 153 / 160 |

So such neighbours cost reads one or two milliseconds at p99, within the target. No lane was sealed.

## Targets that were missed

**240 nodes at pop p99 220 ms**, under `mixed` at 150,000 ops/s and a hot queue, from 36,000 connections,
with 40 million small keys. The load takes 25 of the 32 cores, so the result follows what the virtual machine's host
takes away. It is met while that is under about one core. Runs of 10 to 15 s, on memory that was touched beforehand:

| `load-240` | Commit | Pop p99 | Cores withheld by the host |
|---|---|---|---|
| Direct, right after loading | `d043670`, before a rebase | 187 / 183 / 202 / 203 | 0.4 |
| The next run, while being profiled | the same | 203 / 225 / 227 / 263 | 0.5, and 1.9 in its worst second |
| Direct, right after loading | `2790994` | 185 / 191 / 202 / 207 | 0.9 |
| Direct, after a restart | `2790994` | 159 / 159 / 188 / 195; 156 / 157 / 193 / 189 | 0.8; 0.1 |
| The same | `9b83d2e`, before a rebase | 156 / 156 / 185 / 194; 216 / 223 / 244 / 257; 902 / 848 / 755 / 895 | 0.1; 1.8; 3.4 |
| Through [a grid](grid.md), since removed, with 1 million keys | `1365b3e` | 184 / 186 / 213 / 219; 207 / 211 / 239 / 243; 339 / 373 / 381 / 399 | 0.4; 2.4; 3.6 |
| The same | `aa15089` | 176 / 178 / 212 / 222; 226 / 232 / 253 / 248; 320 / 326 / 346 / 373 | 0.2; 1.4; 3.5 |
| The same, taking the grid less readily | `1b5d80f`, less two gateway fixes | 172 / 172 / 204 / 215; 239 / 231 / 245 / 264; 298 / 300 / 295 / 415 | 0.6; 2 or more; not kept |

In the three runs of the fifth row, eu's 60 nodes were then killed. The slowest pop elsewhere took 506, 498 and 783 ms, against
a target of 600. **As they returned it took 1.2 to 1.4 s, against 250 ms**, and none was refused. At `2790994` those were 460 to 510 ms,
and 1.4 to 2.6 s with up to 32,000 refused. No job was lost or repeated. [The journal](starved.md) has more, and
[earlier runs](pacing.md). `waybill check --shards 60 --duration 45s` passed. ¹

**CPU for a read of a local key, at most Redis's.** It is less when pipelined, and otherwise 1 or 2% more,
which is far inside the noise. Microseconds, from `scripts/measure read-cpu` at `e0f0b99`: the median and
range of five runs in turn.

| | Waybill | Redis 7.0 | Ratio |
|---|---|---|---|
| 50 connections | 12.9 (10.8-14.6) | 12.8 (10.7-14.4) | 1.01 |
| 50, pipelines of 32 | 1.15 (1.02-1.43) | 1.54 (1.15-1.68) | 0.75 |
| 1 connection | 55.4 (46.3-57.7) | 54.2 (51.1-55.7) | 1.02 |
