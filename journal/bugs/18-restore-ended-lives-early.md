# 18. A restore ended lives early

**Fixed.**

**How it showed.** A backup was taken just after two nodes had taken the time of one that had been frozen for 25 s. After its restore, every life was 25 s short.

**Cause.** A restored cluster started at the wall clocks less the backup's calendar, and lives ended by that. The calendar had yet to take up the 25 s, so they counted as time since the backup.

**Fix.** The backup holds each lane's last reading of its wall clock ([bug 17](17-lives-ended-early.md)). A restore dates the backup by those, in a way that no minority can make earlier, and the new replicas
count the time since as they would an outage. So a leap of the running shards' order time ends nothing either. `waybill export` dates expiries in the same way. A backup of `3a93944a` has no readings, and goes by its calendar.

**Cost.** A restored shard that has lives takes its first write one commit later.

**Test.** `a_restore_counts_the_time_since_the_backup_and_no_more` in `crates/sim/tests/cluster/lives.rs`. Without `Rule::RestoresGoByReadings` its life ends 60 s early.

An independent check ran the first case again, and found no early end. It did find [an export with late dates](17-lives-ended-early.md).
