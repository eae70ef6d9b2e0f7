# Past the target

An independent test pushed real processes of `c9ae3623` past their peak. Reads, hot keys, large shards and long backlogs held.
Writes did not level off: at twice its peak the whole job did a quarter to two thirds of it, and at ten times almost nothing. No job was lost and no answer was wrong.
One run's judge counted duplicates, which was [its own fault](bugs/the-benchmark-saw-a-moving-job-twice.md). `scripts/collapses` has the cases that still fall.

## Method

The cluster was `waybill local up --shards 3` with default settings, on five cores unless a row says otherwise, and with its folders in memory. The loads had two other cores.
**The machine was shared.** Compilers ran on the same cores, and the host withheld up to 40% of them, so compare a figure only with the peak beside it. Rows with a star had four or five cores for nodes and loads together, or four and one.

A surge lasts 12 to 15 s. A *light job* of 300 or 500 a second runs before, during and after it, with its queue in the same slot (`--hot-tag q`). Its p99 alone is about 0.6 s.
*Recovery* is the time from when the surge's clients leave until the light job has no failure and its writes take under a second, read from a timeline of whole seconds. *Errors* are `TRYAGAIN` and `UNKNOWN`. The latter include what was unanswered when the clients left.
Each row is one run unless it gives a range or a count. `waybill bench` checked its answers and accounted for its jobs. Of the other clients, only the readers of large values and the callers of scripts checked theirs.

## The table

| Load: `waybill bench ...` | Offered, a second | Useful work, a second | Errors | Recovery |
|---|---|---|---|---|
| `whole-job --closed` | The peak | 6,200 to 8,600 | None | |
| `whole-job --rate N` | 0.7 times | All | None | At once |
| | Twice (9 runs) | **2,000 to 4,200**, and falling as it lasts | As many as 250,000 pushes and 5,600 bookings | 1 s |
| \* | Ten times (2 runs) | **800 to 1,100, and 0 to 120 at the end** | 1.7 million; 34 to 42 seals | **4 to 6 s** |
| \* With `--enqueue multi` | Ten times | **1,000, with seconds of 30** | 850,000 | 2 s, and 8 for the backlog |
| Twice for 45 s, with a kill and a cut | 16,000 | **1,800** | 930,000 pushes | Not timed |
| `whole-job --tagged --route direct` | Twice 9,800 | **5,000**, steadily, while 17,400 pushes are accepted | None | At once |
| \* | Ten times | **3,800** | 1 million unanswered | No failure, but slow for **over 10 s** |
| `whole-job --closed --count 10` (3 runs) | Flat out | **1,900 to 4,200**. With `--tagged`, 14,900 | 150,000 to 320,000 pushes | |
| \* `whole-job --workers 14000 --producers 2000` | 3,000 | All, at a p99 of 1.8 s | None | |
| With `--closed` (3 runs) | Flat out | **2,500 to 3,100**, where 5,000 workers do 6,000 to 7,200. With `--tagged`, 13,300 | 10,000 to 67,000 pushes. Bookings take up to 14 s | |
| \* `hot-queue --workers 14000 --closed` | Flat out | 53,500, at a p99 of 387 ms | None | |
| `hot-queue --pipeline 10 --producers 2000`, two shards on three cores, `--closed --workers 6000` | The peak | 115,000 to 143,000 | None | |
| With `--workers 2000 --backlog 300000 --rate N` | 0.6 times | All | None | At once |
| | Twice or a little more (2 runs) | **8,000 to 27,000** in the worst second | 3.9 to 5.1 million. **216,000 to 262,000 jobs in the ledger** | 2 to **6 s** |
| With `--route direct` | The same (2 runs) | **None** in the worst second | 5.5 to 6.7 million. **80% of popped jobs in the ledger** | 1 s |
| On the plain address. The generator was full too | Ten times | **2,400** in the worst second | 28 million; 384,000 in the ledger | **Over 17 s** |
| \* `dispatch --lists 1000 --workers 5000` | 3,000 | 2,900. Each list's five workers are the limit | None | |
| \* | 40,000 | 2,500 | 340,000 | Not timed |
| `whole-job --closed`, with `--shards 16 --inside-rtt 5 --inside-jitter 4` | The peak | 4,400 | None | |
| With `--rate 9000` | Twice | **1,500** | 120,000 pushes | 2 s |
| `hot-queue --take booking --backlog 4000000 --job-bytes 64 --closed`, with eu killed and started | Flat out | 9,200 to 12,400, in 420 MB | Those of a dead region | Not timed |

