# Overlays: a checkpoint writes the keys that changed

**Decision.** From level 4 a slot on disk is a base, an index of the base's keys, and one overlay with all that has changed since. Under the job alone, checkpoints write an eightieth of what they did.

## The problem

On [240 machines](the-job-at-full-size.md) the queue's shard rewrote its 5 GB four times in six minutes. Two rules met there. A checkpoint wrote each changed *slot* whole, and the jobs' hashes touch all 273 slots of a shard within seconds.
And a checkpoint is due after 8 s of work, so that a restart need not replay more. The queue does that much in 50 s. On one machine with 1.28 GB, a checkpoint under the job wrote 1.21.

## The options

| Option | |
|---|---|
| Fewer checkpoints | The restart below would be longer still |
| Keep the last snapshot, and compare trees as a move does | Exact, and needs no index. But every replaced key stays in memory until the next checkpoint |
| The archive's increments | They give up on a slot that has lost a key, and jobs delete their hashes |
| A transfer's format, which names each unchanged key | No new format. But it writes a fifth of a shard of small keys each time, and a restart builds each tree twice |
| A chain of increments | It writes least, until the chain must be merged. By arithmetic the bound on dead bytes makes that cost about the same |
| **An index on disk, and one overlay** | Built. A checkpoint reads 12 bytes for each key of a changed slot, and looks at its stamp |

A key counts as unchanged only if its stamp is from before the base, and its position, stamp, expiry, lock and weight match the index. A slot that has had keys from another shard is written whole.

## What it writes

This drives the checkpointer alone through 30 minutes, with 273 slots and the mixed load's sizes of values. It has a quarter of a fleet's shard: 1.2 GB, a quarter of its writes, and a log of 1 GiB. The schedule is that of the whole shard.

| | Checkpoints | Written in all | The largest | The thread's time | Most on disk |
|---|---|---|---|---|---|
| Whole slots, under either load | 36 | 43,387 MB | 1,209 MB | 48 s | 1,209 MB |
| Overlays, with the job alone | 116 | 512 | 8 | 5.0 | 1,215 |
| Overlays, with the job and the mixed load's writes | 38 | 6,420 | 280 | 8.4 | 1,359 |

Loading took 0.9 s either way. A single shard gains less, since its 16,384 slots are small and all the hashes are its own. On real processes with 1.1 GB and 5,000 jobs a second, checkpoints wrote 128 to 663 MB, of which about 90 were new hashes.

## What it costs

- Replaced keys may hold an eighth of `log_size`, and the log has that much less room. The bound on the disk is the same.
- An index adds 12 bytes to each key on disk. The look at each key of a changed slot still grows with the data.
- A large collection that has changed is still written whole, such as a long backlog.
- Nothing changes until `upgrade --finish`, since 0.2 would load the bases alone.

## The restart

The killed replica had taken 80 s to return. We repeated that with 1.3 GB and 5,000 jobs a second, and gave the restarted node a third of a core. It had been down for 13 s, and its checkpoint was 50 s older than that.

| | Seconds |
|---|---|
| Reading the log | 0.2 |
| Loading the keys | 3.6 |
| Applying | 86 |

So **it is the applying**. A job took 32 µs, as its price says, and the profile is flat. With that much CPU the replica gains 0.7 s on its peers in each second.
Cheap checkpoints come sooner, so under the job alone the log holds at most 15 s of jobs, where it held 50. Beside the mixed load's writes it still holds up to 48. The time that a replica was down must be made up in any case.

Copying a peer's state would spare the applying. But both sides digest all the data, on the machines that have no CPU to spare, and the result is saved whole. We did not try it.
