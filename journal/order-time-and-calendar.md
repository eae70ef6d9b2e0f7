# Order time only counts, and dates are an offset from it

**Decision.** No wall clock moves order time while the cluster runs. Each shard replicates a *calendar*, the date less the order time,
which steps both ways. A node whose monotonic clock skips has its time confirmed by others, and a replica that is far ahead is fenced off.
[docs/clocks.md](../docs/internals/clocks.md) describes the result. [The proof](proved-clock.md) is unchanged.

## The problem

The cluster's clock was also its calendar. So it had to leap when wall clocks did, and could never come back. It followed the foremost
clock, most wall clocks, and any shard's order time. A review of `22c94c3` showed on real processes what that let one machine do.

| What was done | Then | Now |
|---|---|---|
| One node's monotonic clock jumps by a day | Every key with a TTL is gone, and a `WB.ONCE` push repeats | 200 of 200 keys stay |
| Four new nodes of 16 start with wall clocks 9 h ahead | The keys are gone | They stay |
| `recover` runs on a machine that is a day ahead | Other shards' keys are gone | They stay |
| One stray disk is a day ahead at a cold start | The same | They stay |
| All wall clocks read 2046 for 5 s | No read or backup ever again | All is served |
| All wall clocks step by 2 s | No pop for 3.6 s, and jobs in the ledger | The longest gap is 0.1 s, with no error |
| 200 ms of delay in one direction | Stale reads after some minutes | None in 573 s. The clock error has grown to 115 ms by then |

## The calendar

| Option | Why, or why not |
|---|---|
| The median of the lanes' proposals | It needs a table, and a lane that is closed or dead keeps its old proposal. With four lanes, one dead and one closed, the calendar could not step ahead. Not built. |
| **One offset, which any lane steps by compare-and-set** | Built. A proposal already rests on most of the cluster's wall clocks. A lane steps only if most are on one side, and only to the nearest end of what it knows. Two majorities share a clock, so lanes do not undo each other's steps. |

The offset is in whole milliseconds, so `PEXPIRETIME` returns exactly what `PEXPIREAT` was given. It steps at 50 ms, and trimming takes care of less,
so on sound machines it stays zero. At first each region's wall clocks were measured against the steady clock of the replica that reported them.
A shard whose machines had all been suspended would then step its calendar ahead, which we took for the cause of one that was 570 ms ahead in
cluster seed 1227, without tracing it. They are now measured against the region's median.

While shards were being removed, a node weighed a peer's list of wall clocks by its own newer cluster file, and cut it to that length. Five wrong ones of twelve thus
became five of nine (cluster seed 6066). A list now counts whole.

## Who is ahead

- **Follow a clock that is ahead, as far as the wall clocks less the calendar agree.** This was built first, and failed about one seed in a hundred of the
  clock's simulator. Each shard's calendar takes up that shard's own error. So two halves could each find that the wall clocks agreed with them, and
  stay 43 ms apart for good (seed 997), or 5 s (seed 1120). It was replaced before it was committed.
- **The median decides, and in a tie the upper half says where the wall clocks lie.** All nodes then get one answer, whatever their calendars are.
  The mean of the two halves, which the median used to be, let one wrong clock of two take the other half of the way.

A starting node waits while the voters that it hears are seconds apart. At first it waited for ever, and they could be waiting for its vote: after three
nodes of eight were suspended, three shards never served again (cluster seed 50339, found in review). After 5 s it now joins the voter that the wall clocks are nearest to.

## Skips

A node cannot tell a pause from a jump. Starting anew after each would make a stall of a whole shard, as by one slow script, into a cold start of some seconds.
So the node keeps its old clock as a candidate, and takes it up again if voters agree, or if there are none and half of the cluster's wall clocks have got as far. A cluster that
was paused as a whole has its proofs again within 450 ms, over links of up to 220. That is cheap enough to put the threshold at a proof's life of half a second,
which bounds what a jump can do unnoticed. A proof that has run out no longer lets `earliest` run on, since that alone would have expired keys.