| Beside the light job at 500 a second | Their useful work, a second | The job's | Its errors | Recovery |
|---|---|---|---|---|
| \* 3,000 clients on a hot key in its slot, a tenth of them writing | 55,000, which was the generator's limit | All; p99 1.3 s | None | 2 s |
| \* 2,000 in `MULTI` with one hot counter and a key in another shard | About 1,000, with 5,300 errors in all | All; p99 2.8 s | None | 2 s |
| \* 2,000 in `MULTI` on three hot counters | About 2,700 | All; p99 1.4 s | None | At once |
| 2,000 that pipeline 300 reads and writes across shards | 200,000 | All; p99 1.5 s | None | 3 s |
| 3,000 that connect for each write | 2,700 | All; p99 0.6 s | None | At once |
| \* 3,000 that read 400 kB | 1,000 | All; p99 1.5 s | None | At once |
| 24 that write 400 kB; \* 200 | 98; 300 | All; p99 0.6 s; 4.3 s | None; 76 | At once |
| 3,000 that do, on all nodes (3 runs) | 300 to 740 | **60 to 125**; p99 12 to 14 s | 1,500 to 2,600 | 1 s, and 3 or more for the backlog |
| \* 3,000 that do, on one node | **None** after 3 s, as is known | All; p99 1.0 s | None | At once |
| 100 that call a script of 1 ms | 270 | All; p99 0.9 s | None | At once |
| 2,000 that do (2 runs) | 420 to 500 | **125 to 160**; p99 7 to 11 s | 200 to 530 | 1 s, and 3 for the backlog |
| \* 12 producers that pipeline 10,000 jobs each, and then die (2 runs) | 10,000 jobs | All but those of one or two nodes | 900 to 1,100 | **Over 12 s** |

| One shard of 3.0 GiB, not 25 GB. Two replicas are on a disk. The job runs at 1,000 a second | The job | Other |
|---|---|---|
| `mixed --keys 400000 --preload only`, in 37 s and five checkpoints | All but 231 bookings; p99 2.2 s; **450 errors** | At most 3.7 GB resident, and 5.0 on disk |
| `mixed --preload no --uniform --writes 100 --rate 20000`, for 110 s | All; p99 0.5 s; no error | No write failed. No checkpoint fell due |
| A restart of eu under both | The same | Votes in 2.5 s, and is current in 13 |
| A rebuild of eu under both | All; p99 0.73 s; no error | 22 s |

| ap is cut off under `mixed --small-keys --only ap --hold 900 --writes 100`, with two shards | They drain at | Held writes refused | The slowest pop elsewhere; failed |
|---|---|---|---|
| 30 s, 2.7 million writes, five cores | About 100,000 a second | **293,000** | **642 ms**; none |
| 60 s, 2.7 million, two cores for everything | About 18,000 | 12 | 563; none |
| The same, with 45,000 held whole jobs from 100 producers | **Nothing for 20 s** at one node, amid 81 seals | **205,000** | **1,046**; none |
| Ten minutes, 2.9 million and 45,000 jobs, on two cores that compilers also used | **About 2,000**. Over 90% were unanswered 3 minutes later | **61,000** | **1,184; 18** |

The largest node took 830 MB in a cut, and 1.6 GB under the hot queue's surge. Both levelled off or fell with the load, but no surge of pops lasted over 12 s.

## The collapses

