# A slow link to the store failed a restore

**Fixed.** Found by an independent test of the tools.

**How it showed.** Four nodes restored a shard of 70 MB at once, over a link of 2 MB a second. All failed after 90 s with "operation timed out", though bytes arrived all the time. One after another, they passed.

**Cause.** The S3 library gives a whole request 30 s. A restore fetches six parts of 8 MiB side by side, so each node needed 0.6 MB a second to end them in three tries. Uploads had the same limit, and all shards write their snapshots on the hour.

**Fix.** A request now fails after 30 s of silence. The library cannot see an upload's progress, so one of over 256 KiB is begun again with twice the time, up to 8 minutes. That is 17 kB a second for a part.

**Wrong guess.** Such an upload first got 15 minutes at once, since the next region would take over from one that hung. An independent test of that fix had a balancer swallow requests for 25 s. All four regions hung in turn, and nothing was archived for minutes.

**Cost.** On a link that needs over 30 s for a part, the tries that are cut short can double its time. A store that takes large uploads and never answers is reported after 15 minutes, and not 90 s. `status` finds the archive late meanwhile.

**Tests.** In `bucket`, `a_download_may_outlast_the_silence_that_is_allowed` and the three after it.
