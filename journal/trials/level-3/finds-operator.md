# The operator's tools

Found on release 0.2.0, worst first. The scripts need repro/harness.py on the path (`. ./env.sh`), and `_site.py` and `_fleet.py` (a copy of found/fleet's) beside them. `try/` has the loads that found nothing.

## O1. `import --mirror` from one address in front of several Redis replicas exits 0 with queues missing (P134, P136)
- Script: `mirror_from_a_reader_endpoint_misses_keys.py`. No fault, no writer, replicas in step. It is chance for each changed key, so the script tries up to 60 switch-overs; 3 of 3 runs showed by the fifth. Control (the balancer uses one replica): 60 of 60 right.
- Trigger: `--from` is a reader endpoint, a Kubernetes Service or HAProxy. Output: "Verified 29901 keys. Different: 0", while Redis has 30,006, and a queue is empty in Waybill. A run that exits 1 says "import again", which the script does.
- Cause: `migrate/src/import/mod.rs::Scan::next` shares one SCAN cursor among 16 workers' connections. A cursor means nothing on another process (another hash seed), so each pass skips some keys and counts others twice. The verification is the same pass. By the code, `persevere` also carries a cursor over a restart or failover of Redis.
- Fix: scan each master on one connection, and begin again if that breaks. Compare `run_id` on every connection, and refuse or warn if they differ.

## O2. `restore --shard` drops acknowledged writes across shards from before its date; a renamed key is then in no shard (P75, P39; "nothing is half applied")
- Script: `restored_shard_loses_a_write_across_shards.py`. No fault. 3 of 3. Control (the date is 2 s later): right.
- `MSET` and `RENAME` are answered OK; shard 1 is restored to 90 ms later. It has the old value, and the renamed key exists under neither name. `restore-keys` of that very date has both writes, so this is not the date's error of 50 ms. A single backup under load does it too (`try/holds.py`: 2 of 8 MSET clients). The window is from the reply to the release: about one commit, and by the manual 0.7 s more if the gateway dies.
- Cause: `machine/src/state/regroup.rs::regroup` keeps the saved holds open. The restored shard asks the running decider, which dropped its decision 0.7 s after the release, and so releases without the write. The decision is in the same backup, but only `migrate/src/saved.rs::Reader::read` (`holds.complete`) uses it.
- Fix: in `layout.rs::Share::assemble`, read the saved deciders' tables and settle each hold whose anchor is not being restored.

## O3. Undoing a whole restore one shard at a time leaves a third of the queues with no owner (P133, P19)
- Script: `undo_of_a_whole_restore_by_shard_loses_slots.py`. No fault. 2 of 2, and once with another layout. Control (all shards stopped together): 12 of 12 queues are back.
- Trigger: slots have moved, as in any grown cluster, so a whole `restore` divides them anew. backups.md says to undo by stopping "all the shard's nodes", and not that all shards must be down at once. Every command exits 0. 4 of 12 queues get TRYAGAIN, with `no-owner` and `set-aside`, though every disk is back. The keys are not erased, but are set aside, and `status` calls them older than what was forgotten. It ends as known 1.4 does, but needs no old disk. recovery.md's cure is to go forward to the restore again.
- Cause: the restored shards that still run have later epochs, so `machine/src/state/moves/owners.rs::learn_owners` takes those slots from the first undone shard. That then logs the map, and hands it to the shards that are undone later. `node/src/backup/undo.rs::undo_restore` asks no running shard, as `restore.rs::even_shares` does.
- Fix: note that the restore was a whole one, and refuse its undo while another shard of it runs. Say so in the manual.

## O4. After a whole restore, `remove-shards` and `apply` exit 0 for an added shard that is down and full (P125, P19)
- Script: `remove_shards_drops_a_restored_shard.py`. Every time. Control (a founding shard): refused. Also refused once the shard has run since the restore.
- Trigger: a grown cluster is restored; the added shard's nodes are not up; the others start on a true `excuse`; the operator runs `remove-shards` on it, trusting its guard. A third of the slots lose their owner, the shard's nodes exit with 1, and its number cannot be used again. The keys remain only in the backup and on those disks. In the same state `backup` saves nothing ("does the cluster file list every shard?"), against P127.
- Cause: `machine/src/layout.rs::Layout::share` gives each shard an empty map, so a shard above `founding_shards` is `Joining` again. `wire/src/owner_map.rs::can_spare`, and so `closing.rs::is_known_spare`, `reload.rs::check_change` and `running.rs::missed`, take it for never active.
- Fix: a whole restore marks every shard that it gives slots as `Active` in each map. Spare no silent shard while any slot has no known owner.

## O5. A restore drill takes over production's archive, and "the latest" date restores the drill's data (P75, P129; a new cause in row A8)
- Script: `restore_drill_takes_over_the_archive.py`. Every time. Control (the drill's file has no `[backup]`): right.
- Trigger: a restore is rehearsed on other hosts with a copy of the cluster file. No page warns of it. From then on dates that `backups` offers are refused ("two clusters of one name"), while `backups` exits 0 and `status` has no finding. Once production is lost, `restore` suggests the drill's last date and exits 0: a finished job and a test job, and not the acknowledged one.
- Cause: `archive/src/point.rs::point` sees a rival only at times that both timelines cover; `catalog.rs::spans` and the archiver never look for one.
- Fix: a timeline that began while another went on stays a rival for all its dates. `backups` names it and exits 1; the writer, which lists the store at each snapshot, raises a finding.

## O6. `apply` exits 0 with "This file is in force already" after an edit on the hosts, and changes nothing (P73, P143)
- Script: `apply_says_in_force_already_after_a_host_edit.py`. Every time. Control (the edit is made by `apply`): right.
- Trigger: the latest file is edited on the hosts and reloaded, as operations.md allows and recovery.md prescribes (such as for `scripts = true`). The operator then applies the proper file. A user who is read-only in it stays an admin.
- Cause: `node/src/init/edit.rs::Numbered::is_in_force` believes the `edition` that is written in the present file. `check_follows` does too, so any other `apply` silently undoes an edit on the hosts: a removed user logs in again (`try/undone_edit.py`, run once).
- Fix: compute the checksum of each node's text in force, return it in `Condition`, and compare those.

## O7. `backup` exits 0 without half of the slots (backups.md: "Delete older backups only after an exit of 0")
- Script: `backup_without_half_the_slots_exits_0.py`. Every time. Control (no move before the undo): whole.
- With `no-owner` slots it prints that it lacks them, and recovery.md says that it goes on. But the exit status lets a nightly job delete the older backup, which is the cure that recovery.md names. `export` refuses the new one.
- Cause: `waybill/src/data.rs`, `Command::Backup`, fails for `missed` but not for `lacking`. Fix: exit 1.

## Small ones, seen once, with no script (`try/var.py`, `try/imp.py`)
- `hash-password < file` hashes a UTF-8 BOM into the password, and the user cannot log in (`init.rs::hash_password`). By reading, `http.password` keeps a BOM too.
- `waybill config > /dev/full` panics and aborts.
- A UTF-16 or Windows-1252 cluster file is refused as "not valid UTF-8", with no line or advice.
- `init --cache-keys 'a:*,b:*'` is accepted with no warning.
- `export` gives a group with `XNACK`ed entries an extra consumer with an empty name.
- The chart leaves names unquoted, so a region `no` is rendered as `name: no`, a YAML boolean.

## What held
An S3 archive of 1,451 objects, read at 14 dates across a whole restore, a shard's restore and an undo. A node frozen, or left running, through a whole restore after moves, or through a second restore of one backup. `WATCH` and tracking through `restore --shard`. `recover` under load with holds and `WB.ONCE`. The chart's node and `form` commands with pods' names, and each pod's address changing under load. New peer ports everywhere at once. Cluster files with CRLF, a BOM or no last newline. Import and export of extreme TTLs, scores and streams.
