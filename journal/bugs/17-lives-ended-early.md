# 17. One frozen or fast node ended lives early

**Fixed by a redesign**, but for the limits in [lives-by-stopwatch.md](../lives-by-stopwatch.md). No key is ever due now, which also ends the slow and refused
reads of a cache with short TTLs. The rest of this page is the record of the first fix, whose code now only replays old logs, and of what that left open.

**How it showed.** Two nodes started beside one that had been frozen for an hour, and took its time. After the next cold start, none of 20 keys was left 3 s into a life of 1,800 s, and a `WB.ONCE` push ran twice.
One fast clock, one slow wall clock and one frozen shard did the like.

**Cause.** Lives ended by order time, which has to leap ahead whenever clocks meet. Each rule about who follows whom was a guess, and a wrong guess deleted keys.

**Fix.** A shard measures its own age, from grants that its replicas put in the log. Four things were changed after a first design.

- It had each lane write its own grant, so a shard with lives needed most of its lanes open, and under overload a move never ended. Grants now travel with the heartbeats, and any lane logs them.
  That also puts the readings that show a fall of order time into the very envelope that begins the next life.
- It counted only stalls of over a second, and rejected writes until it had. Readings now count all the time, and only a gap of 2 s rejects anything.
- It charged a whole freeze to a life that the frozen node began as it woke, while the shard had no majority. Replicas now say how late each lane's batches came.
- It added a second to every life that moved, which `waybill check` caught. Both shards now measure through a hand-over, and a life keeps its end.

**What the first fix left open.**

- **With no fault, a script in a pipeline across shards, or a move in a long one, can put a job on a list whose time is up.** It reaches its node just before that time, so its gateway waits for nothing, and its shard does not check it. The job is pushed just after,
  and is ordered first. In Redis it would have begun a new list, though one that was pushed a moment sooner would have gone with the old. A script that has come back and is no longer checked can do the same.
  Rejecting such a write has failed before, with `TRYAGAIN` for sound clients, and ending the key by the write's stamp would end lives early.
  An attempt to keep every move to its shard failed, because it harmed clients with no expiry at all. A pipeline of 100 moves over two shards took 15 s instead of 0.13 s, and a connection that sent 30 a second was 13 s behind after 5 s.
  A client that times out then sends its writes again. Any script may be a move, so they were left alone. A replica might instead hold the batch back until its keys have ended, and no time was left to try that.
  See `known_bug_17_so_does_one_that_overtakes_a_script_there` and the test after it, in `crates/sim/tests/cluster/due_keys.rs`.
- **A frozen author that restarts is still believed if too few replicas can say whether its write was acknowledged**, as when a peer dies just after that start. The same disks and readings follow from a sound author that gave a lock
  with that peer's vote and then lost power, and doubting it would put that lock off by the whole outage. Only waiting for that peer, or holding each reply until the log has vouched for it, could be right in both runs. Neither was built.
  It is also believed in a shard's only replica, and a replica that restarts forgets a lateness of under 0.1 s.
  See `known_bug_17_nor_one_if_a_peer_dies_as_that_author_restarts`, in `crates/machine/src/state/tests/lives.rs`.
- **A freeze of under 2 s is still taken off a life whose slot is taken before the giver's log shows that freeze.** The write and the *give* must both be stamped in the past, which takes a shard with no majority meanwhile.
  A longer freeze mostly makes *take* overdue, so that it is declined: in 48 simulated runs with freezes of up to 1 s, `PTTL` was at most 115 ms short.
  An attempt had the last pass wait until the giver's last lives were vouched for, and allowed twice the time for it. That mended the case. But with no fault, any write with an expiry then doubled the time
  in which a slot has no owner, from 120 ms to 210 to 265 ms. No time was left to show that the promised 500 ms still held, so it was not kept.
  See `known_bug_17_a_short_freeze_cuts_no_life_whose_slot_is_taken_at_once` and `known_bug_17_nor_does_a_freeze_that_is_shorter_than_a_hand_over`.
- **With right clocks, an older life can be put off by a whole outage** if a write that was not acknowledged before it touched its key, and came late with over 16,384 other ends that lie around that life's.
  After a power loss that is new, and is the price of ending none of those lives early. Listing more would make it rarer and not end it, since a life is known only by its end. No time was left for that.
  See `known_bug_17_nor_is_an_older_life_that_ends_among_too_many_to_list`.
