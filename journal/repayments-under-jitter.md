# Repayments under jitter

[Settling in one step](settling-in-one-step.md) has since replaced the mechanism that this page mends.

## The problem

An independent check of [lives by stopwatch](lives-by-stopwatch.md) gave every link of four regions 300 ms of jitter and 5% loss for 6 s. The load was 400 `SET`s a second, with lives of 5 to 60 s.
The shard took no write for 2 to 12 s after the links had healed. `da9cfe78` took one after 0.2 to 0.6 s.

Traces of the words showed why. Each replica gets different envelopes late, and the least repayment squares a different quorum for each range of stamps.
So every word keeps some debts, and the credit splits it into more than 16 marks. Merging those spreads the unpaid debts over what was just paid.
The same lives were put off at every commit, nothing was settled, and the gap stayed open.

## What was tried

These are the seconds from the heal to the first write in one region, with real processes on a very busy machine. Each number is one fault.

| Change | Seconds |
|---|---|
| None | 12.1, 2.2, 4.1, 6.0, 4.3, 4.2 |
| A: settle all that a repayment allows before merging any marks | 3.8, 3.9, 7.6 |
| B: merge all marks under 250 ms wide at once | 15.1, 3.5, 2.0 |
| A and B | 2.1, over 30, 9.3, 26.2 |
| C: drop the debts of applied envelopes that began no life, with A | 1.0, 0.6, 1.2, 0.6 |
| D: after a repayment that fell short, clear the same quorum throughout | 1.2, 1.2, 1.1 |
| **C and D** | 0.6, 0.3, 1.3 |
| B, C and D | 0.3, 0.2, 0.6 |
| All four | 0.8, 0.4, 0.5 |

A and B were the first guesses. They fail because a word has been merged again by the time that its repayment is applied.
D removes the cause, since a word with no debt has none to spread. It is only the second attempt, because it may put off a life that some other quorum had in time.
C spares a queue the repayments that would put nothing off, and ends a gap sooner, since no life begins in one.

B looks good beside C and D in the table. But with 200 ms of jitter in the simulator it left 193 and 545 of 1,200 writes failed or slower than 2 s, against 17 and 0 without it. So it was left out.

## The sweep

Before C and D, `waybill check` failed on a held write, on a machine with six times as much work as cores. The first guesses were the gateway's holds and a frozen clock, and both were wrong.
Both shards had rejected writes for over 40 s. One's log showed that settling had begun to trail before the freeze, and fell up to 12 s behind.

It also showed a case that D leaves. One replica owed 28 ms to the settled lives, and another had a debt to one envelope. So each life had a square quorum and nothing was owed, yet no quorum was square for all, and nothing was settled.

So once settling has trailed by half a second for half a second, every unsettled life is put off by one amount: the least that rids a quorum of its debts up to 500 ms.
Larger debts are repaid as before, so a sweep does not spread a freeze to other lives. A first version also wrote off one replica's debt to the settled lives, and stormy seed 15 then moved every date by 60 ms.

These are the writes that failed out of 1,000 in the simulator, in one run each. Where there are pauses, one of four nodes begins one every 30 ms.

| Jitter, ms | Longest pause, ms | One wall clock 60 ms behind | Before | C and D | C and the sweep | **All three** |
|---|---|---|---|---|---|---|
| 150 | none | yes | 783 | 783 | 0 | 0 |
| 150 | 120 | no | 478 | 0 | 0 | 0 |
| 150 | 120 | yes | 705 | 123 | 0 | 0 |
| 80 | 140 | yes | 655 | 2 | 0 | 8 |
| 80 | 180 | yes | 733 | 165 | 121 | 2 |
| 80 | 220 | no | 703 | 499 | 443 | 501 |

## What is left

- In that last row the nodes are paused for most of the time, and 250 writes fail even with no lives. The rest were not traced.
- While links are as bad as in this test, a shard that keeps beginning lives is in a gap for about two thirds of the time. A repayment is applied only after the debts before it have run off, so two rounds take more than the lead of 2 s.
- A loss of the majority costs up to 2 s more than it did, if lives under 2 s were being written. After a cut of two regions from two, of 1 s or of 6 s, the first write came in 2.5 to 3.3 s. With longer lives it took 0.8 to 1.2 s, and `da9cfe78` took 0.4 to 1.1 s.
  The repayment lies behind those ends in the log, so the gate must wait them out. Marks for each lane, with half of the replicas as a quorum, would spare that cut (not built).
