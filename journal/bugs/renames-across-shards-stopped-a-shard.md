# Renames across shards stopped a shard

**Found by** an independent check of requests across shards.

**How it showed.** On links of 1 MB a second, four `RENAME`s of 1.9 MB were answered `OK`, and the receiving shard then failed every write for good.
So did 2,000 renames of 10 kB at 2 MB a second. An `MSET` of 3 MB at 4 MB a second was never applied.

**Cause.** A small request can decide a large value. Its release was one op, and those of up to 16 KiB skipped the window however many there were.
Once a release was late, all eight replicas of both shards sent it again, and that load kept itself going.
A large request began its upload only after it had its holds, which lapsed before the upload ended.

**Fix.** Releases obey the window, and go in fragments if they are larger than it. They get room before new holds do, which slows their source.
Holders' replicas no longer send large values. At level 3 a request of over 128 KiB is uploaded first, and its decision names the upload.
A shard that would lend over 128 KiB decides the request itself.

**Cost.** A large value stays held for a few more commits while a cold window grows. A request of over 128 KiB takes one more commit, and does not overlap with the one before it.
A request that needs large values from two shards must still move one of them within 0.7 s, and otherwise gets `TRYAGAIN`.

**Tests.** The first three in `crates/sim/tests/cluster/crossing_limits.rs`.
