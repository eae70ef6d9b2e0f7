# Pushes and pops keep in step

**Decision.** While load makes a shard's commits late, each job that a gateway's clients take earns it credit for one push, or for one pop that does not block while those find nothing.
**The target is still missed**: at twice its peak the whole job does 50 to 79% of it. This goes on from [past-the-peak.md](past-the-peak.md).

## What the traces showed

1. **The window does not bind on nodes that are short of CPU.** It had 60 kB of 330 in flight, since late turns are excused. So no share of it could hold pushes back.
2. **A producer that falls behind takes costlier routes.** Its jobs go as bundles, whose pledges lapse when a commit takes 0.7 s, and then as convoys. Most first refusals were of a decision whose parts had used up its time.
3. **A turn reads several times as many pops as pushes**, so a bare queue runs empty.
4. **With late turns excused, commits were allowed 950 ms**, and reached 1.6 s.

## The design

Credit is in `shards/balance.rs` and `pipeline/credit.rs`. In a crowd a producer's turn is for one job, which needs no bundle, and the rest stays in its socket. Writers' sockets get more of a turn while pops find nothing.
A pop that has grown too old in its socket is refused under overload. Connections whose pops were refused stand last, so that others get all of theirs. No excuse lets a commit take over 750 ms, or 200 more than is allowed.

## Results

`scripts/collapses` on seven cores, three runs each. The first two columns ran in turn, and the host withheld cores in their later runs. The third ran alone.

| Share of the peak, % | Before | First version | With the backlog rationed too |
|---|---|---|---|
| `job-twice` | 42, 50, 93 | 74, 49, 69 | 59, 79, 50 |
| Its `UNKNOWN`s | 1,586, 137, 0 | 0, 10, 4 | 87, 0, 5 |
| `job-ten-times` | 25, 25, 36 | 36, 31, 39 | 33, 44, 51 |
| Its `UNKNOWN`s | 4,032, 8,168, 1,900 | 3,331, 664, 1,916 | 1,026, 357, 30 |
| `queue-twice` | [Not judged](bugs/the-benchmark-saw-a-moving-job-twice.md) | 114, 58, 85 | 28, 113, 70 |
| Its ledger, thousands | 307, 478, 427 | 109, 302, 221 | 386, 140, 345 |
| `queue-twice-direct` | 61, 50, 62 | 68, 32, 65 | 36, 47, 36 |
| Its ledger, thousands | 129, 21, 9 | 179, 224, 282 | 250, 68, 255 |
| Its recovery, s | 8, 7, 0 | 0, 1, 0 | 2, 0, 0 |
| `ten-at-a-time` | 153, 117, 92 | 156, 130, 74 | 100, 122, 149 |
| Its `UNKNOWN`s | 14,764, 17,153, 12,131 | 900, 871, 3,768 | 1,925, 786, 5,129 |
| `many-workers` | 123, 109, 105 | 122, 99, 50 | 86, 105, 106 |
| Its `UNKNOWN`s | 537, 2,538, 7,228 | 106, 349, 584 | 470, 207, 124 |
| The job's p99 at 5,000 a second, ms | 343, 348, 370 | 347, 386, 362 | 344, 345, 358 |

In the third column a shed connection's socket was read last for 10 s. We blame that for the bare queue's fall, and took it back: any write that is sent ends it, as a pop did in the second. **That last step had only one run**, of a test build on a shared machine: `queue-twice-direct` did 43%, with 103,000 jobs in the ledger. So it is not shown to have helped.
Against a modelled shard of 1,000 ops a second, workers beside a flood get 440 jobs a second and not 246, and polls 469 and not 88.

**The cost.** On the direct route the bare queue does less than before: 32 to 68% of its peak, with a median of 43, against 50 to 62%. We have not traced that. There, pops that used to wait in their sockets are now refused, and more jobs beside them are listed. Producers wait for seconds, as do light ones in their line.

### The final code, in turn with the code before

A quiet machine ran four cases side by side, on seven cores each, and then the job on all its cores. Each cell has three runs.

| | `90fc345c` | `c317b8d0` |
|---|---|---|
| `job-twice`, % of the peak | 44, 30, 33 | 86, 89, 57, with no `UNKNOWN` |
| `queue-twice` | 38; twice its judge objected | 43, 55, 42, with 99,000 to 128,000 `UNKNOWN`s |
| `queue-twice-direct` | 37, 50; once its judge objected | 40, 70; once its judge objected |
| `heal`: held writes refused, thousands | 646, 631, 553 | 0, 1.6, 0 |
| Its slowest pop elsewhere, ms | 860, 641, 675 | 375, 422, 447 |
| 5,000 jobs a second: the p99 of the median second; of the worst, ms | 358, 331, 351; 636, 334, 369 | 327, 327, 334; 338, 328, 335 |
| Flat out: thousands of jobs a second; the worst second's p99 | 16.0, 15.0, 15.9; 1,135, 1,180, 1,019 | 16.7, 16.4, 15.9; 899, 1,077, 1,035 |

So the whole job has gained. The bare queue shows no clear change either way, and these runs did not count its `UNKNOWN`s before.

## What failed

- A smaller share of the window for pops that find nothing. The window was not full.
- Letting polls grow as soon as they found jobs. The list ran empty every 3.5 s.
- Credit beside pushes of 10 kB. It delayed pops at a heal, and left disks idle. So pops must be a sixteenth of the bytes.
- Counting the pushes that were offered. At ten times the peak, workers then looked too few to wait for.

## What is left

Credit comes only after two periods with late commits, and starts anew 10 s after the last. A gateway without workers earns none, and so is not held back. A refusal still costs nearly as much as an answer.
