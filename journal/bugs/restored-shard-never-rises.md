# A shard that was restored into fewer regions could never be upgraded

**Fixed.**

**How it showed.** An independent check of upgrades took a backup in the middle of a roll, and restored it into three regions of four. `waybill upgrade --finish` then always failed.

**Cause.** The state lists the level that each lane has announced, and the absent fourth lane stayed at the old one. An announcement also sets the number of lanes, but a replica made one only if its own level was news.

**Fix.** A replica also announces itself when the state has another number of lanes (`Levels::knows`).

**Cost.** None.

**Test.** `a_shard_that_was_restored_into_fewer_regions_rises_without_the_absent_ones`, in `crates/machine/src/state/tests/levels.rs`.