- **In a cluster of one region, one fast node whose neighbours all restart** goes by its own clocks, since they take its time.
- **A lock that was given just before a power loss is put off by the outage if its only other holder returns with an older or empty disk.** That disk gets the write late, and does not know that it once had it in time.
  In a shard of two, an empty disk now abstains (`nor_one_that_a_new_disk_gets_late`), unless the author dies again at once. A frozen author is then believed, so it abstains only where that is half of the cluster, or a witness stops its writes.
  An independent check found that with `reads = "local"` one frozen node of four cut a life short by the whole freeze: `nor_does_one_of_two_replicas_with_local_reads`.
  An attempt to do the same in larger shards failed: with three replicas, a frozen author's write ended early by the whole freeze, which is worse. See `known_bug_17_no_lock_is_put_off_that_an_older_disk_gets_late`.
  No rule at the restart can be right. A frozen author leaves the same two disks and the same wall clocks, and its write must be put off: `nor_does_one_whose_peer_returns_with_an_older_disk`.
  Only the reply could differ. An attempt held each reply until the log had vouched for the lives before it. That kept this lock's date, but a write with an expiry took 310 ms in place of 175, and a gateway's other replies wait behind it.
  It also failed two tests of lives, one by never finishing, and a read can still show the key before it is vouched for, so it was dropped. Taking the word of the author's witness failed too: a node that was frozen with its witness then lost the whole freeze
  (`nor_does_one_that_was_frozen_with_its_witness`). In the simulator the power has to fail within 0.1 s of the reply, with a bare majority up. About 3 default seeds in 1,000 do that, such as 18000819 and 18000867 at `aef93c37`.
- **In a shard of two, a node that was frozen together with its witness is believed** if it writes as it wakes, restarts, and its peer returns with an empty disk. The life loses the whole freeze. Letting no empty disk abstain would mend it,
  but put off locks after a power loss with right clocks, as above. See `known_bug_17_nor_if_its_peer_then_returns_with_a_new_disk`.
- **A frozen author is believed if both its clocks make the freeze up just after its write**, while its shard has no majority. To every node that looks like a pause which has held the write up. An attempt doubted an author after
  each long gap between its turns, as after a restart. That mended it, but with right clocks a plain pause then moved a lock's date in 26 runs of 120. See `known_bug_17_nor_a_freeze_that_its_authors_clocks_then_make_up`.
  Two frozen replicas, the author and then the only other holder, can still do the like before a power loss.
- **A freeze of under about 0.25 s is taken off a life** that the node begins as it wakes, if it then restarts. Too little time is in doubt for a put-off, and a lower limit would make the next case more common.
  See `known_bug_17_no_life_is_charged_a_short_freeze_of_an_author_that_restarts`.
- **The date of a lock that was slow to commit can move after a power loss**, with right clocks. Its write came over 0.25 s late to its author's peers, which on their disks looks like a frozen author, so the life is put off by that lateness.
  In 150 runs that starved the nodes and cut the power at a reply, three had such a lock, which outlasted its length from the reply by at most 0.25 s. See `known_bug_17_nor_one_that_was_slow_to_commit`.
  An attempt had a peer withdraw its report once a prompt grant showed that the author's clocks had lost no time. An independent check then froze the author, and added a second fault and a crash. In 19 runs of about 400, a life lost the whole freeze
  only because of the withdrawal, since a grant also seems prompt to a peer that has been frozen in turn. So it was undone: `a_late_write_stays_late_though_its_holder_is_frozen_in_turn`.
- **Half of a shard's replicas whose clocks keep gaining alike can end its lives early**, though they are two or three nodes of twelve. Of a minute gained, a life lost 50 to 60 s. A region checks its replica by its other nodes' steady clocks,
  and those follow if the steps are short. Three replicas that jump all the time never get as far as that comparison, and a shard that is cut off has nobody to compare with. One long jump ended no life early.
  Two attempts failed. Stopping a replica's limit while it is ahead of its region changed nothing. Making the comparison during gaps too mended the constant jumps, but neither short steps nor a steady gain of 50%.
  The cure is probably to compare with the neighbours' monotonic clocks, which nothing steers, and no time was left for that. See `known_bug_17_nor_do_two_nodes_of_twelve_that_gain_in_short_steps` and the two tests after it.
