# What a commit waits for on busy machines

**Decision.** A replica on a thread of its own applies in slices of 2 ms, and serves its peers and its disk between them. Questions about pledges lengthen no head start. One that trails its peers [takes whole turns](#it-was-the-slices).
Gateways leave a replica that is 150 ms behind with its applying. **The target of 600 ms is still missed in the region whose replica is dead or starved.**

## The problem

On 64 VMs with a network of 2 ms, a booking took 45 to 60 ms more than its limit, and 460 ms beside the mixed load. The queue's replicas logged turns of 50 to 130 ms then.

1. **Six turns.** Heartbeats and syncs left only when a turn had applied all that was ripe. An envelope waits half a turn to be read and a whole one to leave. At a peer it waits half a turn, one for its sync to begin, and up to two for the
   acknowledgement to leave. Back home it waits half a turn, and one more for its reply. We counted that in the code, and did not time it.
2. **Head starts that nobody needed.** A worker's gateway asks the hash's shard for a pledge as of the decision's time. That counted as a read which meets a write, so most shards ran with the long head start and its margin: 152 to 183 ms, not 118 to 123.
   A booking's decision is ordered above its hash's part, so the queue took those times too.
3. **Gateways stayed with a slow replica** until it was 500 ms behind, though a detour costs 60 to 100. Slices make that worse, since such a replica's heartbeats are now prompt and it is no straggler.

Times below are in ms. Real runs had three shards on ten cores of a quiet machine, with 4 ms of jitter. Each node was set up as one of three cores. Three builds ran side by side, three times, and changed cores in turn.

## Slices

Between two slices only the peers' sockets are read and written. The gateways' cost more, and wait for 16 times as long as the turn took to read, within 4 to 40 ms. A replica with a reservation does not put them off.

| The whole job at 5,000 a second, worst region | p50 | p99 |
|---|---|---|
| Without | 437; 406; 387 | 660; 505; 472 |
| **With** | 398; 372; 387 | 519; 407; 490 |

In us-east the median fell from 381, 351 and 334 to 334, 307 and 310. The bare queue, flat out with 5,000 workers, did the same in both.

**They gain nothing on a thread that is full.** With each of the queue's nodes on one core beside one to three busy loops, both builds had medians of 0.5 to 3 s, and either could be the worse. With one busy loop the p99 was worse in two runs of three.
Long turns make large envelopes, which cost less for each job, and slices give some of that up. `COUNT 10` flat out overloaded both, and they booked 12,900, 24,200 and 25,100 a second, against 16,400, 20,800 and 28,900 without.

| Option | |
|---|---|
| One slice of 0.5 ms, and then the rest in one piece | Built. It makes no more heartbeats than before, and leaves three and a half turns. On full threads it was no better. It was not timed at the lighter load |
| Whole turns that apply less | Not built. Each would pay for every gateway's socket, so a full thread would fall behind |
| A slice of so much order time | Not built. A thread whose turns are long for another reason would fall behind for good |

## Questions about pledges

Their floor is a write's time, which moves with the head start, so a longer one cannot spare them any wait. In `waybill-sim jobs`, the job's p99 by region fell from 342, 345, 381 and 382 to 313, 312, 359 and 376.
On ten cores, runs differed by more than that. Beside a load that reads hot keys it gains nothing, since those reads lengthen the head starts anyway.

## Leaving a slow replica

One of the queue's nodes shares a core with busy loops, and has no clients of its own. These are the p99s of the worst region, at 4,500 jobs a second. The first column lacks the other changes of this release too.

| | Before | With slices | And leaving at 150 ms |
|---|---|---|---|
| No fault | 469; 442; 519 | 389; 390; 465 | 417; 380; 460 |
| us-west, beside one loop | 820; 508; 2,548 | 488; 1,237; 1,044 | 497; 594; 804 |
| ap, beside two | 785; 4,030; 806 | 1,155; 678; 715 | 1,190; 684; 683 |
| eu, beside three | 779; 771; 865 | 640; 713; 638 | 643; 652; 652 |
| ap is killed | 720; 726; 736 | 672; 669; 669 | 673; 673; 672 |

Only the first column had failures, in one run. The form that was timed left a replica for any lag of 150 ms. That broke `a_heal_is_hardly_felt_at_any_moment_where_links_can_just_carry_the_detours` under one jitter of five.
We take it that a detour only adds to full links. So the lag now counts only while the replica has commits to apply. That form was not timed again.

## What stands in the way

**A detour.** With ap's replica gone, each of ap's two commits takes 100 ms to us-west and back, and 150 there. A hash in the queue's shard is read there too. That is 600 before any queue or tick, for a third of the jobs here and a sixtieth on a fleet.
The other regions had a p99 of 390 to 460. Only a second replica in the region would cure it.

**Clients of the starved node itself** wait for its stalls, up to three times for one command. A producer there makes its job late in every region.

**Stalls that come with no warning.** When all 20 simulated nodes begin to stall for 10 to 100 ms, 8% of the time, seven lanes are sealed in the first 1.4 s and none in the next eight. The job's p99 is then 640 to 1,050.
More patience would spare those seals, and lengthen every failover after a power cut or a cut link by as much. We left it.

**Seals on a fleet.** Of 179 suspicions in six minutes on 64 VMs, most came from restarting the nodes. Under a load that filled the tunnels, the same few starved nodes closed their lanes and opened them again after 1 to 15 s.
A longer wait would break the promise of a recovery in 5 s.

**A region that returns.** At 1,000 jobs a second on one machine, a cut of 10 s raised the others' median by at most 30 ms, and all was normal 4 s after the heal. So we put the fleet's 2,800 ms down to a queue's thread that had no room for the backlog.

## Not built

- **A second link that is kept open.** Where one was still open from the start, the slowest pop of a killed replica's region took 306 ms. In the simulator, a push that had to dial after a power cut took 691. But it doubles the links, and makes detours easier under load.
- **Passing over a starved node's waiting workers.** Each push would send them round again, which is more work for that node.
- **Counting a stall as passed once the peers' heartbeats bear it out.** After a gap of 50 ms a node's `earliest` lags by that gap for a round trip. To change that weakens a proof.

## A cost that showed later

Flat out, one job at a time, on a quiet machine, some region's reads had a p99 of 65 to 114 ms in five of six runs. It was under 35 in all six runs of `c9ae3623` and of `486245fd`, the commit before gateways left a lagging replica.
That is a trip to another region, so the gateways leave a replica that is only as busy as the others. The job's p99 there rose from about 1,000 to between 1,080 and 1,650, and its rate was within 5%.

## It was the slices

We had blamed that cost on the leaving. Then each replica logged its lag ten times a second, under `whole-job --closed` with three shards on a quiet machine. One replica at a time really fell 200 to 400 ms behind all three peers, for a second or more.
It did so whether its gateways left or stayed. Each row gives the worst region of each run.

| | Runs | The job's p99 | Read p99 | The largest lag, beyond a heartbeat's way | Jobs a second |
|---|---|---|---|---|---|
| Never leaving for a short lag | 6 | 1,007 to 1,792 | 20 to 28 | Up to 400 | 14,000 to 16,600 |
| Leaving, in turn with those | 6 | 986 to 1,591 | 19 to 111 | Up to 350 | 14,700 to 16,600 |
| Leaving only a replica that lags all its peers | 6 | 1,149 to 1,860 | 18 to 107 | | 14,300 to 16,300 |
| Leaving, in turn with the rows below | 8 | 931 to 1,466 | 17 to 62 | 94 to 319 | 15,000 to 16,400 |
| No slices at all | 8 | 912 to 1,017 | 20 to 34 | 0 to 32 | 15,900 to 16,600 |
| A replica that trails applies a whole turn's work in each slice | 8 | 984 to 1,171 | 24 to 82 | 23 to 82 | 15,600 to 16,500 |
| It applies four times that | 8 | 973 to 1,296 | 23 to 112 | 8 to 68 | 15,000 to 16,600 |

So leaving only moves that region's reads, and the lag comes from the slices. Doing without them would give up their gain at the target's rate. **A replica that trails a peer now takes whole turns**, and serves its gateways after each.
That is the fifth row while it trails. **This exact form was not timed on a quiet machine.** On a busy one, with a node on a seventh of a core under 25,000 pops a second, the other regions' p99 was 215 to 308 in four runs, against 235 to 440 before. A fifth pair had 815 against 241, which was not traced.
