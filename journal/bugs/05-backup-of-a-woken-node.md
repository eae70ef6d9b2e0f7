# 05. A backup that began as its node woke lacked acknowledged writes

**Fixed.**

**How it showed.** A node's VM was suspended for 12 s, while a job was popped and another was pushed elsewhere. A backup that was started on it as it woke exited with 0.
It had the popped job, and lacked the pushed one.

**Cause.** The backup's time was three seconds past the clock of one replica of each shard. That replica judged itself up to date by timers that had stood still.

**Fix.** The tool asks all of a shard's replicas at once, and takes the highest clock of the first majority that answers. One of any majority has vouched for each acknowledged
write, so this rests on no machine's clock. A replica that lags still counts, but one that has not started or is fenced off does not. The state comes from the nearest of them that is up to date
and whose clock is near the highest. `export` and `restore` pick their time with the same code.

**Cost.** The tool must reach a majority of each shard, where one replica was enough. It begins about one far connection's set-up later. A replica that hangs no longer delays it by 10 s.
As before, a backup ends with an error if its source fails after it has been chosen.

**Test.** `a_backup_takes_its_time_from_a_majority_and_does_without_the_rest` in `crates/waybill/tests/disks/backup.rs`, and the unit test in `crates/node/src/backup/running.rs`.

**Checked.** An independent check found that one replica whose clock was far ahead failed every backup for which it answered early. Any majority will do, so the tool now takes the one with the lowest clocks, and waits for
another answer if it needs one. The test is `a_replica_whose_clock_is_far_ahead_is_left_out_once_a_majority_can_do_without_it`.

A second check restored 50 backups, taken under kills, pauses, freezes, jumps of the clocks, wiped disks and moves, into 1 to 7 shards. Each had every write that was acknowledged before it. Three more ended with an error, because their stream broke off.
