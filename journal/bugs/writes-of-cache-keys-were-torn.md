# Writes of cache keys were half applied

**Found by** three independent checks.

**How it showed.** `MSET`, `DEL` and `MULTI` of cache keys got `UNKNOWN` and were applied in part, if one key was held or a node paused.

**Cause.** They were split among the shards, with no commit point.

**Fix.** They are requests across shards like any others. Only a deletion beyond those requests' limits is still split, and its void pieces are sent again. A value that cannot travel has its own shard decide.

**Cost.** Two commits in place of one, and turns among rivals: with 64 clients on 20 keys, 4 of 869 calls passed Rails's timeout of 1 s, and none did before. An `MSET` of cache keys has the limits of any other.

**Test.** `a_write_of_cache_keys_is_whole_though_one_of_them_is_held`, `a_deletion_that_is_split_waits_for_a_held_key` and `a_value_that_cannot_travel_is_set_by_its_own_shard`.
