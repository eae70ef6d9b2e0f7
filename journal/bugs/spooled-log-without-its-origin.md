# A new shard's spooled log lost its base in a restart

**Fixed.** Found by an independent test of recovery.

**How it showed.** While the store was away, a shard was added, got slots, and was restarted. No date from the first move until the store's return could be restored, and `status` said `HEALTHY`.

**Cause.** The state in which a shard begins was only in memory, and a start from a checkpoint does not make it again. That of a formed or restored shard was even dropped at the first failed upload.

**Fix.** That state belongs to the backlog, which spools it as the objects of a snapshot. The first in line uploads it even if it has heard of a later snapshot, since a stand-in may lack it.

**Cost.** After a restore, one replica of each shard writes a compressed copy of the data to its spool, and deletes it once the store has it. Release 0.2.1 deletes those files as unknown.

**Test.** `a_shard_that_is_formed_or_restored_while_the_store_is_away_keeps_its_dates_through_a_restart` in `crates/sim/tests/cluster/archive.rs`.

**The spool of a replaced shard** went aside with its folder too. `restore` now links its files into the new one.
[The log since its last checkpoint](restore-in-an-outage-of-the-store.md) came later.
