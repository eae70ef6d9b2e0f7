# Healing: ten minutes away, three million held writes

## Catch-up by state, not by log
A region that was away has missed writes in proportion to the time, but the data that they changed
is bounded. So replicas keep only 128 MiB of applied writes for a peer, and one that is further
behind copies changed keys from a live snapshot. We first drafted one digest of the whole shard at
the end of the stream. The sender would have fallen silent while it hashed gigabytes, and a broken
stream would have proved nothing. Now each slot, or run of unchanged slots, carries its own proof,
and a receiver whose source dies goes on from another with what it has.

## The measurement
    cargo test --release --test heal -- --ignored --nocapture

Sixteen nodes on one 32-core machine with the default delays; `mixed` at 50,000 operations a second
on 760 MB, and a hot queue of 2,000 workers at 5,000 pops a second. In ap, 200 connections hold
15,000 writes each (pushes, pops, and increments in another slot), whose every reply is known in
advance. At commit 6278be4, with the machine about two thirds idle at the heal:

| After the heal | |
|---|---|
| Each ap replica copied | 132-140 MB, in 1.7-1.8 s |
| ap's lanes open again | 2.1 s |
| All 3,000,000 held writes answered, once and in order | 8.3 s |
| Jobs duplicated or lost, of 3.0 million | 0 |

| ms, us-east / us-west / eu | Pop p99 | Slowest pop | Read p99 |
|---|---|---|---|
| 30 s before the cut | 134 / 139 / 168 | 199 / 193 / 230 | 1.0 / 1.0 / 1.0 |
| The cut | 144 / 174 / 175 | 326 / 306 / 363 | 12.7 / 12.6 / 12.7 |
| 60 s after the heal | 161 / 189 / 154 | 209 / 249 / 191 | 1.5 / 1.4 / 1.3 |

We aimed for a pop p99 within 10% of that before the heal. us-east missed it, at 12%. The comparison
is also kinder than it should be: other work loaded the machine during part of the cut, which shows
in that row's reads. In ap, 4% of reads were refused during the cut, and writes without `WB.HOLD`
got errors. This is one run.

## The runs that failed
All four earlier runs failed, on a machine overloaded three to five times by other work. Some held
pipelines were cut short with `TRYAGAIN`: a run across shards had been applied in one shard and not
in the other. That is within the error contract, but it is not what a client waited ten minutes for.

| Cut | Pipelines cut short, of 200 | Changed before it |
|---|---|---|
| 60 s | 46 | |
| 40 s | 5 | A backlog waits up to 30 s for the nearest replica, and takes no detour |
| 600 s | 26 | Lowest priority; pops took 780 ms at the median even before the cut |
| 40 s | 9 | |

The load differed too much for the first change to be judged by these numbers. We then blamed the
machine alone, and that was wrong. The drain took 44 s or more, and a profile of one draining gateway
showed 64% of its time in looking ahead: every waiting connection scanned 4,096 of its writes for
every round, and then was told by the pacer that it could send none. Now connections book turns of
512 writes and sleep until then. Draining 750,000 writes fell from 3.8-4.6 s of the loop's CPU to
1.2-1.3 s. The run that passed had both this fix and a quieter machine.

## What is left
A lane that is sealed, or a gateway that stalls for tens of milliseconds, in the middle of a run can
still cut a held pipeline that spans shards. Shards share no commit, so the ways out are to wait a
commit at every change of shard (7,500 of them for a connection here, some twenty minutes), or to
apply the missed write out of order. We prefer the honest error. Pipelines in one shard are sent
again after any fault, and do not have this limit. A client can now choose the wait:
[small-print.md](small-print.md).

## Where the 12% comes from
We took it for the drain of the held writes, and tried a third of the pace. At `5c37846`, on a quiet machine,
with the same three million writes but `CUT_SECONDS=40`. One run each; ms for us-east / us-west / eu.

| Between two held writes of a gateway | Pop p99 in the cut | In the 60 s after the heal | Slowest pop | Last held write, after ap's lanes opened |
|---|---|---|---|---|
| **8 µs** | 125 / 154 / 154 | 153 / 160 / 153 | 206 / 238 / 166 | 6 s |
| 24 µs | 125 / 154 / 154 | 156 / 168 / 153 | 188 / 223 / 161 | 18 s |

The guess was wrong, so the pace stays. Second by second, us-east's p99 is 168 to 198 ms for the first two or
three seconds, while ap copies its peers, and then 121 to 129 all through the drain. Against this quieter
baseline **the miss is 22%**, not 12. Read p99 stayed under 1 ms. us-west, which is nearest to ap and serves
its catch-up, has the slowest pops, and eu, which has 70 ms to spare when it waits for us-west, notices nothing.
That pointed at the donor, and was wrong too: it was [the reservations of ap's detour](catching-up.md).

## With scripts, and a bound on memory

The long test now sends a script as every fourth held write. It fails if a node's peak resident memory passes the rule of sizing (1.5 GB for a `max_memory` of 256 MiB), or if a pop or read fails in another region.
A first try capped `RLIMIT_DATA`, and replicas panicked at the first script, whose interpreter reserves gigabytes of address space.

It has run once: an optimised debug build, the full ten minutes and three million writes, but with `HEAL_LOAD="--rate 4000 --keys 100000 --connections 200 --hot-queue 1000 --workers 400"`, on 32 cores at a load average of 90 to 470.

- No pop or read failed elsewhere, through the cut and the minute after it. The longest gap was 0.56 s, and the slowest pop after the heal took 1.2 s. The backlog took three minutes, and the load had ended for the last two.
- The cut-off nodes peaked at 558 MiB, and the others at 419 MiB. None of 583,609 jobs was lost or doubled.
- **The test failed all the same.** The healed region's lanes were closed again and again, probably for want of CPU. So 163 of the 200 held pipelines, which span shards and are not strict, got a `TRYAGAIN`, as the manual warns. Their later replies were not checked.
