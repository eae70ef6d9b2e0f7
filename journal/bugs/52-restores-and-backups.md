# 52. One shard of shared nodes could not be restored, and a killed backup blocked the next

**Fixed.** [The chart](52-the-chart.md) has an entry of its own.

**How it showed.** `restore --shard` needs that shard's nodes stopped and the other shards running, and both cannot hold where nodes host two shards. And after a `backup` was killed, every later one to
that folder failed with "File exists".

**Cause.** `restore` knew no way to learn a shard's slots but to ask it. `backup` and `export` gave their unfinished output a fixed name, and refused to find it there.

**Fix.** For a shard on the same node that does not answer, `restore` reads the node's disk, as `recover` does. That disk may be behind, which is safe because [a restore changes no owner](03-restore-overrules.md).
`backup` locks `FOLDER.partial`, and replaces one that nobody has locked and that holds only a backup's files. `export` gives each attempt a name of its own.

**Cost.** Such a restore loads the other shard's data into memory. If the nodes' disks differ about a move, their restores differ and refuse each other, so a node that was behind may exit with status 3, and must be started with
an empty `shard-N`. What a killed `export` leaves stays until someone deletes it.

An independent check killed shared nodes eight times within a second of a move's start, in both directions, and each restore was right. When it gave two of four nodes another restore on purpose, nothing served until their folders were emptied, as their logs advised.

**Test.** `one_shard_is_restored_though_another_must_stop_with_its_nodes` in `crates/waybill/tests/disks/owners.rs`, and `what_a_killed_backup_left_gives_way_and_nothing_else_does` in `crates/node/src/backup/folder.rs`.
That check saw the second fail without its fix.

An independent check read the chart and found nothing. It had no Kubernetes either.
