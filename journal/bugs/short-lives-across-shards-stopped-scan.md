# Short lives across shards stopped `SCAN`

**Found by** an independent check of requests across shards.

**How it showed.** `SCAN`, `DBSIZE` and `KEYS` got `TRYAGAIN` for as long as transactions across shards set short TTLs.

**Cause.** A read began again if any held key had a decided life that was over. By then another key had one.

**Fix.** Such a life counts as over if it is so at the stamp of the read's snapshot, since a release at that stamp would have found the same.

**Cost.** None measured.

**Test.** `a_read_of_all_keys_passes_short_lives`.