- **An excused start goes by its own wall clocks, even if they are all ahead.** No fix is possible. A stop of two minutes with right clocks leaves the nodes the same disks and the same readings as a stop of one minute with clocks
  that are a minute ahead, and nobody else answers. So one of the two runs must be wrong, and not counting the stop would revive expired keys with right clocks. The test plays both runs.
- **On busy machines, a jump of both clocks of one node makes lives longer if their slot then moves**, by the hand-over's 0.5 s. That node's fall back is taken off the other lanes' reach, so the giver has time unmeasured.
  Three such jumps in turn had 0.3 s written off. An attempt gave the charge back to each lane whose next grant showed no fall. It mended this case, but a grant that was long on its way then hid a real fall,
  and lives ended 149 ms early: `a_lane_that_seems_to_have_seen_no_fall_is_still_charged_for_it`, in `crates/machine/src/state/ageing.rs`.
  `waybill check` with no allowance for it found late keys in both of two runs with moves, and none in 22 nudges without. A life that begins during the jump is not longer: its write takes effect, and is answered, later.
- **With right clocks, a hand-over makes lives longer by 0.2 to 0.35 s if a late write has just begun a life in the giver, and its author is gone.** The giver cannot vouch for that one life, and a hand-over treats all alike.
  No time was left to ship the list of such lives. See `known_bug_17_nor_if_that_write_has_begun_another_life`.

**An independent check** ran pauses, kills and stops in five layouts, and found no life more than 8 ms off. It found four new faults, which are fixed.

- With one or two regions, one node whose clocks gained a minute stalled its shard, [its time won](23-clocks-that-never-met.md), and its reading alone took that minute off every life. Two lanes must now agree, and an only lane
  is checked by its region. Lives in a cluster of one region are then longer by the stall, about 10 s. See `one_fast_node_ends_no_life_early_in_a_cluster_of_one_or_two_regions`.
- A node that was cut off refused even stale reads of the keys whose time had just been up, for the whole cut. See `a_node_that_is_cut_off_answers_stale_reads_of_keys_whose_time_was_just_up`.
- An export put a shard's dates off by as long as that shard's time was behind the backup's. See `an_export_keeps_the_dates_of_a_shard_that_stopped_before_the_others`.
- A leap that both shards wrote off during a copy was added to every life that moved. See `a_leap_that_both_shards_write_off_during_a_copy_is_not_added_to_a_life`.

**Two later fixes** undo harm that this one did with right clocks.

- An outage did not count at all if a write came late to every replica that was up, and its author was gone. Each envelope now names its lane, and the shard lists the lives that it began until they are vouched for.
  Only those are put off. See `an_outage_counts_though_a_write_came_late_and_its_author_is_gone` and `only_the_lives_that_a_late_batch_gave_a_length_are_put_off`.
- A push that was sent just after its list's time was up was acknowledged, and vanished with the list. Such a write is now void, and is sent again. See `a_push_to_a_list_whose_time_is_up_begins_a_new_list`.
  It takes one or two commits longer, and a write that comes while its connection has one in flight at another shard may wait a commit. Each op takes one more bit of the log.

**A second independent check** closed that loss for pipelines across shards, whose writes cannot be sent again. An attempt to reject those had failed, since the client got `TRYAGAIN` with no fault. The gateway now holds them back
while their shard has a due key. See `so_does_a_push_in_a_pipeline_across_shards`. Where keys expire all the time, such a pipeline takes 0.1 to 0.35 s longer, and replicas send their status with each commit.
It also found [another way for dates to move](new-starved-nodes-lengthen-lives.md).

**A command could still find a key that was due, with no fault.** A pop or a read in a pipeline across shards did, and a push there if the life was shorter than its replica's lag. So did a script that made up the key's name,
a write that had waited for 0.6 s, a `WATCH` and its `EXEC`, a parked `BLMOVE` with its destination, a read of that destination, and a read-only script. A job that was pushed so went with its list.

Now [one rule](../../docs/internals/expiry.md) covers all writes: either the shard checks each key as the write comes to it, or the gateway has its replica's word that all keys have ended whose time was up when the write came.
That replaced the time limit of 0.6 s, and the status in which replicas announced their next expiry. See `crates/sim/tests/cluster/due_keys.rs`.

