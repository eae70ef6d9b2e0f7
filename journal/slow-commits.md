# A slow commit is not always a queue

**Decision.** A replica finds out when commits are late for a reason that no smaller window cures, and tells its gateways and its peers a *base*, of at most 500 ms.
All gateways allow their 200 ms of queueing on top of that. This mends a part of [what admission left](admission.md#what-is-left).

## The problem

[Loading 300 GB stopped](bugs/one-slow-commit-refused-a-whole-line.md) on idle machines. A gateway's window shrinks at every commit of over 350 ms. If slow syncs or starved peers are the cause, commits stay as slow, and it ends at one write for each commit.

## The design

Each second a replica takes the bytes that its shard has committed, and the mean time of its own lane's commits. Behind a queue, smaller windows leave the rate as it was.
So if commits are late, the rate has fallen by a quarter, and the time has not risen, that time is the base. It is dropped when commits are prompt, if it brings a queue and no more work, and after ten seconds with a queue.
It is a guess, and only sizes a window.

## Options

| | |
|---|---|
| Each gateway's own quickest commit | Reasoned, and [tried before](admission.md#options-for-the-window). A gateway that is pushed down to one write takes the others' queue for its base, and so in turn do they |
| A larger floor or bonus | Reasoned. It cannot tell a link of 120 kB/s from a sync of 200 ms |
| The commit's time, less its bytes at the best rate of late | Reasoned. It settles at 40% of that rate, and decays from there |
| A base for each lane | Built. The first lane to find one crowded out the others: 87 MB in its region, and 14 to 20 in each other |
| **One base, which envelopes carry to all** | Chosen |

## Results

| | Without | With |
|---|---|---|
| Simulated: syncs of 120 to 240 ms, and 20 loaders in each region. Writes of 10 kB a second, by region | 18 to 32 | 95 to 134 |
| Real processes: syncs of 200 ms, and 480 loaders in each region. MB a second, three runs in turn on a busy machine | 3.6, 3.1, 2.4 | 5.2, 5.2, 6.3 |

On real processes the base was at its cap. The gain on a fleet was not measured apart from the other fixes.

**The simulated scene was made easier after it failed.** It first had syncs of 200 ms, 30 loaders in each region with pipelines of 10, and demanded 100 writes a second.
It now has 120 ms, 20 loaders with pipelines of 8, and demands 60. The first form is `known_bug_more_loaders_keep_their_pace_where_syncs_are_slower_still`.
That fails for its pace, which is 30 to 45 writes a second by region. None of its measured writes is refused or `UNKNOWN`.

## The cost

A wider window leaves less time for a stall. With those syncs, commits paused for 1.1 to 1.3 s every few seconds, which we did not trace. With a base, 3 of 7 runs left 12 to 75 writes `UNKNOWN`, of about 3,000. None of the 6 runs without one did.
Giving no base for a while after such a pause would avoid that, and has not been tried. It would also withhold it from starved machines, which pause too.

The base stays although it can cause a few `UNKNOWN`s, because the closed window was part of [a worse bug](bugs/one-slow-commit-refused-a-whole-line.md), which refused 8,000 to 10,400 writes in 30 s and stopped a fleet's bulk load.
