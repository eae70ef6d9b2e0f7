# A throttling store failed restores, and the archive had needless gaps

Each of these was shown on real processes.

| Problem | Cause | Fix |
|---|---|---|
| `SlowDown` for 2 s failed `restore-keys` | Two retries were over in 0.25 s, and no caller tried again | `Bucket::run` repeats a request for a minute after 429, 500, 502, 503 or 504 |
| The store refused deletions, and `status` said `HEALTHY` | The error was only logged | The finding `backup-unpruned` |
| The archive got a gap while the disks had room | The spool had a cap of 4 GiB, which a hot queue fills in 12 minutes | Only the disk limits it |
| A time within an outage could not be restored | A timeline ended at its last object | It lasts until the next one begins, if that is linked to it |

An upload of the log gives up after 3 s. It is tried again anyway, and a minute's patience would leave `backup-late` without its reason for that long.
A listing resumes at the page that was throttled, since one of hundreds of pages might otherwise never end. The shards' folders are listed side by side.

A time within an outage is read through the link, which can hold the envelopes of starts that followed each other closely. The outage is not offered if the calendar stepped across it.

We rejected more retries in `object_store`. It retries a refused connection alike, so a mistyped endpoint would take as long to report as throttling takes to pass.

We also rejected moving the date back to the last one that every shard has. Shards stop at different moments, so that would leave out the last writes of some.

A gap after a full disk cannot be avoided: the disk is finite, the store's outage is not, and writes may not wait for it.
