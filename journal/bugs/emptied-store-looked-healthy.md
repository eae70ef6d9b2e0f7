# An emptied store looked healthy, and had nothing to restore

**Fixed.** Found by an independent test of the tools.

**How it showed.** An S3 store restarted empty between two uploads. The log went on, `waybill backups` showed no date, and `status` said `HEALTHY`, until the next snapshot an hour later.

**Cause.** Only a failed upload made a writer suspect its store. A folder has a landmark that each write checks, and a bucket has none.

**Fix.** After an upload of the log, at most every 30 s, the writer lists the folders of its timeline. If none has a full snapshot with all its parts, one is due at once. We first looked only for such a folder, which a store has if it is emptied amid a snapshot.

An independent test of that fix found the rest: the applied cluster file, the holders and the machines never came back, so a cluster that was then restored had **no password**.
Now the first shard's holders look for the file and the machines just as often, and each machine that has taken a seat looks for its own record.

**Cost.** Two listings of a page for each shard every 30 s, and a few more for those. It does not notice the loss of an increment or of some log, which the next snapshot mends.

**Tests.** `a_store_that_is_emptied_between_two_uploads_gets_a_snapshot` in the simulator, and `an_archive_that_has_lost_the_applied_file…`.
