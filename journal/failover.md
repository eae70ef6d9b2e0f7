# Sealing a dead lane in two trips

A process that dies on a living machine now leaves [a last word](last-word.md), and nobody waits for its seal.

## The problem

Every write waits for every open lane, so when a region dies, all others wait for its seal. The target
was 600 ms for the slowest write, and then 300.

## Who holds the first ballot

The first design gave it to a fixed successor of the dead lane. That is four one-way trips after the
suspicion: fences in, accept out, accepts in, decision out. With one region of four gone, every quorum is
all three survivors, so each trip can be the longest link, 75 ms.

| Option | Trips | |
|---|---|---|
| A fixed successor proposes | 4 | Not built. |
| The most central survivor proposes, and accepts go to all | 3 | Not built. Replicas must agree on who is central. |
| **No proposer** | 2 | Chosen. |
| Equal fence reports decide at once, as in Fast Paxos | 1 | Not built; see below. |

A proposer exists only so that a ballot has one value. If the ballot's quorum is fixed in advance as
everyone but the owner, and each reports once, the value is the same whoever computes it. Ordinary ballots
remain for when a second replica is missing.

The one-trip version would save another 75 ms. It fails on a lost disk. Suppose X has lost its disk and Y
is down. "X and Y reported *s*, which was therefore decided" then looks the same as "X, Y and the owner
saved *s + 1*", and the shard must wait for Y. We kept the slack.

## Patience

The slowest write elsewhere in virtual time, over killing each region in turn, against false seals in a
minute of trouble (`waybill-sim latency --patience MS`):

| Least patience, ms | Slowest write, ms | Seals when ap freezes for up to 150 ms, twice a second | Seals with 0.1% packet loss |
|---|---|---|---|
| 40 | 286 to 296 | 9 | 1 |
| **70** | 286 to 296 | 2 | 1 |
| 100 | 316 to 326 | 1 | 0 |
| 200 | 416 to 426 | 0 | 0 |

Below 70 nothing is gained, because a lane also gets as long as its promises need to come round by a third
replica. The first version allowed 0.6 of the widest round trip for that, 90 ms. Replicas now report their
round trips, so each works out the real detour for each lane: 0 to 80 ms.

## What the simulator missed

On real processes a killed region cost what the simulator said, but a cut one cost up to 457 ms. The
machine was very busy, which would have been an easy explanation. But the simulator's cut had let messages
in flight arrive. When it lost them, it gave 354 to 438 ms too. Each survivor then stops at a different
envelope, and those behind must fetch before they may accept. Now a replica that fences sends its peers the
tail that they seem to lack, unasked.

| Slowest write elsewhere, ms | Virtual time | Real processes |
|---|---|---|
| Killed | 285 to 295 | 298 to 303 |
| Paused | | 300 to 337 |
| Cut, before | 354 to 438 | 368 to 457 |
| Cut, with the tail sent along | 349 to 362 | 360 to 370 |
| Disk hangs | 295 to 302 | |
| Leaves on SIGTERM | 142 to 153 | |
| Killed, with all round trips doubled | 534 | |

The real runs were one for each region, with 400 workers and 4,000 pops a second, on a 32-core machine at
a load of 95 to 180 from other work.

**300 ms is about met for a kill, and missed for a cut.** After a cut the last promises still travel on by
third replicas, so the farthest survivor starts its wait one trip later.

## Not waiting for a detour that cannot come

What a third replica passes on after a cut is old, yet it started the wait afresh. Every message already
says whom its author does not hear. So a replica now also suspects a lane when it has had no beat from the
owner for its patience, and *all* the others say that they hear nothing either. `waybill-sim latency`, the
worst of six seeds, and the seals of all six together:

| | Cut that loses what is in flight, ms | Seals with 0.1% loss | Seals in the 12 other rough networks |
|---|---|---|---|
| Before | 355 to 366 | 1 | 64 |
| **All the others hear nothing** | 315 to 331 | 1 | 64 |
| Any one other hears nothing | 285 to 307 | 5 | 64 |

The last row nearly meets 300 ms, but takes two stalled links for a dead node, so `a28ced4` removed it.
On real processes at 400,000 pops a second, a cut of us-east cost 338 ms in each of three runs. **300 ms is
still missed for a cut.**
