# 57. Other errors with no fault, and stalls

**Fixed in part.** [known-bugs.md](../known-bugs.md#errors-with-no-fault-and-stalls) lists what is left. None of it loses data.

**How it showed.** A rebuild failed 3 to 6% of pops on full VMs, and all of them on one machine whose network had little room. A node that could send a third of its load failed its region's writes (overload drill 13).
A gateway that changed replica answered after 1.51 s (seed 11018429 at `da6deb88`). A polite restart got a write of 4.5 MB refused (10014049 at `b6b00b0b`).

**Cause.** A rebuild [went to full speed](../giving-way.md#when-giving-way-gave-up) once it had made writes fail, and its least rate could be more than the room.
A gateway dials its detour only when it already needs it, and then refuses every write with under 700 ms left, since a new copy lives that long.
It also made all its copies in one turn. And the upload window took any copy for a sign of congestion, and halved.

**Fix.** Stripes give way to any trouble, and go to full speed only once that has proved useless.
A turn sends at most 4 MiB or 1,024 batches again, and nothing else goes to that shard until all are sent. A polite restart leaves the upload window as it is.

**Cost.** A rebuild takes longer where writes would fail: 55 s for 29 in that run, and up to eight times as long if commits stay overdue for another reason. A shard without a majority waits 3 s for full speed.

**An attempt that was undone.** For drill 13, a gateway dialled its detour when a ping was 50 ms late, and sent a write again with only 400 ms left, in a shorter copy. That drill then failed no write, but six of 96 drills had refusals, where five had.
An independent check ran six of those drills on a later build, with both changes and without. Three and four of them had refusals, and drill 13 had some both ways. So the changes only moved failures between drills, and a late copy could end as `UNKNOWN` where it would have been refused.

**An independent check** of the backlog's turns put a second failover, outcomes, a write to another shard and a deadline between two of them. Nothing was lost, doubled or reordered, and `turns.rs` keeps those cases.

**Test.** For the rebuild, the tests in `stripe_rate.rs` and `overload::a_replica_that_cannot_keep_up_gives_its_stripes_no_more_room`. For the gateway, `a_backlog_goes_to_another_replica_in_order_over_several_turns` and
`uploads::an_upload_goes_on_in_time_through_another_region_when_its_replica_stops_politely`.

## Fixed later

- **A held write waited 30 s for a replica that was cut off** (seed 18100060). It now waits 2 s. Only a run across shards waits longer, and only while that replica says that it hears its majority.
- **A write took two commits during a move** (seed 39800021 at `73f40035`). A parcel had filled the first window of the gateway that carried it. Parcels have a window of their own, and now take no room in that one.
- **`KEYS` was refused while a shard was on a detour** (39800170). Each repeat was for a time just after the node's last answer, which the far replica had long passed. It is now for a time after the clock's `latest`. A scene of that takes 369 ms where it took 496.
  Neither seed deals the same run on a later build. Seed 39800168, a hand-over of 12 s while every node is starved and a gateway is stalled, was not traced.
- **A sudden bottleneck sent a link to TCP.** [Bug 46](46-lossy-udp-and-narrow-links.md) has the cause.
- **A dial to a machine that was off took 3 s to fail**, but only in the simulator. A node gives up after 1 s, and the simulator now takes both limits from the same constants.
- **A late `FLUSHALL` got a needless `UNKNOWN`** if its shard gained a slot just afterwards, and that news passed its answer. The gateway knew that the slots had changed, but not when. A replica now names the times of the last two changes,
  and the gateway goes by the later one if it had heard of the earlier. They are not saved, so no level is needed. Behind two unheard changes, or a replica that has loaded the change from a checkpoint, the answer is still `UNKNOWN`.
  The tests are `a_late_flush_succeeds_though_its_shard_then_gains_a_slot` and `a_gain_has_changed_nothing_before_its_time_unless_an_earlier_change_went_unheard`.
- **A removed node that was alone in its region refused reads** once the others had reloaded (18020689). It asks each other node through one replica, and had kept those of the removed shard. A closed shard's replicas now come last.
  The test is `shrinking::a_removed_node_serves_reads_until_it_is_stopped`.

## What was no bug, or was gone

- **An overloaded witness in a region of two nodes** delays its neighbour, and fails nothing. Only another region could stand in for it, and the delay is less than that trip. So it is [only slow](../results-of-0.1.md#other-things-that-are-slow).
  One test allows the shortest such trip. The older one, which asks for no delay at all, is kept and expected to fail, since that delay is a cost of witnesses.
- **A large write that shares a new window with larger ones** is in time on links with 30 ms of jitter, and a test in `uploads.rs` keeps that. We take it that [bug 51](51-large-writes-refused.md) cured it.

## The old seeds

All four still fail at `3a93944a`, and no later build deals them the same schedule. The causes of 13006200 and 13011519 went with bug 51, and each has its test in `upload_window.rs`.

In 13009653 and 13013841 a clock was slow, which breaks no promise. The judge's bound is as it was. We could not make it object again, in 36 scenes of a jump under lag and 80 of a cold start on starved nodes.

## What is open

Each has a test whose name begins with `known_bug_57_`, and which is expected to fail.

| | Why | Test |
|---|---|---|
| A node that is slow only under load fails writes when its gateways leave it or go back to it, as in drill 13 | The attempt above failed | `overload.rs` |
| A bulk load across shards is refused when a full machine's lane is sealed | No time was left. A write cannot be sent again once a later one has gone to another shard | `overload.rs` |
| A pipeline across shards is refused for its own costly commands | No time was left. The [known cures](../cutting-one-pipeline.md#costly-commands) cost every such pipeline a commit, or leave an envelope's work unbounded | `pipelines.rs` |
| A move's brake refuses large values on slow links | [An attempt failed](../short-hand-overs.md#what-is-still-weak) | `late_takes.rs` |
| A hand-over takes over 500 ms if its driver dies and a replica of the taker stalls too | No time was left. The seal of that lane comes on top of the three commits | `late_takes.rs` |
| A link that suddenly narrows strands jobs | Even a pop that is sent 8 ms later times out, since its acknowledgements queue behind the peers' writes, and [the order cannot refuse it](54-late-pops-on-narrow-links.md). They would have to overtake envelopes, and no time was left for that. [Holding envelopes back](#holding-envelopes-back) was not enough | `known_bugs.rs` |
| A write is refused over 3 s after most of a shard's clocks have jumped, though those are few of the nodes (18100482) | No time was left. The bounds stayed 0.6 s wide for 4 s, since votes overlap and then come down slowly. Each commit still takes that much longer. Its scene passes now that nothing waits for a key's end, but seed 39100185 had a refusal with such bounds | `regressions.rs` |
| With a `log_size` of 16 KiB, lanes keep closing (18100573) | So small a log fills during one slow checkpoint. Each of that seed's 27 late seals fell in a checkpoint of 0.3 s, and with quick ones it had none, and passed. The default is 1 GiB. [An earlier checkpoint](../checkpoints.md#a-crowded-log) cures its scene. A heavier load can still fill so small a log | `regressions.rs` |

## Holding envelopes back

For the link that suddenly narrows, a replica stamped nothing while it had unsaved envelopes and most echoes were late. Each cell is the jobs stranded, and the calls that ended as `UNKNOWN`, in one simulated run.

| A node can send | 400 kB/s | 500 | 700 | 1,000 |
|---|---|---|---|---|
| **Nothing is held** | 204; 549 | 216; 546 | 209; 504 | 216; 524 |
| Held from 100 ms of lateness, with long ticks kept for 2 s | 51; 547 | 51; 833 | 92; 988 | 13; 969 |
| Held from 50 ms | 27; 685 | 22; 589 | 28; 921 | 63; 990 |

Fewer jobs were stranded, but never none, and more writes were left `UNKNOWN`. The rule would also cut in well below the 200 ms of queueing that a write window allows. It is [kept as a patch](../trials/narrow-link-rules.patch).