Found on the way:

- A vote that covered the others' at its start was aged over the whole pause. After three days it was 155 s wide, and came down at a tenth of real time.
- A gateway works out deadlines from its replica's last status and its own monotonic clock. After a jump, one write in doubt gave its connection a floor a day ahead.
- A jump that is smaller than a link's RTT overlaps the old measurement, and left a narrow, wrong offset for minutes (cluster seed 2247). An overlap that
  is suddenly narrower than both spans is now dropped.
- At first the wall clocks in touch were enough to bear a skip out. In cluster seed 10480 both clocks of four replicas of five jumped by 10 s while the voters
  that they could have heard were paused, and that shard's keys aged by 10 s. Demanding half of the cluster's ("Believe a clock that has skipped only on the word of a voter or half of
  the wall clocks") was worse: a shard that was merely cut off and paused then started cold, and fell 2.5 s behind (clock seed 562). It now listens for 5 s, and then believes them.
- That seed also showed a node without the time whose `earliest` ran on past the others' new clock. Such a node now has no proof at all.
- A starting node took the time from an answer that had waited out a pause of 0.4 s, and began that far behind (cluster seed 20321). It now waits a while for a clearer one.
- A node that started while it heard too few of its region could contradict its former votes there (clock seed 503). That hole was old. Such a node now unsettles the roster for a while.

## Cold starts

With fewer than most of the cluster's wall clocks in touch, a shard used to believe its own for a stop of up to 10 s, which a minority could thus add to every key's age.
Always waiting for most is simplest, but a cluster of two shards could then not start one of them alone. So half will do after 2.5 s, since half
includes a sound clock. With fewer, we first let a short stop go uncounted. A node that restarted while cut off then ran 1.65 s behind with no clock at fault
(cluster seed 5125), and for nothing, since [a shard that has restarted](../docs/internals/owners.md) does not serve before others answer. It now waits.

A disk's time counts once its replica has been witnessed, which also confirms its founding. Counting a time that most disks have reached needs no
help from the order, but with three replicas and one old disk allowed it comes to the highest of all.

### Two starts at once

In cluster seed 1002742 a read in one shard missed an earlier write in another, with all clocks right. The cluster had two nodes, and both started cold. One heard everything 200 ms late.
It counted its neighbour's wall clock by the least that this could read, and so began 200 ms behind. The neighbour began at the right time 0.1 s later, before it had heard that vote.
Each then had one vote of two, and assumed that the other was within 1 ms. We had first taken the region to have four nodes with half of them down, but the other two were spares that never ran.

| Option | Why, or why not |
|---|---|
| Wait for a clearer answer | A link can stay slow for longer than any wait. Not built. |
| Count a late answer by the reading that is nearest to the node's own wall clock | One wall clock that is ahead could then age every key by the delay. Not built. |
| **Start as early as before, but let the vote reach up to the node's own wall clock, as far as the delay explains** | Built. With right wall clocks the vote includes the right time. It costs wider bounds for a few seconds, and only if an answer was over 1 ms late. |

### An old calendar

A cold start used the calendar of the last *confirmed* disk. An independent check on real processes stopped one shard, set all wall clocks a day ahead, stopped the rest, and
started that shard first. Every key with a TTL was gone, in all shards, and `WB.ONCE` ran again. So it was after a shard had been restored from a backup with an old calendar. Neither
simulator had objected: the cluster's excuses any cold start after a step of the wall clocks, and the clock's allows a leap by the *least* calendar. There were three causes.

| Cause | Now |
|---|---|
| The old shard's disks were confirmed first. The others' wall clocks then made up the majority, while their calendars did not count yet. | A wall clock comes with its node's calendar, confirmed or not, and the greatest offset counts. |
| One shard of two started alone on half of the wall clocks, and never heard of the later calendar. | Half will do only for a shard that is cleared. Any other could not have served alone, so the wait costs it nothing. |
| With one shard of two down, no majority of wall clocks was heard, so no calendar stepped at all. | The calendar follows half, if they all agree. |

Half of the nodes thus see each step, and most are heard at a cold start, so one node is in both.

We did not take the *newest* calendar. That would count the stop exactly, but it needs the disk's time, which a stray disk can have wrong and which a replica raises before it has caught up. The
greatest offset needs no trust, since a wrong one can only make the start earlier, and never earlier than the confirmed disks. Nor did we let half start at its disks' time and leave the stop uncounted, which is what went wrong in seed 5125.
Neither was built.

At first the longer wait hid the `unchecked` finding, which is what tells an operator of `trust-disk`, because `status` ignored replicas that had not caught up. A test on real processes showed it.

Following half has a price. If *all* the wall clocks of one shard of two are wrong while the other shard is out of reach, its dates are wrong until those clocks are put right, and `EXPIREAT` goes by them.

## Suspensions

A machine whose monotonic clock stood still votes for its old time. Starting nodes took that time, and sound ones followed it back (cluster seeds 10373, 10401 and 20340). For a while the judge
allowed a suspension's length for that. The allowance is gone.

| Option | Why, or why not |
|---|---|
| A node drops its proof when its wall clock leaps ahead | Every step of all wall clocks would cost every node its proof, and it shows nothing if both clocks stood still. Not built. |
| A starting node follows most wall clocks against a few voters | It cannot tell their suspension from a step of the wall clocks, which would then end every key. Not built. |
| **Voters that trail most wall clocks yield, but only to another voter or a disk** | Built. Each voter sends its own calendar, since a starting node's may be old. |

That alone left seed 10401 failing, and our guess that starting nodes caused it was wrong. A *running* sound node lost a tie. It heard four wall clocks of six, two of them through the
suspended node, and the time that "most have reached" was then the old one. That is only a lower bound. A node now works out both bounds, and a wide tie stays open if they leave it in doubt and some wall clock is not heard.

The scenes and seeds found two more faults. A sound node that had been paused gave up its right clock because the only voter disagreed. And a node that waited on trailing voters looked to its peers
like one that heard none, so they started cold (clock seed 14). It now says that it is joining.

Two later cluster seeds stepped the calendar after a suspension. Both are pinned in `sim/tests/cluster/features.rs`, and neither has a scripted scene.

- In 3001705, five nodes that had just restarted followed a sixth back by 0.68 s. They had no calendar yet, without which a voter can neither be seen to trail nor stand firm.
  A joining node now takes the voters' calendar with their time. If they have none either, it still has none until its replica is up to date.
- In 3001272, a node woke with one fresh and one stale reading of its neighbours. Its region's median was its own old time, so it stepped the calendar by 1,440 ms.
  A node now proposes no step while a neighbour's clock is more than 50 ms ahead of that median. Other regions still use the median that it reports.

## Short jumps

We measured what a jump of 350 ms cost, with a lease that had 100 to 340 ms left. On other nodes it never ended early. On the node that jumped, `SETNX` took it up to 326 ms early, so two clients held it.
The wall clock now shows such a jump, which is treated as a skip. The first version took a wall clock that had stopped for endless jumps, and its node never had a proof (the scene of the year 2200). So a wall clock that
has been slow for three periods is no witness. The judge now allows only for jumps of up to 21 ms.

That stricter judge failed cluster seed 3017 (`--only --clocks --weather stormy`). Three nodes jumped by 118 ms and took their clocks up again, and each then won the tie with its only neighbour,
by its old word that the wall clocks agreed with it. That word is now dropped at such a jump.

## Two waits that were too short

- Clock seed 313. A node had searched for seconds while cut off. When its links came back, the first peer to answer had no time either, the two made half of the cluster, and it started cold
  at once, a day ahead. The wait now counts from when that many wall clocks were first heard.
- Cluster seed 1000267. At a cold start a node heard two regions of three, and wall clocks that were 5 s behind held down the time that most had reached. A disk that was a few seconds ahead thus seemed
  far ahead, and after the shorter wait the clock started at its time, 0.5 s early. Any wall clock that is about to pass the disk now calls for the longer wait.

## Four seeds

All were faults of the system, and each has a scene in `sim/tests/cluster/timekeeping.rs`.

| Seed | Cause at `22c94c3` |
|---|---|
| 403679, and 785230039 `--database` | Every node started while one heard its peers 80 or 200 ms late. They took that RTT for the usual one, and its half for the one-way trip, so that node's bounds were behind and its reads stale. The stated round trips now cap the estimate. |
| 771000038 | A node started in the same way, 100 ms behind. Others that then heard only its region and their own took the mean, and moved back by 16 ms. We first blamed the next cause, and the seed still failed without it. |
| 781000065 `--uploads` | The order checked the cluster's clock against its own readings of its peers'. After two clocks had drifted 0.7 ms apart, a new delay of 20 ms made the peer's seem behind, and it held its own back by 11 ms. |

That check dated from when the order was given wall clocks. After a jump its old readings would all have been a day ahead, so it is gone.

## A slow wall clock is still a witness

In cluster seed 3001997 a node's wall clock ran 10% slow, and its monotonic clock then jumped by 259 ms. The node moved its bounds ahead by as much, because we ignored
a slow wall clock altogether, lest it keep its node from having a proof. Now a slow one is allowed its worst loss of the last three periods, and a gain of 20 ms beyond that is a jump.
A stopped one explains any gain, and so still shows nothing.

## What is still known

Short jumps have since got [an entry of their own](one-clocks-word.md), which also traces seeds 40, 72103 and 3000447.

- A suspended machine can answer stale reads as it wakes, as before. If every voter in touch was suspended, starting nodes take their time after 2.5 s, since that cannot be told from a
  step of most wall clocks. A whole shard that was suspended also goes on at its old time until it hears another. Keys written meanwhile age by the difference when they catch up
  with a sound voter. The cluster simulator's judge no longer excuses starting nodes that do so, so a seed may show it. It does not count the stamps of the suspended nodes themselves.
- A large jump times out that node's writes and holds at once. Their deadlines become floors, which delayed other nodes' writes by 0.64 s in the simulator, and by 1.06 s
  with three failed pops in one run of `waybill check` at a load of about 80 on 32 cores.
- A cold start on congested links can begin as far behind as they are slow (cluster seeds 2551 and 2693). Keys then live that much longer, and the calendar makes up the date.
- Two parts of a cluster can start cold apart, since each goes by the least that its wall clocks can read. Keys written in the part that is behind age by the difference when it
  catches up, and a date can be ahead for a moment (clock seed 907, by 274 ms). A starting vote covers only the delays within its own region, and only up to its own wall clock.
  So a late answer within *another* region, or a wall clock that is behind, can still part two starts that do not hear each other's votes.
- A node can leave and rejoin for ever if it and a voter far ahead have different calendars, because it takes sides by its own and steers by the voter's. Cluster seed 52134
  (`--only --resizing --clocks --weather stormy`) shows this, with most wall clocks wrong. [A later search](tracing-a-sweep.md#two-cold-starts-that-never-met) says what is left of it.
- If both clocks of *most* nodes jump alike, that passes for a pause, even against a sound voter, which then seems to have been suspended. Keys age by the jump.
- Clock seed 605, where half of a cluster started 190 ms behind, has passed since starting votes cover late answers. It was not traced, so that may be luck.
- Half of a cluster that is cleared, loses the time, and stays cut off from the other half, starts cold though the cluster runs. If most wall clocks have stepped ahead since its calendars last did, it starts
  that far ahead.
- Wall clocks that are mostly set ahead while more than half of the cluster is down cannot be told from a longer stop, if the rest stops before those nodes are back.
- If an old calendar makes a cold start too early, the clock starts at the confirmed disks. A shard that ran on for longer than those, and starts late, is then fenced off for the difference.
- Without stated round trips, nodes that all start on a congested link still have shifted bounds. One that is stated too low widens them.
