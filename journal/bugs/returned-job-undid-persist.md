# A returned job undid a `PERSIST`, and confirmed pushes vanished

**Fixed.** Found by an independent check of the core. It came with [an earlier fix](returned-job-outlived-its-key.md), and was never released.

**How it showed.** A worker died during its pop from a list with a TTL. Someone made the list persistent, and it ran empty. The job came back with the old end, and took later pushes with it. A longer `EXPIRE`, a `DEL` and a `RENAME` were undone alike.

**Cause.** The return used the end that the key had at the pop.

**Fix.** From level 3, the tombstone of a list, set or sorted set has the key's end, if it expired or lost its last item with a TTL. Any later removal replaces that, and rollbacks, checkpoints and moves carry it. A return uses only this end.

Updating the receipts at each change of a TTL was rejected: they are packed, have no index by key, and gateways keep copies. A first fix kept each shard's last 4,096 changes of expiries. It missed `DEL`, `RENAME`, and a change before a move of the slot, so tombstones replaced it.

**Cost.** Such a tombstone takes twice the memory, and its slot's chunks have version 3. A shard keeps at least its last 65,536 tombstones, and a flush drops them. Without one, an item stays in the ledger if the end at its pop has passed, and otherwise returns with no TTL. So a doubt never removes data.

**Tests.** `a_key_that_is_made_anew_has_its_last_end_and_not_that_at_the_pop` and the three that follow it in `crates/machine/src/state/tests/returning.rs`, and `a_job_that_goes_back_undoes_no_later_change_of_the_ttl` in the simulator, whose judge had the same wrong rule.
