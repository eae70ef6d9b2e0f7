# Lives by stopwatch

Its repayments and marks have since been replaced by [settling in one step](settling-in-one-step.md), which also ends several of the costs at the foot of this page.

## The problem

After [bug 17](bugs/17-lives-ended-early.md), the log had to prove that a life was over. That took a commit, so a key was *due* meanwhile, and whatever met it waited or was sent again.
With no fault, reads of a cache took 14 s on a shared connection, half of its `MGET`s failed, a pipeline took two commits, and a job could go with a list that was due. Nineteen tests pinned open cases.

## The choice

The log only does arithmetic, and each replica makes sure of the time before it acts. The argument is at the top of `crates/replica/src/stopwatch/mod.rs`.

| Option | Why not |
|---|---|
| More rules for due keys | Keeping each move to its shard made a pipeline of 100 take 15 s, against 0.13. |
| Voiding late envelopes (not run) | A seal cannot tell a late envelope from an acknowledged one. |
| Witnesses alone (not run) | A region freezes together with its witnesses. |
| A majority's word sent ahead in the log (not run) | A leap of order time spends that credit at once. |
| Putting off by the keys' stamps, with no list (not run) | A hot counter might never end. |

## What was wrong with the first version, and what each cure gained

| Fault | How it showed | Cure |
|---|---|---|
| A repayment found keys by their expiry | It took 60 to 290 ms for 2 million keys, which made more envelopes late. A lock that shared a millisecond with another life got 30 ms of the 3 s that it was owed. | Unsettled lives are listed by key, through `RENAME` and `COPY`. `WB.ONCE` ids had the same walk, and are listed too. |
| A life shorter than a trip waited for the peers' horizons | `SET` with lives of 5 to 100 ms took 152 ms, against 132. | A word says how far it holds each lane, so the acknowledgement is enough. Pops take 173 ms among such lives, and 171 to 174 without. |
| A replica whose horizon lagged was left out of the count | Seeds put lives off by 2 ms to 20 s with no fault, and one ended them 5 s late. | It has half a second to speak. The first guess, that the judge should excuse these, was wrong. |
| Every key ended before an outage's repayment, which was then ignored | A cache of short TTLs took no write for 13.5 s after a cut of 12 s. An independent check found it. | A debt ends with its lives. |
| Merging marks undid a credit | One seed logged the same put-off for ever, and took no writes. | The first debt is never merged into earlier lives. |
| One put-off gave a whole range its largest debt | `waybill check` read a key 29 ms after its time on a starved machine. This cause was inferred, not traced. | Each range gets its own, and a word has 16 marks in place of 8. |
| A late write's date moved after it had been read | A test of that had passed only by luck. | A read of a life's end waits while that life is in doubt. |
| An envelope under 25 ms late counts as punctual | A brief freeze took 19 ms off a life over short links. | There, a write that may begin a life asks a witness in a single shard too. |
| Two replicas of four settled alone after a cold start | With one wall clock ahead, every date moved by 769 ms. | In its first second a replica settles only with a majority. |
| A backup counted all its lives as settled | Found by reading. | Its snapshot is held until they are, and gets the repayments. |
| *Take* waited for the newest unsettled life | Found by reading: under constant writes that is never settled. | It waits only for those from before *give*. |

## Measured

One shard, with constant `SET`s whose lives are an hour, or 5 to 100 ms. These are medians in ms, from two runs of each, on a machine with four or five times as much work as cores. A lone shard's reads ask a witness in another region.

| | `GET`, long / short lives | `LPOP`, long / short lives |
|---|---|---|
| Default links | 63 to 68 / 63 to 65 | 171 to 174 / 170 to 173 |
| RTTs of 2 ms, while the gate still waited for lives that had been timed in full | 17 to 18 / 23 to 28 | 19 to 21 / 27 to 33 |
| RTTs of 2 ms, with all the cures | 20 to 22 / 19 to 22 | 23 to 25 / 23 |
| One node | 0.2 to 0.3 / 0.3 | 1.8 to 2.7 / 2.2 to 2.4 |

## What it costs, and what is left

- A life that is owed time holds its shard as it nears its end. After an outage that lasts as long as the longest life under 2 s among the writes that were under way.
- An idle node with expiring keys logs five envelopes a second, even if it is the whole cluster.
- Two cases cannot be told apart by any node, and their tests are named `limit_`. Half of the wall clocks gaining across an outage looks like a longer outage. A write that only one surviving disk had in time looks like a frozen author's, so its key lives longer.
  The old rules resolved the second in the early direction. They also spared a lone node whose clock was put right before it had logged anything.
- If the replicas that had a write in time are away before it is settled, an acknowledged life can be put off by a later outage. One seed showed 4 s.
- Wall clocks within 25 ms count as agreeing, so a replica that was away misses a shorter fall and leap of order time. A fall of 20 ms ended a life 13 ms early.
- With local reads over short links, no witness stops a freeze of under 25 ms.
- A backup from the disks of a stopped cluster counts its last lives as settled.
- A hand-over assumes that order time does not fall and leap back within it, while the taker is down.