| Trigger | Effect | Remedy |
|---|---|---|
| A pipeline of thousands of jobs is refused, or its producer dies | Its node answers nobody for 25 s for 10,000 jobs | Send fewer at a time, or give the hashes one `{tag}` |
| Workers take ten jobs at a time, or are 14,000, while CPU is short | Fewer jobs are booked than with single takes or fewer workers, down to a quarter | Give the hashes the queue's `{tag}` |
| Producers offer twice the jobs that the cluster can book | Pushes crowd out bookings, which fall to half or a quarter | Slow the producers |
| Pipelined pops and pushes at twice a shard's peak | Pops fall to a third or less, and most popped jobs are also listed in the ledger. After ten times the peak, errors last for over 17 s | Send less, or lease your jobs |
| Thousands of clients write values of 400 kB, or call scripts of 1 ms | Small writes to those shards wait for up to 12 s, and the job falls to a quarter | Fewer such clients, or `rebalance --isolate` for the scripts |
| Millions of held writes drain, most of all beside held jobs and on few cores | Up to a tenth get `TRYAGAIN`, the rest can take minutes, and pops elsewhere take over a second | `WB.WRITES STRICT`, and retry |

Of the remedies, only the tag, less load and fewer clients were tried.

1. **Refusals were quadratic.** Each refused push looked at every slot with a failed save (`Fences::stops_behind_save`). 10,000 jobs took 22 s of CPU, and 0.1 s with one tag. That was half of the nodes' CPU at ten times the peak.
2. **Bundles were built and thrown away.** `send_parts` parsed a connection's bookings, found no room in the window, and did so again at each dispatch. That was about half of the CPU under `--count 10`. It may be [the run that fell to 22,300](where-the-time-goes-on-one-machine.md#the-collapse).
3. **A turn is a whole write, whatever it costs.** By the code, only takes have a line of their own at a full window. A booking waits behind every producer, large value and script, for as long as the shard commits anything. This was not measured apart.
4. **The hot queue's fall was traced only in part.** A later profile was flat: 45% in the gateways, which parse and refuse, and 10% in settling the ledger. Pops go first, so pushes starve and the list empties. Turns took 0.2 to 1 s, the nodes counted 340,000 commands a second, and under 1,000 pops succeeded. So refusing seems to take the thread.
5. **The heal was not traced.** `Pipeline::join_round` was 18 to 20% of the returning nodes' CPU.

## After the first fixes

Each is one run, of a build with the fixes up to about `d7ead79d`. The ten-minute cut and the 400 kB values on one node were not run again.

| Load | Before | After | Mended? |
|---|---|---|---|
| A refused pipeline of 10,000 jobs | 22 s of CPU | 0.2 | Yes |
| The light job beside 2,000 callers of scripts | 125 a second | All; p99 3.5 s. The scripts fell from 420 to 240 | Yes |
| Beside 3,000 writers of 400 kB | 124 | 382, and no error. Bookings still take up to 11 s | Partly |
| `--count 10`, as a share of single takes | 27% | 89%, with 49,000 failed or unanswered pushes | Partly |
| 14,000 workers, as a share of 5,000 | 34% | 85%, with 19,000 | Partly |
| The whole job at twice its peak | 27% | 50% | No |
| At ten times | Under 5% at the end | 12% at the end, and normal after 3 s | No |
| The hot queue at twice its peak, on the direct route | Seconds with no pop | 34%. The list is empty, since pushes starve. 97,000 jobs in the ledger | No |
| Held writes refused after a cut of 30 s; the slowest pop elsewhere | 293,000; 642 ms | 22,000; 477 | Partly |

## Leads

- After a surge of pops, one producer of a light queue had all its pushes refused until its run ended, 2 to 3 s after the others had recovered. A fence may renew itself.
- A bulk load by 32 connections made the job's reads fail, 59 times, in one shard.
- With a longer line of large writers, a booking would outlast its lease of 30 s, and every job would be done again.
- Not tried: a checkpoint under scattered writes, a shard of many small keys, over 16 shards, a surge of minutes, workers that wait on 1,000 queues each, gateway-only nodes, TLS, narrow or lossy links, ten times the hot queue on the direct route, and the cut of ten minutes on quiet cores.
