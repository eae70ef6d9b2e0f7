# A pipelined script that only read saw an earlier `TIME` than the one before it

**Fixed.** Found by an independent check of clients' records.

**How it showed.** Under heavy load, 3 of 136,000 pipelined `EVAL_RO`s saw an earlier time than their predecessor, and 19 of 106,000 with slow links inside the region.
That script showed nothing on two cores. The simulator shows it once one shard gets its reads 5 ms late.

**Cause.** An answer says from when to when it holds, and a gateway repeats one that ends before what its connection has seen. That span went by keys alone.
A script that ran after a later envelope saw that one's time, and the next could still be answered as of its own floor.

**Fix.** A script that has read `TIME` holds only at that instant. It is also answered only once the cluster's clock has got there, as a write is, so no later script on any node reads an earlier time.
A repeat has a floor at or above the time that it lacked, so the oldest read always ends.

**Cost.** Such a script runs twice, and waits for the clock error. Scripts that do not call `TIME` pay nothing.
In the simulator's scene, a first version answered 823 pipelines of 30 where 1,179 had been. On six real nodes that shared two busy cores, a lone call took 23 ms where it had taken 14, and a pipeline of 30 took 37 ms where it had taken 23.

**Wrong guesses.** Both passed the scene, whose shards are busy, and showed only on an idle cluster of real processes.

- The instant was first given as an expiry, which has a commit wait already. But reads of lives wait for an envelope while the age has a gap, as that of an idle shard does. The p99 was 1.4 s.
- The script then waited as a write does, which includes its peers' next heartbeats. That took 34 to 49 ms. It now goes by its node's bound, and the gateway's witness covers a jump.

**Tests.** `script_times.rs` in the simulator, and `time_goes_backward_if_a_script_that_has_told_it_passes_for_later`.

## Scripts that write

**Open.** We found it by looking for the same mistake elsewhere. Scripts that go to several shards in one run share its time, and from level 4 each shard [adds a microsecond for each of its own](scripts-of-one-commit-shared-their-time.md).
On an idle cluster of real processes, 600 scripts went to two shards, two to one. Of them 197 saw an earlier time than their predecessor, by up to 103 µs. An independent test saw the same of `EVAL_RO`s among a pipeline's writes, which go through the log with those.
`known_bug_scripts_that_write_in_several_shards_see_rising_times` shows it for two shards' states. Two scenes of the simulator did not, and we have not traced why.

None of these has been tried:

| Option | Its trouble |
|---|---|
| A script awaits the scripts ahead of it in other shards | It is complete, and takes [a commit for each change of shard](../every-save.md#figures) |
| Add no microseconds | A limiter that names requests by `TIME` then admits everyone, which is worse |
| The gateway numbers the scripts of a run, and a shard adds at least so many microseconds | It is the most promising. It needs a new field in the op, and fails where an earlier envelope's scripts have run past the run's time |