- Every command in a pipeline across shards, other than a plain `SET`, waits for that word. It takes an RTT inside the region, and as long as the replica is behind. Where keys expire all the time, it takes about 0.2 s.
  In one run of `waybill local` on a busy machine, the median of a pipeline of two `INCR`s went from 128 to 137 ms, and among expiring keys from 442 to 313 ms. In one region it went from 2.4 to 3.0 ms.
- While a shard is stalled, such a command is not sent, and neither is what follows it in its pipeline. It is refused if that lasts for a second.
- A push that is sent while a very short life may still be running can go with its list, as in Redis. An earlier test held that against it.

An independent check tried this rule across moves, failovers, narrow links, overload and a stalled shard. Nothing was refused with no fault. It found two more ways to lose a job with its list, and both are fixed.

- The shard went by the time at which the gateway thought it had sent the write. That is behind by as long as the replica's last status took to be heard, until the next one comes. The shard now goes by the write's stamp.
  See `so_does_a_push_at_a_gateway_that_was_slow_to_hear_its_replica`.
- Each blocked pop was counted as taking a job, though it might fail or be served from another list. The move behind it was then woken unchecked. See `so_does_one_whose_move_is_not_the_first_in_line`.

A review of that repair still lost a job, with no fault. A pop of two lists stood between two moves, and took what the first had just brought to its other list, so the second was woken unchecked. No forecast of the line is exact,
since a pop can also be refused. So each move's destination is checked again as it is woken, and if that is due, its gateway sends it again. That costs the move a commit or two, in which a pop behind it may get the job.
See `so_does_one_whose_move_is_reached_only_by_what_an_earlier_one_does`.

An independent check ran that on real processes, with random lines of blocked moves, short lives, scripts, transactions and `WB.ONCE`. With round trips of 4 ms, 6 of 2,519 jobs were still lost, and none of 2,829 over the default links.
A move that had been sent twice before it parked was not checked when it was sent again, since its gateway went by what it had learnt then. A pop that comes back from its place in line now counts as new.
See `so_does_one_whose_move_had_been_sent_again_before_it_parked`.

It also lost jobs that overtook an unchecked move in a pipeline across shards: 106 and 29 of 768 when it aimed at that moment, with round trips of 4 and 60 ms. A move in [a short pipeline](../../docs/internals/expiry.md) now keeps to its shard,
where it is checked, and any move stays checked when it comes back. The same runs then lost none. That costs a commit for each change of shard: five moves that alternate between two shards take 0.62 s instead of 0.13 s,
and on a connection that sends ten such moves a second, the median went from 0.12 to 0.35 s. A move whose keys are due at every attempt is refused, which is new, and is kept because a lost job is worse. On real processes, an independent check had 59 of 243 refused
whose destination lived 5 ms at a time, and none at 300 ms. Of transactions that also read keys which others kept setting with lives of 0.1 to 3 s, 11 to 72% were. It found no hole, hang, or lost or doubled job.
See `known_bug_17_no_move_is_refused_whose_destination_keeps_expiring`. Longer pipelines and scripts are open, as above.
See `so_does_a_job_that_overtakes_a_move_in_a_short_pipeline_across_shards` and `so_does_a_job_that_overtakes_a_move_which_has_come_back`.

It also measured the wait behind a stalled shard. Of pipelines that began with a write to that shard, one that was sent 0.3 s into the stall had its writes to sound shards refused too, after 1 s.
Before the rule, that one's were applied, and those of one at 0.6 s were refused. Once the shard was known to be out, they succeeded at once, as before.

Ending the key by the write's own stamp was considered and not built. A leap of order time would then end lives early, unless every replica held the envelope back until a majority had measured the time, and that stalls the whole shard.
A first attempt let a parked move wait until its destination had ended. The simulator's judge objected, since a pop then waits beside an item. The push that would wake it is void instead.

**Dates moved with right clocks while slots were being copied**, by 355 and 538 ms in the simulator's seeds 17000716 and 17100060 at `92f2a458`. A replica died or paused with late writes, and no life was put off by itself during a move,
so the time was written off for all. Now only the hand-over prevents that. A key that is put off has a new stamp, so the move copies it again, and a taker leaves its copy alone. That also keeps a frozen author that restarts from cutting a life short then.
See `an_outage_counts_though_a_write_came_late_during_a_copy` and the test after it.

