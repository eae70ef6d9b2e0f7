# Atomic writes of cache keys were slow, or refused

**Fixed.** Found by an independent check with stock clients. Both came with making those writes atomic, and neither was in 0.2.0.

## Clearing a cache

django-redis's `delete_pattern` of 12,000 pages failed 4 times of 4 on a busy machine. The names go to the holders and then to the decider, and the second trip must fit into a hold's 0.7 s.

Deletions of cache keys are now split from 2,000 keys or 128 KiB of names, and not from the limits of a request across shards as was first decided. Such a deletion is not atomic, as none was in 0.2.0.
The test is `a_large_deletion_of_cache_keys_holds_none_of_them`.

## Hot keys

With 64 Rails threads on 20 keys, 25 of 1,425 calls passed the timeout of 1 s. Each request chose the lowest of its own shards to decide, and learnt of its rivals' choices slot by slot, so they kept taking turns.
The simulator gave these times for that load, in ms:

| Who decides | Median | p99 | Over 1 s |
|---|---|---|---|
| As before | 355 | 2,009 | 78 of 1,145 |
| The lowest shard that the connection has met at any slot | 287 | 1,067 | 14 |
| Always shard 0 | 284 | 498 | 0 |
| Shard 0 for 10 s after meeting any rival | 240 | 718 | 0 |
| **Shard 0 for 10 s after such a write was turned away** | 285 | 760 | 0 |

The last was chosen. One shard should not decide all of a cluster's cache writes, and rivals that already agree should not come to depend on shard 0. Those that disagree now do: if it fails, the cache keys that it was deciding wait for it.
When all threads begin in one instant, the slowest still takes 970 ms. The test is `writes_of_hot_cache_keys_are_answered_within_a_second`.
