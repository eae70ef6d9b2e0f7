# No life ends on one clock's word

Its rules for ending lives were replaced by [stopwatches](lives-by-stopwatch.md).

**Decision.** A node's own monotonic clock may carry the time forward between two messages, but nothing takes effect by it until something else has borne it out. A replica has one
time, `reached`, for all writes and expiries. Only its turn moves that, after the node has compared its two clocks, and only as far as a majority of the replicas has reported. A node that has had a gap between two
turns moves nobody else ahead by its old readings. A gateway counts a suspension towards a reply's age. [docs/clocks.md](../docs/internals/clocks.md#when-a-write-takes-effect) describes the result.

## The problem

We had [patched short jumps](order-time-and-calendar.md#short-jumps) one at a time, and each sweep found another. At `c475b46`, 10 of 16,000 default seeds ended a life early or put the calendar ahead. Seven had one cause. A node brings
its peers' last answers up to date by its own monotonic clock. So for up to a quarter of a second, the majority's proof is that one clock's word, and our only check on it was the same machine's wall clock.

| Seeds | Cause |
|---|---|
| 3000447, 5002543, 5007139 | The replicas' thread had not run since the jump, and a local read would have run the proof on by itself |
| 5005627, 5013651, 5014316 | The wall clock changed in the same turn, and so showed nothing |
| 40 (`--clocks`), 5014535 | The wall clock showed the jump, but the old clock was taken up again, since it was within 200 ms of its witnesses |
| 5011712 | A whole shard woke from a suspension with old readings of its neighbours, and a replica in another region stepped the calendar by the medians that they reported |
| 3000203, 5011129 | Pings under way through a suspension gave false RTTs. The bounds stayed wide, so a clock that was behind was never moved |
| 72103, 5008291, 5008563, and 50279 (`--only --clocks --schedulers`, stormy) | The judge's. Both clocks of some nodes jumped while half of the wall clocks in use, or more, were ahead. That is no minority |

The simulator never drew the most likely fault. On Linux both clocks come from one counter, so a fault of that counter moves them alike, and the wall clock shows nothing. It now draws short jumps of both.

## Options

| Option | Why, or why not |
|---|---|
| An expiry waits until a majority has *reported* its time | It is exact, but the report is a one-way trip old. Applying is serial, so in a shard where some key is always expiring, every pop would wait that long. Not built. |
| Go by the order's vouches, which a majority has passed | One lane's stamp raises every other lane's vouch, so they are one clock's word too. Not built. |
| Treat every gap between two turns as a skip | A busy node stalls for 50 ms often, and would lose its proof for an RTT each time. Not built. |
| The gateway reads the wall clock, and declines local reads after a jump | It mends three seeds, and no jump of both clocks. Not built. |
| **Go no further than a majority's own clocks, plus the time that their next message may take** | Built. Every message already carried its sender's clock. The allowance is the RTT to the majority, a heartbeat interval and 8 ms, so a message may be a one-way trip late before a sound replica waits. |

The error that is left is about as long as the head start, by which each life began later than its command was sent. So over the default links a client that counts from its sending sees no lease taken early, which a scene checks.
It cost no time in the simulator: 1,000 writes in four regions had the same p50 and p99 with and without it, to 0.01 ms. That was 141.9 and 155.6 ms on the default links, and 5.5 and 8.7 ms on links a fiftieth as long, and so it was with 10 and 40 ms of jitter.

We had hoped that this rule would replace the watch on the wall clock. It cannot: a whole shard is a minority of a large cluster, and a shard may have one replica. So the watch stays, and is now exact. It runs in every turn, and a
jump that it shows is taken out of the clock. That replaced the patch for seed 3017. Running in every turn also ended a false alarm. A wall clock that went back by less than the gap between two pings looked like a jump, and cost every
node its proof with no fault (seeds 3002263, 3001990, 5002155 and 5006915).

The wall clock can be the one at fault, as when all of them step back during a node's pause. That node then pulled its neighbour back by 100 ms (seed 7100247, `--clocks`). It now goes forward again as far as the voters have got.

## Ties and cold starts

The first 500 stormy seeds with short jumps of both clocks failed 9 times, and the next 500 failed 6 times. Seven of those were the new judge's own. The rest showed the same flaw in other places.

- A node that had jumped found every wall clock to agree with it, and so won a tie (60204), started the cluster's clock (60157) or joined it too far ahead (61533). A gap between turns now puts that word in doubt until the peers have answered.
- A replica gave its word on the wall clocks about its own clock, while the tie was between regions' medians (61170).
- A jump ended the quarter of a second in which a node watches for a reset, so a job that went to a dying client was lost with no entry (61337, 61390). That time is now counted in steps of at most 45 ms.

## Late replies

A suspended machine's monotonic clock stands still, so it took a late reply for a prompt one. Without the judge's excuse, 12 of 400 stormy seeds failed.

| Option | Why, or why not |
|---|---|
| Count `CLOCK_BOOTTIME` | It covers only what the kernel knows of, and not a VM that its host has frozen. Not built alone, but [added later](#a-suspension-that-looks-like-a-step). |
| Count the wall clock | Every step of all wall clocks would put the pops in flight in the ledger. Not built alone. |
| The shard refuses a confirmation that comes late | It cannot see a request that waited in a socket, and every failover would list delivered jobs. Not built. |
| **Count the wall clock, unless the calendar follows it within 3 s** | Built first. One seed of 400 still lost a job: in 50339 the wall clock was set back during the suspension. |
| **Also count what order time gains** | Built. It needs no clock of that machine, but sees only gaps of over 0.6 s, and only after the reply may have been confirmed. The shard rejects that batch for its old deadline, so the gateway can still take the confirmation back. |

A gap that both clocks show must count once. At first any recent leap of the wall clock was taken off, so one suspension hid the next (seed 7100100, `--clocks`).

A `WB.ONCE` that waited through a suspension of five minutes ran again after its repeat had been forgotten. Its wait now includes what order time has gained. It leaves the wall clock out, because ids age by order time alone, and a step of the
wall clocks would refuse every `WB.ONCE` in flight. The first copy after the gap still goes out, but its shard rejects it for its old deadline.

### A suspension that looks like a step

Two default seeds at `cfe8f316` still had a late reply that was not listed.

In 8006011 the whole cluster was suspended for 3.6 s. The simulator meant to strike a minority, but had counted five spare machines. Every wall clock leapt, order time did not, and the calendar followed.
By those clocks that is exactly a step.

| Option | Why, or why not |
|---|---|
| Count every leap of the wall clock | Tried, and it removed 70 lines. But a step of 2 s then lists every pop in flight, though its worker has the job. An operator who puts those back runs them twice, and steps are far more common. |
| Excuse the seed | A laptop that runs a whole cluster does just this when its lid closes. |
| **Also count what the kernel has slept**, which is `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` | Built. No step changes it, so it counts whatever the calendar does. |

The simulator's suspensions are still unknown to the kernel, unless they strike most of the cluster's members. The judge is unchanged. Most of a cluster that is frozen from outside remains a known bug.
No test suspends a real kernel.

In 8000756 a node was suspended just after its start, before any replica had told it the time, and its wall clock was set back by 20 s meanwhile. So neither clock showed the gap. Doubting every pop that
arrives before the time is first told would list jobs at every restart. Such a pop is now doubted only if the wall clock has moved by over 0.3 s meanwhile, either way, and the calendar does not follow.

### A leap that masks the next gap

In default seed 12019805 at `6b06d6e5`, all wall clocks stepped 20 s ahead, and went back 1.4 s later while one node was suspended for 2.1 s. That node had not matched the first step with the calendar's, because an
earlier suspension was still part of the same sum. So it took order time's gain for the step, which had counted already, but only for older replies. The step back added 0.6 s, and a reply of 3.45 s passed for one of 1.97 s.

A wall clock that is set back now also adds what order time could not have shown, which is the part of its last leaps that order time had not matched. Forgetting that part at the step back would be simpler,
but a node that wakes may read the waiting statuses before its clocks. A gap is still masked if it comes within 3 s of such a leap, and the wall clock goes back by no more than the gap and 0.3 s. We have seen no seed do that.

With the fix, the seed has the same history until the first such reply is held, and lists the job. It then goes another way, and fails because a move does not end in time: the taker's lanes keep
suspecting each other, as they did from the start of both runs. We have not traced that.

## Another cluster's backup

A key's expiry is an order time. Two clusters whose calendars differ reach it on different dates, so a shard that is restored beside another cluster's shards would end its lives early or late by the difference. On real processes, a key with an hour to live was gone at once after such a restore, from a cluster that had begun with its wall clocks two hours behind.
Shifting the times is wrong for a backup of the same cluster from before a step, and a backup does not say which cluster it is from. So `restore` refuses when the calendars differ, until the operator says that it is the same one.

## The judge

- It judges `reached`, the time that a replica uses, where it judged the proof.
- A node whose jump was hidden may itself be ahead by a one-way trip and a heartbeat interval, or by the jump if most of the shard's replicas are unsound. No other node may.
- A cold start is excused only while most calendars have yet to follow the wall clocks ahead, or one has yet to follow them back. Before, one step of the wall clocks excused every later one.
- A jump of both clocks is excused while half of the wall clocks are ahead of the calendar, and a suspension while half are behind it (50339, with the new draws). Each excuse lasts until that node is in step again (7100310, `--clocks`).
- The clock's own simulator gives a cold start one more second if it was still waiting for its disks. In seed 626 the nodes rightly waited 5 s, and were judged while their first pings were out.

## The next sweep

At `a3349f07`, 5 of 7,860 default seeds still broke `expiry`. Each had wrong clocks on a minority of the nodes, so each was the system's fault, and the judge is unchanged. With the fixes applied to that commit,
each seed has the same history up to its fault, and passes.

| Seed | Cause | Fix |
|---|---|---|
| 7007803, 279 ms early | The witnesses' allowance includes an RTT. A new shard measured its first across the jump, so the allowance grew by the jump | An RTT counts only as far as the peer has measured it too |
| 7003095, 227 ms early | The only voter jumped, and two starting nodes took its time, though their wall clocks were most | A voter reports the gaps that no majority has borne out. A starting node goes by the wall clocks if those gaps explain the difference |
| 7001558, 77 ms early | The wall clock went back 20 ms as the monotonic one jumped. It read less than in the last turn, so it was ignored | A wall clock that goes back by up to 25 ms still shows a jump |
| 7005177, calendar 61 ms ahead | Regions count equally. With regions of five nodes and one, two wrong wall clocks of six were most | Half of the nodes must agree too |
| 7003075, calendar 1.3 s ahead | Two of a shard's three replicas woke from a suspension, and the third, alone in its region, followed them back for a moment. Its wall clock then seemed to have stepped, and theirs were ahead | The same, and a clock that was just set back measures no wall clock |

A starting node could go by the wall clocks whenever the voters are few and ahead of them. We did not build that, since a step back of the wall clocks would then split a sound cluster.
Our first fix for 7001558 heeded a wall clock that had gone back after any gap of 20 ms. Wall clocks that wobbled by 40 ms then raised false alarms, and one left a node without a proof for 5 s (seed 58 of the clock's simulator). The gap must now be over 40 ms.

## An old calendar in a replay

Default seed 8004934 at `cfe8f316` had a calendar 97 ms ahead. The next commits changed the seed's history and mended nothing. It had two causes.

- **The system's.** Two nodes started beside a voter that had stalled. They heard four wall clocks of six, and two of those were 100 ms behind. We took the time that most were *known* to have reached for the time that most read,
  so the stall passed for a jump, and the shard went back by 100 ms. Its calendar made up for that, and stepped back a second later when the other shard pulled it forward. `TIME` was 99 ms ahead for a third of a second.
  A starting node whose own wall clock agrees with the voters now takes their time, unless most wall clocks are known to be behind. With that alone applied to that commit, the seed passes.
- **The judge's.** Five seconds later one replica restarted and replayed both steps. The judge held the first against the present, though that replica served nobody. Gateways, backups and the clock all ignore a replica's calendar until it has caught up,
  and now the judge does too. A scene asks such a node for `TIME` all through its start.

Going by the latest that most wall clocks may read would be simpler. But one wall clock that had jumped with its voter would then hide the jump whenever another was not heard, and that ends leases early. So a starting node whose own wall clock is among the wrong ones can
still start behind, by no more than the voter's stalls.

## The sweep after that

At `63760e48`, 6 of 12,000 default seeds missed a late reply or ended a life early. Seed 9200161 of a smaller sweep was a seventh. With the fixes applied to that commit, the first five below have the same history
up to their fault, and pass.

| Seed | Cause | Fix |
|---|---|---|
| 9004328 | No clock was wrong. Input that had waited in its socket for under 0.2 s counted as fresh, though we promise to know its age to 0.1 s | The limit is 0.1 s |
| 9006333 | A wall clock was set back during a suspension, in the second after a skip in which order time is not believed | That second is treated like the time before the first status |
| 9008367 | After a suspension of 3.2 s the node read the statuses that had waited for it. Most were under 0.6 s later than the one before, so they showed nothing | Gains that closely follow each other add up, for the age of a `WB.ONCE` too |
| 9010942, 526 ms early | With one region of two down, two nodes of the other jumped and the third followed them. It reported no gap, so starting nodes took it for a witness. All wall clocks had also stepped back by 20 s | A move ahead is reported like a gap. Wall clocks that are far behind no longer stop a starting node from taking the gaps off |
| 9009862 | The judge's. It looked a shard's hosts up in the latest cluster file, which had just dropped that shard, and so allowed nothing for a jump of all its replicas | It uses the node's own file |
| 9200161 | A wall clock was set back during a suspension of 0.2 s, which order time cannot show | A wall clock that is set back counts as a gap of 0.6 s, unless the calendar follows it |
| 9004859, 236 ms early | Every node had been starved, so the RTTs and the head start had grown to 500 ms. When the queues drained, the witnesses' allowance was still that long, and one region's clocks had jumped | The RTTs now leave out a queue that has stood for under 16 s |

Two more showed that a minority could still lead a sound node ahead, for good. Each has the same history up to its fault with its fix, and passes.

| Seed | Cause | Fix |
|---|---|---|
| 10008215 at `b6b00b0b`, 172 ms early | A node hosted two shards, so two of its peers were in the region that jumped. With a third region down, they outvoted it | Each region counts once, in steering and among the wall clocks |
| 2095 at `f6d196b5` (`--only --moves --scripts --sets --clocks --streamed-reads`), 188 ms early | Two replicas of five jumped while two were stalled, and so were most of the voters in touch | A minority of the members is followed only as far as its own gaps cannot explain, or the wall clocks have got |

Seed 9300135 with `--clocks` was the judge's. A lone node was paused while its wall clock stepped back by 100 ms, which is just what a jump of its monotonic clock looks like. It took the jump out, so order time
lost 100 ms and lives lasted that much longer. The judge now allows that loss if every node was paused.

## Short links

Over links of under 50 ms the head start was shorter than the witnesses' allowance. We let one node's two clocks jump in each of the last 49 ms of a lease, and asked that node for it. The table has the most by which the lease was taken early,
counted from its sending, in three and four regions. It also has the p50 of a lone write over links of about 0.15 ms, in a region without a majority, whose stamps exceed the head start.

| Option | Early by | That write | |
|---|---|---|---|
| As it was | 31 ms | 2.6 ms | |
| Every life lasts 35 ms longer | | | A key that was set for 100 ms would be there after 101, which Redis's tests forbid. Not built. |
| Allow no more than the head start, or 8 ms | 5 ms | 2.6 ms | Tried. |
| Allow no more than the head start | 0 | 11.1 ms | Tried. The write waited for the next heartbeat. |
| **The same, and ask for a heartbeat when a write waits** | 0, measured without the asking | 2.6 ms | Built. |

The cap also passes the scene of seed 7007803, as the head start takes the lesser of both ends' RTTs. The rule for that seed stays, since the head start uses one end's while the other has none. No scene shows that, so the two share a switch.

The cap alone changed no p50 or p99 of lone writes and reads, in 13 layouts with links from the default down to a five-hundredth of it, and with up to 40 ms of jitter.

## A tie between a large region and a small one

In default seed 11022432 at `da6deb88`, a shard had one replica in a region of four nodes, and one that was alone in its region. Both clocks of the lone node jumped by 293 ms, and one wall clock
of the four was 400 ms ahead. By region those two of five were most, so the jump won the tie. The sound replica followed it and bore it out, and lives ended 278 ms early.

The half that is ahead now also needs half of the nodes' wall clocks, as a step of the calendar does. Where the two counts disagree neither half moves, so that shard's bounds stay wide until a wall clock is put right.
We did not let the half that is behind win there, since one large region that was suspended could then set the others back. With the fix applied to that commit, the seed has the same history up to the move, and passes.

## A replica that missed a restart

In seed 1863 of the clock's simulator, two regions restart while the third is cut off. One has wrong wall clocks, so they begin at their disks, 1.5 s behind the third. We had read that as the judge's fault.
An independent check found that both were wrong.

- **The judge** objected during the cut, when the third had no `latest` and could serve nobody. The new clocks had raised the disks, and so made its old `earliest` count. Such a node's `earliest`
  now counts up to what was saved before the new clocks began, and in full again from its next proof.
- **The system** broke the invariant once the cut healed, which that seed did not reach. The third had a proof again, with an `earliest` about 1 s above its peers' `latest`, and closed that gap by only an eighth of a second each second.
  It could have confirmed a write that their reads still missed. We showed the broken bound in a scene, and not a client's stale read.

| Option | Why, or why not |
|---|---|
| Drop an `earliest` that ran on, if it is above the new bounds | Tried. The first bounds cover the node's own vote, so it never is. |
| Drop it if a peer has restarted, and no majority may have got there | Tried. `earliest` then went back in 5 of 2,000 seeds, which the judge forbids. |
| **Hold it still, with no `latest`, until the votes prove it** | Built. It applies only if a peer has restarted or skipped since the last proof. The other replicas serve meanwhile. |

## What is still known

- Jitter can raise one replica's head start above another's. A hidden jump of the first can then end the second's lives early, by the difference less a one-way trip, and within the old allowance. We have not tried to bring that about.
- A hidden jump of most of a shard's replicas ends its lives early by up to half a second. To those replicas it is a stall, so only lives that all lasted half a second longer would close this.
- After a hidden jump, `earliest` runs on from where it had got at seven eighths of the pace. Peers can answer stale reads until they have caught up with it.
- If most of the cluster is suspended at once, the calendar steps, and late replies are missed unless the kernels know of it. So are those after a gap of under 0.6 s in which both clocks stood still, or one that stopped a whole shard's too.
- Of the first 2,000 seeds of the clock's own simulator, two fail, at `63760e48` and since. Each has a cold start while the wall clocks are mostly wrong or have just stepped.
  - In 1258 some nodes start 2 s ahead. Their votes cover both times, so no life ends early, but the bounds are still 1 s wide after 15 s.
  - In 1657 two parts start far apart, and one node is still without a proof after 5 s.
- Seed 907 of the clock's own simulator passed at `c475b46` already. It is pinned, but its [cause](order-time-and-calendar.md#what-is-still-known) is not mended. Nor have we shown that cluster seed 52134's is, though the new draws pass.