**An only replica that counted no majority of its region** ignored the clocks that it did hear. With two nodes of four cut off, one that gained a minute took that minute off every life. Time now does not count while any
clock that it hears is over 0.5 s behind its own. Lives are then longer by the stall, 9 s in `nor_does_a_shards_only_replica_that_hears_only_half_of_its_region`. A slow neighbour can cost as much.
An independent check slowed, froze, paused and restarted that neighbour in regions of four to six. No life stopped for good, and none was over 0.4 s longer. In a region of two, a freeze of a minute cost 15 s.

Two fast replicas of four ended lives early too, which [is fixed](new-more-ends-of-lives.md) if they run well ahead of sound neighbours.

**Any late write of a node that then died made a later move lengthen every life**, with right clocks. `waybill check` had found keys 0.3 to 0.5 s late in three runs on a busy machine. No shard had written time off,
and each key's slot had been moving during its life. All three runs had wrong clocks too, but the simulator showed the like with none, for a write that came 0.1 to 0.3 s late. A giver is now in doubt over late batches only if they began a life.
See `nor_does_a_move_after_a_late_write_whose_author_is_gone`.

**Five narrower cases** were closed last. Their tests are in `crates/sim/tests/cluster/lives.rs`.

- A machine woke from a freeze while its shard had no majority, stamped a write in the past, and restarted with a right wall clock. The freeze then looked like time that it was down. Now its word does not count for a batch that came
  late to so many replicas that no majority had it before. No client was told of such a write before it came, so its life can be put off by as much. After a power loss, that can keep the gap open for up to a second, until enough replicas have spoken.
  A replica also keeps on disk which batches came late, and counts those in a peer's checkpoint as coming with it. See `nor_if_that_node_restarts_with_a_right_clock_before_the_write_commits` and the tests after it, up to `no_lock_is_put_off_that_a_replica_gets_in_a_checkpoint`.
- A dead author's last acknowledged locks were put off together with its late write. Grants now say which batches were late. See `an_outage_counts_for_the_last_lock_that_a_dead_author_has_given`.
- A shard's only replica that heard no other node went by its own fast clocks. Two attempts had failed, one by not counting the cut and one by stopping the survivor of two nodes. In a region of three or more it now stops serving,
  and counts the whole cut once a neighbour bears it out. By default it already refused commands then, for want of a witness. With `reads = "local"` that refusal is new. See `nor_does_a_shards_only_replica_that_is_cut_off_from_its_region`.
- In under half of a region, a fast node's time won the stall and took the date along. The calendar now goes back by the wall clocks that are heard, however few. A replica whose own time is far ahead proposes no step forward, since that
  took effect just after the next leap. See `one_fast_node_puts_no_date_ahead_in_under_half_of_a_region`.
- A lone node that started with its wall clock ahead, and was joined at once, began to measure from there. It now begins at its last envelope, unless it has answered a read, which may have found a key gone. A write-off also no longer leaves
  dates up to 0.1 s early. See `nor_does_a_lone_node_that_starts_with_a_wrong_clock_just_before_it_is_joined`.
  `waybill-sim cluster --replay 2107 --weather stormy --only --resizing --sets --streams --clocks --overload --streamed-reads --backlogs` ends lives 2 s early, which the judge accepts. There every wall clock is 2 s ahead across the restart, which is no minority.

**An independent check of those** found three new faults, which are fixed, and the moving date that is open above.

- After a plain power loss, a lock that had been given was put off by the whole outage if an unacknowledged write ended in the same millisecond, since lives are listed by their ends. Only keys that were written since the late batch are
  now put off. See `nor_one_that_ends_together_with_a_late_write`.
- In a region of two, a neighbour that froze for 1.5 s made a sound replica discount all of an outage. Turns in which its region bears it out now stay counted. A first attempt cleared all earlier turns too, and let a fast node end
  lives early. See `a_short_freeze_of_a_neighbour_does_not_discount_a_whole_outage`.
- A key that a lone node had just found gone came back if the node was killed, and joined with its wall clock set back. It now measures from its disk's time then. See `so_it_does_if_the_node_restarts_to_be_joined`.

