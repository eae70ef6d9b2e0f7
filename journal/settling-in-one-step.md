# Settling in one step

Its reprieves, and most of what it left open, have since been [replaced](ending-on-time.md).

## The problem

[Lives by stopwatch](lives-by-stopwatch.md) took two rounds for a late write. A repayment was logged, the replicas credited it to their words, and only then could a quorum be free of debts and settle.
One repayment could be under way at a time. Under jitter new debts came faster than that, settling trailed by 2 s, and the gap rejected every batch. It had had [four fixes](repayments-under-jitter.md).
The last, the sweep, put lives off that were owed nothing. A replica that was away also forgave its wall clock 25 ms, which ended a life up to that early.

## The choice

An envelope's timing says when half of the replicas had each recent envelope, and how much is written off in all. Both are absolute, so every envelope can say them, nothing is credited, and there are no rounds.
A life that is not settled yet does not end, so neither the gate nor a gap is needed to protect it. [The design](../docs/internals/expiry.md) has the rules.

| Option | Why not |
|---|---|
| A fifth fix to the proposer | Each had removed one way for two rounds to fall behind, and left the two rounds. |
| No life ends unsettled, however brief, and no gate for late writes (not run) | The log cannot settle in under a trip. With no fault, reads of such keys would wait, and each write would be put off several times. |
| The age stands at the first unsettled end (not run) | One late write would make every other life late. |
| Apply the batches of a gap by the age that stands still (not run) | The first write after an outage would find a lock that is long over. |
| Time arrivals by the horizon (not run) | An acknowledged write would be put off by any outage that stops the others' horizons. |
| Put off a whole envelope when one of its lives is about to end (not run) | A lock of 300 ms would move the dates of the hour-long lives beside it. |
| Raise any expiry that lies in the range of a put-off, and keep no record of shifts (not run) | A failed `SET NX` lists a life too, and would lengthen the holder's. |

## What went wrong on the way

| Fault | How it showed | Cure |
|---|---|---|
| A wall clock that was set back across a restart made a debt to ages that the log had already reached | Stormy seeds 24 and 38 stalled for 10 and 22 s, since the write-off lay behind the gate | No replica's stopwatch is behind a finding that it has seen |
| Write-offs lost their second of grace, which seemed needless | A node woke from a freeze and heard one peer before the others. Every life was 60 s longer | The grace is back, unless all are heard |
| The gate trusted a peer's applied time, which in an idle shard follows the horizon ungated | Found by reading, after a test had seemed to show a life of 50 ms ending 44 ms early. That test was wrong: it read between two writes | It trusts the last applied stamp |
| Three replicas of four whose clocks both gained in steps of 100 ms were borne out by their regions, which had followed their time | Lives ended 52 s early, though those were 3 nodes of 12. The test had passed by chance, and now failed with the old design too | A replica takes back what its wall clock has gained on most of the cluster's, and says nothing until it has checked 4 s or more of long turns. The first try lacked the silence, so a finding came first. The second silenced sound replicas too, by counting short turns |
| Time that a stopwatch took back was also taken from envelopes that had come since | In stormy seed 44 a brief life seemed to have come 20 s in the future, and held its shard until then | No arrival is later than the present |
| A stopwatch saved up credit while its cluster clock was pulled back | Three fast nodes then hid a leap of 7 s | Credit is at most 25 ms |

## Measured

One shard in four regions, with real processes and local reads, 2,000 `SET`s a second with lives of 10 to 1,500 ms, and a queue. Both builds ran side by side, on a machine with four times as much work as cores.
Each number is one fault or one run. The changes were made together, so none was measured by itself.

| | Before | After | After, on two cores |
|---|---|---|---|
| Seconds to the first write after a cut of two regions from two, of 1, 6 and 6 s | 2.49, 2.11, 2.06 | 0.73, 0.51, 0.60 | 0.67, 0.62, 0.55 |
| The same after 6 s of 300 ms of jitter and 5% loss | 0.88 | 0.51, 0.61 | 0.45 |
| Errors in 26,500 calls during that jitter | 12,356 | 6,106, 6,668 | 1,618 |
| Median of a `SET` during it, failures included, in ms | 1,401 | 2,389, 2,042 | 2,756 |
| Errors in a kill and in a polite restart of a region | 0 | 0 | 0 |

The errors that remain are the gateway's admission and timeouts. With lives of an hour there were 7,485. No probe saw a key end early, or outlast its length from its reply.
In the simulator, 300 ms of jitter fails no write and delays none beyond 2 s, with lives of up to 100 ms, 1.5 s or an hour. Throughput was not measured.

## The seeds that ended lives late

| Kind | Verdict |
|---|---|
| 5 to 23 s late, in shards of two whose disks were replaced in turn (39800457, 39800891) | No disk is left that can tell the write from a frozen machine's. The judge now knows that limit, by which replicas kept their disks. |
| Put off by under 30 ms with no fault (39800437, 39800493) | The write did reach its second replica over 25 ms late, in one case behind a batch interval of 24 ms. Its life still began before its commit, and the judge now demands just that. |
| Dates moved by 60 ms (39800876) | Two regions' wall clocks differ by 30 ms, and the machines were replaced in turn. A new disk cannot tell that difference from a leap. Forgiving it was what ended lives early. |
| Put off by 15 s to 3 days (stormy 261 and 349) | Most clocks gained that much while a write was under way. The judge had looked for the gain in too short a stretch. |

The seeds from 39600000 were not replayed, since they need their old commit.

## What is left

- A brief life that came late holds its shard, pops included, for up to its length. That is under 250 ms.
- With 300 ms of jitter, 6 of 7,288 reads found a life of 300 to 1,000 ms up to 42 ms after its length had passed since its reply. Slow settling is the likely cause. The test has lives of 700 ms or more, and finds none.
- With local reads over short links, no witness stops a freeze of under 25 ms. A tolerance of zero would, at the price of putting off many lives by a millisecond.
- A process that restarts on a machine that did not could count the stop by `CLOCK_BOOTTIME`. That is not built.
