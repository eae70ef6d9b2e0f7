# 17. One frozen or fast node ended lives early

**Fixed in part.**

**How it showed.** Two nodes started beside one that had been frozen for an hour, and took its time. After the next cold start, none of 20 keys was left 3 s into a life of 1,800 s, and a `WB.ONCE` push ran twice.
One fast clock, one slow wall clock and one frozen shard did the like.

**Cause.** Lives ended by order time, which has to leap ahead whenever clocks meet. Each rule about who follows whom was a guess, and a wrong guess deleted keys.

**Fix.** A shard measures its own age, from grants that its replicas put in the log. [docs/lives.md](../../docs/lives.md) has the rules. Four things were changed after a first design.

- It had each lane write its own grant, so a shard with lives needed most of its lanes open, and under overload a move never ended. Grants now travel with the heartbeats, and any lane logs them.
  That also puts the readings that show a fall of order time into the very envelope that begins the next life.
- It counted only stalls of over a second, and rejected writes until it had. Readings now count all the time, and only a gap of 2 s rejects anything.
- It charged a whole freeze to a life that the frozen node began as it woke, while the shard had no majority. Replicas now say how late each lane's batches came.
- It added a second to every life that moved, which `waybill check` caught. Both shards now measure through a hand-over, and a life keeps its end.

**Still open.** A machine wakes from a freeze of both its clocks while its shard has no majority, and stamps a write in the past. The write commits later, and its client is told `UNKNOWN`. Its life is short by the freeze if,
before the shard has settled the outage, either that machine restarts with its wall clock put right, or a replica forgets that the write came late, because it restarts or takes a peer's checkpoint. In the first case the log is that of a sound node which wrote, crashed
and stayed down, and that outage must count.
Such a life could be put off whenever its author has restarted. But that would also put off the locks that were acknowledged just before any power loss, with right clocks. No time was left to try it.

These cases are open too.

- **When a write came late to every replica that is up, and its author is gone, that author's last lives are put off.** Those of the commit before may have been acknowledged.
- **A life that begins just as both clocks of one node jump ahead is longer by that jump**, up to 2 s, so a read finds its key after its time. Older lives are not. No time was left to try a fix.
  See `known_bug_17_no_life_is_longer_for_a_jump_of_both_clocks_of_one_node`, in `crates/sim/tests/cluster/dates.rs`.
- **In a cluster of one region, a node that hears no other goes by its own clocks.** If both run fast meanwhile, its shard's lives end early, as they did before. It cannot tell that from the death of its neighbours,
  and two attempts failed on that. When it counted no such time, a cut of a minute with right clocks made every life a minute longer. When it made no grants, the survivor of two nodes took no write once its shard had a gap.
- **In under half of a region, a fast node's time wins the stall, and the calendar is not set back**, since too few wall clocks are heard. Dates are then ahead, and `EXPIREAT` goes by those. No time was left for that.
- **A lone node that starts with its wall clock ahead ends lives by it, even if other nodes join it before its first envelope.** Its shard begins to measure at the order time that the start gave it. Measuring from the last envelope instead
  could revive a key, since a lone node finds keys gone without logging anything. That was not tried. At `259575bf`, this fails `waybill-sim cluster --replay 2107 --weather stormy --only --resizing --sets --streams --clocks --overload --streamed-reads --backlogs`.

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

Now [one rule](../../docs/lives.md#keys-that-are-due) covers all writes: either the shard checks each key as the write comes to it, or the gateway has its replica's word that all keys have ended whose time was up when the write came.
That replaced the time limit of 0.6 s, and the status in which replicas announced their next expiry. See `crates/sim/tests/cluster/due_keys.rs`.

- Every command in a pipeline across shards, other than a plain `SET`, waits for that word. It takes an RTT inside the region, and as long as the replica is behind. Where keys expire all the time, it takes about 0.2 s.
  In one run of `waybill local` on a busy machine, the median of a pipeline of two `INCR`s went from 128 to 137 ms, and among expiring keys from 442 to 313 ms. In one region it went from 2.4 to 3.0 ms.
- While a shard is stalled, such a command is not sent, and neither is what follows it in its pipeline. It is refused if that lasts for a second.
- A push that is sent while a very short life may still be running can go with its list, as in Redis. An earlier test held that against it.

Ending the key by the write's own stamp was considered and not built. A leap of order time would then end lives early, unless every replica held the envelope back until a majority had measured the time, and that stalls the whole shard.
A first attempt let a parked move wait until its destination had ended. The simulator's judge objected, since a pop then waits beside an item. The push that would wake it is void instead.

**An only replica that counted no majority of its region** ignored the clocks that it did hear. With two nodes of four cut off, one that gained a minute took that minute off every life. Time now does not count while any
clock that it hears is over 0.5 s behind its own. Lives are then longer by the stall, 9 s in `nor_does_a_shards_only_replica_that_hears_only_half_of_its_region`. A slow neighbour can cost as much.
An independent check slowed, froze, paused and restarted that neighbour in regions of four to six. No life stopped for good, and none was over 0.4 s longer. In a region of two, a freeze of a minute cost 15 s.

Two fast replicas of four can end lives early. They are half of the regions, but can be a minority of the nodes, so that [is open too](new-more-ends-of-lives.md).

**Cost.** Measured with `waybill local` over the default links, old build against new:

| For a key whose time is up | Before | After |
|---|---|---|
| A read 3 ms later finds it | Never | Never |
| That read takes | 0 to 2 ms | 150 to 176 ms |

Grants are new in the log, the heartbeats and the checkpoints. An idle shard with lives syncs five envelopes a second in each lane. An outage that no sound clocks can vouch for does not count.

**Test.** `crates/sim/tests/cluster/lives.rs`, the tests in `crates/machine/src/state/ageing.rs`, and `a_life_ends_early_or_late_without_the_rule_that_it_needs`. The simulator's `judge/lives.rs` holds every write of every run
against the true time, both ways. The open cases are the `known_bug_17_` tests in `crates/sim/tests/cluster/lives.rs`.
