# 03. A restored shard took slots from a healthy one

**Fixed.**

**How it showed.** A queue moved away from shard 0 after a backup, and its new shard never stopped. Once shard 0 was restored, the queue had its popped jobs again and
lacked the new ones. That took one of four mistakes: an old cluster file, `--shard` naming a shard that ran on, a reload of a restored shard that had been alone, or a slot that
the other shard had forgotten. And a correct `--shard 0,1`, once undone, left a queue with no owner. We found two more ways: restoring all the earlier shards with the file from
before a shard was added, and excusing the owner.

**Cause.** There were two. `restore --shard` took as free whatever the shards that answered did not own, and bid above the owner that their map named. And a shard gave its
founded slots the present time as their epoch even if it had not heard from every shard.

**Fix.** A restore changes no owner.

- `restore --shard` leaves each slot to the shard that the map names. It refuses if a named shard answers, or if the map has an active shard that the file lacks.
  These refusals are a courtesy: the rule holds for a named shard that is out of reach too.
- A shard that serves before it has heard every other gives its founded slots the lowest epoch.
- Such a claim also says how many shards the file had. A shard with a later number was not asked, and answers with a higher claim to the slots that are its own.

Always taking the lowest epoch would be simpler. But then one shard whose restore is undone, after the whole cluster was restored, would take slots from the others that serve them.

**Cost.** A slot that a running shard has forgotten comes back only by a restore of that shard. A node that was left out of a restore cannot be restored once its shard runs, and
copies its peers instead. `restore --shard` dials the named shards too, which takes 2 s if a machine is switched off. A claim has one more field. If all the earlier shards are restored with an old file and
an added shard is started later on its old disks, that shard gets its slots back, and what was written to them in between is set aside.

An independent check found that restored shards still won if they moved the slot before they met the added one, and [that is fixed](16-two-owners.md). It left the last cost as it is. Two histories of the slot then hold acknowledged
writes, and the added shard's disks are the same whether it was meant to go or was only down. The operator chooses by giving the nodes a file that has it.

**Test.** In `crates/sim/tests/cluster/owners.rs`: `a_restore_of_some_shards_changes_no_owner_that_the_map_names`, `a_restore_of_both_sides_of_a_later_move_can_be_undone` and
`a_restored_shard_takes_no_slot_from_one_that_it_did_not_ask`, whose scenes `mutations.rs` plays without each rule. `restored_shards_do_not_win_an_added_shards_slot_by_moving_it` is there too. `disks/regrouping.rs` has the refusal on real processes.
Default seeds now name a running shard in `--shard`.
