# `undo-restore` missed the shards that had been added or removed

**Fixed.** Found by an independent test of the operator's tools. Every command exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| A cluster was restored onto one more shard, and that was undone. The new shard kept its restored keys and won its slots, so 20 of 40 queues lacked an acknowledged push | The undo passed over a shard that had no earlier folder | `restore` sets an empty folder aside for such a shard, and the undo puts that back like any other. The shard then begins anew with no slots, once all its replicas are empty |
| With that shard on new machines, emptied as the manual said, nothing served | The older shards waited for one that nobody could found | Those machines get an id too, and are undone like the rest |
| A shard was removed after the restore, which was then undone. Nothing served | The shards that went back waited for one that the file no longer had | The undo refuses if the earlier data knows of a shard that the file lacks |
| A shard was added after the restore, which was then undone. It kept its slots, so their keys stayed set aside | It had no part in the restore, and was passed over | The restore notes which shards there were, and the undo refuses until later ones have been removed |

After a restore by release 0.2, which leaves no empty folder, an undo by id refuses, and says which folder to move away.

Refusing every undo across a change of shards was simpler. But a restore onto more shards is an ordinary step, and its undo is the only way back to the writes since the backup.

**Cost.** The undo of a whole restore always loads the earlier keys once.

**Tests.** `crates/waybill/tests/seats/undoing.rs`.
