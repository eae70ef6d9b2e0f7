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

**Fixed for the clients of one node.** We found it by looking for the same mistake elsewhere. An independent test saw the same of `EVAL_RO`s among a pipeline's writes, which go through the log with those.

**Cause.** Scripts that go to several shards in one run share its time, and from level 4 each shard [adds a microsecond for each of its own](scripts-of-one-commit-shared-their-time.md). A time bound left those microseconds out too.

**Fix.** The microseconds are now planned before the next script is placed.

- The gateway gives the scripts of a run rising times, over all its shards and connections. A shard tells none an earlier one.
- A replica moves its clock past the microseconds that an envelope's scripts may take, so its time bounds and reservations cover them.
- The envelope's commit wait lasts until the last of those. Otherwise a script could be answered before the time that it had seen, and its client's next could read an earlier one.
- Only a script that calls `TIME` takes a microsecond.

Six real nodes in three regions had two shards, and got pipelines of 600 scripts. No two scripts that wrote to one key saw one time.

| Scripts that saw an earlier time than the one before | Before | After |
|---|---|---|
| One client, scripts that write | 6,472 of 19,866, by up to 198 µs | 0 of 18,662 |
| One client, `EVAL_RO` among `SET`s | 6,635 of 20,468 | 0 of 19,264 |
| Three clients of one node | 10,195 of 36,120 | 0 of 33,110 |
| A client of each of the six nodes | 26,510 of 93,912, by up to 341 µs | 1,416 of 92,106, by up to 124 µs |

**Cost.** A commit takes a microsecond longer for each script in its envelope or run, so about 8 ms for the longest run. A script in a run takes 15 more bytes of the log, and an envelope with scripts 13.
The runs of one region share its clocks, so they can carry about a million scripts a second at the least. We did not measure that.

**Why earlier scenes missed it.** Probably for the reason that our first one waited a commit at each change of shard: a script counts as a hand-out, and its text had the number in another's key.

| Option | Why not |
|---|---|
| A script awaits the scripts ahead of it in other shards | It is complete, and takes a commit for each change of shard. A pipeline of 600 that did so at every seventh took 8.5 s, and not 0.2 |
| Add no microseconds | A limiter that names requests by `TIME` then admits everyone, which is worse |
| Use the ranks that a run's messages have | They count from the gateway's start, leave out `EVAL_RO`, and count a transaction once |
| Put the scripts' times below the run's | It needs no longer wait. But a read could see a later time than a write that is ordered after it |
| Give each lane every fifth microsecond | A shard's own times would go backward between lanes, as a token bucket would notice |
| Keep times distinct only in each slot | Only rivals for one slot would be left. But scripts of one shard could share a time again, and go backward. Not run |

**Tests.** The rest of `script_times.rs`, and `the_scripts_of_a_run_see_the_times_that_their_gateway_gave_them`.

### What is left

Another node's scripts can be ordered just ahead in one shard, call `TIME`, and use up the microseconds that were planned. This script then sees a later time, perhaps beyond its successor's in another shard.

No rule gives all of these:

1. The scripts that write in one shard see distinct and rising times.
2. A pipeline's scripts see rising times.
3. A pipeline changes shard without waiting for a commit, and no script is refused for that.

Send one script to shard A and the next to B. By 3, B runs its script knowing nothing of A's other lanes, and tells it some time T. Those lanes may have any number of scripts that are ordered just ahead of ours, and that must see times from their own sending on.
With enough of them, 1 puts ours beyond T, against 2. A gap between the two only raises the number that it takes, and makes each change of shard wait as long. Release 0.2.1 gave up 1, and `WB.WRITES STRICT` gives up 3.

`known_bug_the_time_goes_back_if_two_nodes_send_scripts_at_one_moment` shows it.