**A read could find another date, with right clocks.** It checked for a gap at the time at which it came, but after a stall it ran as of a later envelope, at which the age stood still. In 5 of 24 simulated runs with stalls of 2 s,
`PEXPIRETIME` was 1 to 153 ms late for a moment. Such a read now waits for the gap to end. See `nor_does_a_read_that_waits_through_a_stall_find_another_date`, in `crates/sim/tests/cluster/dates.rs`.
That may be why a date once differed by 12 ms after moves and a restore on a starved machine, but the run was not kept. Two shards that have each stepped their calendar can also differ, by 2 ms in the simulator. A move then changes a date, and not the life.

**Lives can now always be put off one by one.** Until then a frozen author that restarted was believed in three cases, and in the same three a dead author's lateness was written off for all lives.

- During a hand-over, the keys of the slots that were given are put off too. The copy may lack that, so the giver sends no *take* for that *give* any more. The slots come back and are given again, which costs one more hand-over.
  See `a_frozen_author_that_restarts_during_a_hand_over_cuts_no_life`, `nor_is_one_that_it_begins_just_before_a_slot_is_given` and `an_outage_counts_though_a_write_came_late_during_a_hand_over`.
- Beyond 16,384 different ends, the shard keeps the range of each envelope's ends. Every life in that range is put off whose key was written after the late batch. That can include an older life that an unacknowledged write only touched,
  also after a power loss with right clocks. See `a_frozen_author_that_restarts_cuts_none_of_too_many_lives_to_list` and `so_they_are_if_they_are_too_many_to_list`.
- A move's parcels need no put-off. A parcel is stamped above the time at which its giver counted what was left of each life, so no freeze can put it earlier than that.
  Seed 18000493 moved its dates by 592 ms at `aef93c37` because a dead author's last lives were not listed.

**Two cut-off nodes of five, in a cluster of one region, bore out each other's fast clocks** and ended their shards' lives early. All that they see is as if the other three had died, so they cannot both go on and be right.
A shard's only replica now stops serving while it hears under half of the nodes of its region that it has ever heard, as it did while it heard none. **That costs availability: if three nodes of five are down, the other two refuse commands too**,
until one returns or they are restarted [with an excuse](../../docs/reference/recovery.md#starting-while-a-shard-is-down). See `nor_do_two_nodes_of_five_that_are_cut_off_and_run_fast_alike` and
`with_right_clocks_all_the_time_counts_in_which_an_only_replica_heard_no_majority`.

**An independent check of those** swept 150 stormy seeds with moves and wrong clocks, and found no slot with two owners, no lost key and no stuck move. It found [a leap that a taker was not told of](new-more-ends-of-lives.md), and the older life that is open above.
With five real nodes in one region, a first start, a rolling restart, excused starts, and shrinking and growing all worked. But nodes whose shards are empty count too. The others halt if those are most of the region and stop before a reload has removed them.
And two nodes of five serve again only once both have restarted with an excuse.

**A cold start with one region's wall clocks ahead had its outage written off**, if that was under 2 s. The audit's `ageing` found lives 1.7 s too long so, in seed 7109. The wrong clock's gain was taken off the other lanes' reach
before they had vouched for the outage, which only a gap prevented. Such a gain now makes a gap of any outage, for at most a second. Of 80 simulated starts, 37 had moved a date, and none does.
See `nor_does_a_cold_start_with_one_regions_wall_clock_ahead`, in `crates/sim/tests/cluster/dates.rs`.

**Cost.** Measured with `waybill local` over the default links, old build against new:

| For a key whose time is up | Before | After |
|---|---|---|
| A read 3 ms later finds it | Never | Never |
| That read takes | 0 to 2 ms | 150 to 176 ms |

Grants are new in the log, the heartbeats and the checkpoints. An idle shard with lives syncs five envelopes a second in each lane. An outage that no sound clocks can vouch for does not count.

**Test.** `crates/sim/tests/cluster/lives.rs`, the tests in `crates/machine/src/state/ageing.rs`, and `a_life_ends_early_or_late_without_the_rule_that_it_needs`. The simulator's `judge/lives.rs` holds every write of every run
against the true time, both ways. [Stopwatches](../lives-by-stopwatch.md) later replaced all this, and [findings](../settling-in-one-step.md) closed its last open case.
