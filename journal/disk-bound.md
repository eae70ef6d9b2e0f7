# Keeping the disk in bounds, and a restart that took 20 GB

The promise is twice the data plus `log_size`. Nothing enforced it: a bulk load left 3 GB of log against
1 GiB, and we had chosen that over stalling every pop for the length of a checkpoint.

## What needs a limit
At its fullest the disk holds the old checkpoint, the new one, and the log since the old one. In a bulk
load that log is new data, which the old checkpoint lacks. So the sum is within twice the data, however
long the log: the case that we knew of broke no promise. Only writes that *replace* data can. A limit on
the log itself would have tied a 5 GB load to ten checkpoints of 2.5 GB on average, for nothing. The log
may therefore take its limit plus whatever the data has grown by since the last checkpoint.

The reverse case did break the promise, and no one had noticed: after `FLUSHALL` the old checkpoint stayed
until enough was written to bring on another. Deleted data now counts towards the next one.

## Where to push back
Weighed on paper:

| | |
|---|---|
| Stop at the limit | Every write stalls until the checkpoint ends. |
| Each replica holds back its own gateways | The region with the slowest disk is starved, while the others fill its log. |
| Any replica can slow the whole shard | One slow disk sets everyone's pace. |
| **Each replica puts off its peers' envelopes** | Chosen. Commits go at the pace of the third-fastest disk of four. |

While a checkpoint is written, the log's room is handed out in step with its progress, so writes slow
evenly. Commits take longer, and the gateways' windows, which were built for overload, do the rest. The
checkpoint drops its own pacing only while the log is about to be held up; before, it ran flat out from a
fixed mark on. A replica that the others outrun has its lane sealed, so that its region writes at their pace.

The test on real processes, with 30 MB of data and 2 MiB of `log_size`, failed at first, by up to 680 KB:

- A segment that a large write had stretched was kept for a whole round if the checkpoint fell on its end.
- Each of the two manifests restates the writes that were in flight. They now count, up to a third of the
  limit. They cannot count in full, since they are applied only once more has been logged.

It still failed by 84 KB with 400 KB in flight. Some condition of that kind is unavoidable, as one value may
be larger than `log_size`. The guide asks for under an eighth, and the test now keeps to that. Without the
limit it is over by 1.1 MB.

With under an eighth in flight, that test was once over the bound by 25 KB, at a load of over 100 on 32 cores. In 24 further runs under
such a load it stayed 34 to 325 KB under. Delaying each checkpoint by 1.5 s brought 12 runs to between 19 and 258 KB under.

- Our first guess was that a late checkpoint finds no room for what it restates. With that room set aside, one run of 12 was still 26 KB over, so we dropped the change.
- The budget counts frames, and the disk holds files. A segment that large frames have stretched to nearly twice its size is kept as a spare. Small frames then
  close it at the usual size, and the rest of the file counts for nothing. A test of the store alone shows it: a full log took 2,174,856 bytes, with a `log_size` of 2,097,152.
  A finished segment is now trimmed to what it holds.

The second is enough to explain the excess, and needs a full log, as an overloaded machine gives. But we did not list the files of a run that failed.

## The restart
Four nodes pinned to two cores each, `mixed --keys 660000`, and one killed just after the load, with 2.3 to
3.9 GB of log. One run each.

| | Peak resident memory, for 5.0 GiB of data |
|---|---|
| At first | 19.9 GiB |
| No checkpoint until the log is replayed | 7.3 GiB |
| And the log read into mapped memory | 5.1 GiB |

The long log brought on a checkpoint at once. A checkpoint restates every unapplied envelope, which was
the whole log, and made several copies of it on the way. We had timed this very restart before, on a machine
with memory to spare, and never looked. The second row is the allocator, which keeps freed memory for 20 s.
The other nodes stayed under 5.2 GiB through the load, their checkpoints, and lending their state to a rebuild.

## The troughs that rose
In [30 minutes of churn](checkpoints.md) the disk's low points had risen from 183 to 228 MiB.
`scripts/measure churn` now shows what the disk holds. It also showed that its own stream of `WB.ONCE` ids
had been dying in the first minutes, when `redis-benchmark` drew an id twice and got an error.

With that mended, at `a28ced4` and in MiB:

| Minutes | Data | Memory | Disk | Checkpoint, between two |
|---|---|---|---|---|
| 1-6 | up to 226, as the ids fill their 5 minutes | 316-505 | 164-645 | 151 |
| 7-12 | 226-227 | 460-527 | 646-684 | 169 |
| 13-18 | 224-226 | 466-529 | 684-782 | 169 |
| 19-24 | 223-226 | 471-528 | 684-821 | 168 |
| 25-30 | 226-228 | 471-538 | 684-849 | 169 |

Nothing grows; the bound is 1,476. The disk no longer has troughs, since spare segments keep the log's room.
No job of 4.1 million was lost, repeated or left unclaimed. In a run before the mending, the checkpoint stepped
from 154 to 178 MiB with the data steady at 155 and the ledger empty. That leaves dead bytes in packs, which
are capped at 64 MiB. The old rise of 45 MiB fits that, but we cannot go back and look at its files.

## The slowest pop, with a small log
`scripts/measure checkpoints` with its 256 MiB log, cut to 100 s, at `5c37846` on a quiet machine. One run. A
2 GB checkpoint took 9 to 10 s and came every 25, so one overlapped each rejoin. The slowest pop took 236 ms
before any fault, 257 during the restart and 260 during the rebuild, with a p99 of 157 to 161. That narrowly
misses 250. The earlier 814 ms came from a busy machine, so the difference says little about the code.
