# 40. A restore into fewer shards panicked on a `WB.ONCE` id that was used again

**Fixed.**

**How it showed.** Two lost pops had the same `WB.ONCE` id, over five minutes apart, and each was entry 1 in its shard's ledger. Restoring that backup into one shard aborted.

**Cause.** A restore merges ledgers whose entry numbers overlap, and the index of `WB.ONCE` entries was keyed by the id and the number alone.

**Fix.** The index has the entry's key too.

**Cost.** None. The index is not saved.

**Test.** `ledgers_are_merged_whose_entries_have_the_same_number_and_once_id` in `crates/machine/src/state/tests/restoring.rs`.

**Checked.** An independent check found the same mistake in the index of `unseen` entries. Two with one number, whose keys shared a 32-bit fingerprint, took one place in it, and every replica could panic when the second had to give way.
A move can bring that about too. That index now has the key as well. The test is in `crates/machine/src/state/unseen.rs`.
