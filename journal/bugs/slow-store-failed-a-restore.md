# A slow link to the store failed a restore

**Fixed.** Found by an independent test of the tools.

**How it showed.** Four nodes restored a shard of 70 MB at once, over a link of 2 MB a second. All failed after 90 s with "operation timed out", though bytes arrived all the time. One after another, they passed.

**Cause.** The S3 library gives a whole request 30 s. A restore fetches six parts of 8 MiB side by side, so each node needed 0.6 MB a second to end them in three tries. Uploads had the same limit, and all shards write their snapshots on the hour.

**Fix.** A request now fails after 30 s of silence. The library cannot see an upload's progress, so one of over 256 KiB gets 15 minutes, which is 9 kB a second for a part. The kernel still ends it once its bytes have stood still for 30 s.

**Cost.** A store that takes a large upload and never answers is noticed after 15 minutes, and not 90 s. Meanwhile the next region takes over the log, and `status` finds the archive late.

**Tests.** `a_transfer_may_outlast_the_silence_that_is_allowed` and `a_store_that_stays_silent_fails_the_request`, in `bucket`.
