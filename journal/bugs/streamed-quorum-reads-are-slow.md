# Streamed quorum reads of two shards are slow

**Open.** Found by seed 53 of `--only --weather calm --streamed-reads` at `2ef793f1`. The other 55 of the first 56 passed.

**How it shows.** With `reads = "quorum"` and no fault, a connection streams reads of busy keys in two shards. The slowest take 2.8 to 3.3 times as long as a lone read of both shards, or up to 0.9 s, at each of the eight nodes.
The judge allows two reads of one shard.

**Cause.** Not traced to the end. The replies come in bunches, about one round trip apart. That fits reads which are repeated more than once, because a repeat ahead of them has got a later time.

**Fix.** None was tried.

**Test.** `known_bug_streamed_quorum_reads_of_busy_keys_in_two_shards_take_three_times_as_long`.
