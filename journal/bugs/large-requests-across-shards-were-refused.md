# Large requests across shards were refused

**Found by** independent checks of [an earlier fix](renames-across-shards-stopped-a-shard.md), before any release had it.

**How it showed.** A transaction on a list and a hash of over 128 KiB got `CROSSSLOT`, and a third of the transactions on such hashes and one counter got `TRYAGAIN`. A large request on large values got "ERR not a write".

**Cause.** A shard that lent over 128 KiB had to decide, so rivals could not share a hold, and a list could not choose the decider. The shard resolved an upload, but not a second one that the first named.

**Fix.** That shard is preferred only once an attempt has lapsed. A list overrides it, and so does its own `CROSSSLOT`. Both uploads are resolved, and an upload earns time for the holds behind it.

**Cost.** On narrow links such a request loses its first attempt.

**Test.** `a_large_value_in_another_shard_is_no_obstacle_to_a_list` and `a_large_request_runs_on_large_values`.
