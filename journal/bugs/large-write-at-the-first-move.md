# A large write got `CROSSSLOT` at a cluster's first move

**Fixed.**

- **How it showed.** In the simulator, a write of 1 MiB to two slots was held while its cluster got a second shard.
- **Cause.** Waiting writes were planned again for several shards, but not large ones, since a part of their op might have been uploaded.
- **Fix.** They are planned again too, and upload under a new name. `TRYAGAIN` would have been true, but would fail a held write needlessly.
- **Test.** `a_large_write_that_is_held_through_the_first_move_is_applied`.
