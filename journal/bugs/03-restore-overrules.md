# 03. A restored shard took slots from a healthy one

**Fixed.**

**How it showed.** A queue moved away from shard 0 after a backup, and its new shard never stopped. Once shard 0 was restored, the queue had its popped jobs again and
lacked the new ones. That took one of four mistakes: an old cluster file, `--shard` naming a shard that ran on, a reload of a restored shard that had been alone, or a slot that
the other shard had forgotten. And a correct `--shard 0,1`, once undone, left a queue with no owner. We found two more ways: restoring all the earlier shards with the file from
before a shard was added, and excusing the owner.

**Cause.** There were two. `restore --shard` took as free whatever the shards that answered did not own, and bid above the owner that their map named. And a shard gave its
founded slots the present time as their epoch even if it had not heard from every shard.

**Fix.** A restore changes no owner.

- `restore --shard` leaves each slot to the shard that the map names. It refuses if a named shard answers that the node does not host, or if the map has an active shard that the file lacks.
  These refusals are a courtesy: the rule holds for a named shard that is out of reach too.
- A shard that serves before it has heard every other gives its founded slots the lowest epoch.
- Such a claim also says how many shards the file had. A shard with a later number was not asked, and answers with a higher claim to the slots that are its own.

Always taking the lowest epoch would be simpler. But then one shard whose restore is undone, after the whole cluster was restored, would take slots from the others that serve them.

**Cost.** A slot that a running shard has forgotten comes back only by a restore of that shard.
`restore --shard` dials the named shards too, which takes 2 s if a machine is switched off. A claim has one more field.

An independent check found that restored shards still won if they moved the slot before they met the added one, and [that is fixed](16-two-owners.md).

**The opposite case.** If all the earlier shards were restored with an old file, and the added shard was started days later on its old disks, it took its slots back, and all that had been written to them since was set aside.
An id for each added shard would not help, since the restored shards get the very file that it had. What differs is that one history ended before the other began. So each shard records when it last ran a write.
When shards that have gone back hear of the added shard, they claim anew those of its slots that they have changed since. If that is starting, and has neither written nor been heard serving after their last write, it
makes no claim against those, and sets its own keys aside. One that runs, or has served since, keeps its slots as before.

For that, a cluster's only shard gives its slots an epoch with its first write. That can be above the added shard's, so a shard that has heard a stranger serves again only once the stranger has answered its map.

The two times are order times of shards that were not in touch, so wall clocks that were far off can choose the wrong side. Either way the loser's keys are set aside, and `status` says so.

The same goes for shards that come back from snapshots. One that was wrongly started on an excuse still loses to a shard that it knew of, as `trust-disk` warns.

An independent check broke the first form of this rule twice. A stopped added shard gave up *all* its slots to restored shards that had merely started, so its live jobs were set aside for a backup's, though nothing had been
written to them. And after a snapshot, a database other than 0 was parted between two shards. Now only changed slots are given up, and such a database goes whole. At first a slot in which a key had only
expired counted as changed too, so one lock that ended could cost the added shard a live queue. Each slot now records when a command or a move last changed it, in 8 more bytes of memory and of each checkpoint.
Another check sent sixteen commands that change nothing to restored shards on real processes. Only an `LTRIM` cost the added shard its slot, since that counts as a write even then, as it does for `WATCH`. It carried clusters of `3a93944a` and `6c34389e` over by the changelog's steps, and each build refused the other's folders untouched.

**Test.** In `crates/sim/tests/cluster/owners.rs`: `a_restore_of_some_shards_changes_no_owner_that_the_map_names`, `a_restore_of_both_sides_of_a_later_move_can_be_undone` and
`a_restored_shard_takes_no_slot_from_one_that_it_did_not_ask`, whose scenes `mutations.rs` plays without each rule. `restored_shards_do_not_win_an_added_shards_slot_by_moving_it` is there too, and so are
`an_added_shard_that_is_started_late_takes_no_slot_from_a_restored_cluster` and `an_added_shard_that_has_served_since_the_restore_keeps_its_slots_through_a_restart`. `disks/regrouping.rs` has the refusal on real processes.
The later check added `an_added_shard_that_is_started_late_keeps_what_the_others_have_not_written_to` and `an_added_shard_that_is_started_late_yields_a_database_whole`.
The expiry's test is `an_added_shard_that_is_started_late_keeps_a_slot_in_which_a_key_has_only_expired`.
Default seeds now name a running shard in `--shard`.
