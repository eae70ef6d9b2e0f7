# Checkpoints: changed slots, in packs, within twice the data

From level 4, [overlays](overlays.md) spare writing the unchanged keys of a changed slot.

## The layout
The log holds commands, so a checkpoint must be the whole shard at one position. It should write
only what changed, take few syncs, and fit in twice the data plus the log. Three layouts were
weighed on paper:

- **A file for each slot.** Up to 16,384 syncs a checkpoint, at 11 ms each on a shared disk.
- **A file for each group of slots.** Few syncs and no waste, but one hot queue rewrites its whole
  group, cold neighbours included.
- **Packs**, which we built: changed slots go end to end into new files, and a manifest says where
  each slot lies. A test holds 16,384 slots to 8 syncs.

Packs waste the space of replaced slots. The usual rule, to rewrite a pack when it is half dead,
allows three copies at the peak: live, dead, and the checkpoint being written. We cap dead bytes at
a sixteenth of the log size instead, and a test churns on a simulated disk of exactly the promised
size.

## When to write one
A fixed log size is wrong at both ends. Small, and a 5 GB shard rewrites itself for every few MB of
log. Large, and 240 nodes on one disk keep gigabytes of log for megabytes of data. So a checkpoint
is due when the log is twice what the last one wrote (later eight times: see
[peak-throughput.md](peak-throughput.md)) and 16 MiB at least, or half of `log_size`.

Nothing slows the writers when checkpoints fall behind. Loading 5 GB into one node as fast as it
would go left 3.0 GB of log against a `log_size` of 1 GiB. Holding up the log would keep the bound,
by stalling every pop for the length of a checkpoint. We chose to overshoot. (Later we found
a way between: [disk-bound.md](disk-bound.md).)

## By work as well as by bytes
A restart runs the log's commands again, and 3 MiB of scripts took 30 s. So a checkpoint is also due once the log's work exceeds 2 s,
plus 20 ns for each byte of the last checkpoint. After 300,000 calls of a script, a restart used 1 s of processor time.

By arithmetic that left two holes. After a checkpoint of 5 GB it allowed 100 s of work, so the allowance now ends at 8 s. And ordinary
commands counted for nothing, though half of the default log holds 25 million short ones, so each now counts for 0.6 µs.
What is applied while a checkpoint is being written comes on top. Only slowing the writers could bound that, and we chose not to.

## A crowded log
The unapplied envelopes that two checkpoints restate count against the log's limit, but the schedule ignored them. With a `log_size` of 16 KiB,
a checkpoint began with about 3 KB of room in place of 6; slow ones filled it, more was left unapplied, and the next began with none, so a lane fell silent.
Now a quarter of the limit forces a checkpoint if those envelopes exceed a quarter too. With its start shifted by a few ms, the scene of bug 57 failed
in 4 of 6 runs before, so it had passed by luck, and in none of 13 after.

## Flat over 30 minutes, with a peer away for good
`scripts/measure churn`: three of four replicas, 8,000 operations a second (30% writes) on 150 MB of
keys, a hot queue at 2,000 pops a second, and a stream of new connections, `WB.ONCE` ids and
expiring keys. One node, sampled every second, in MiB:

| Minutes | Memory | Disk |
|---|---|---|
| 1-5 | 333-421 | 148-601 |
| 6-10 | 354-448 | 184-453 |
| 11-15 | 350-393 | 194-618 |
| 16-20 | 350-394 | 235-576 |
| 21-25 | 353-404 | 223-688 |
| 26-30 | 354-376 | 228-623 |

The memory includes the 128 MiB of writes kept for the absent peer. Disk is a sawtooth with a
checkpoint every five minutes. Of 4.0 million jobs none was lost or duplicated. The machine was
badly overloaded by other work, so 8,191 pops timed out and stayed in the unclaimed ledger.
The troughs rose from 183 to 228 MiB over the run; we did not trace how much of that is the ledger
and how much is dead space in packs, which may reach 64 MiB. This run was made with the factor of two, and before log segments were reused; spares now
keep the disk near the log's high-water mark between checkpoints.

## The slowest pop
`scripts/measure checkpoints`: four nodes of 2 GB on one disk, half of it one busy list of 10 million
items, so every checkpoint writes everything. 10,000 pops a second from three regions, while the
fourth is restarted and then rebuilt. The aim is 250 ms. One run of each:

| Slowest pop, ms | Default log (1 GiB) | Log of 256 MiB | The same, machine overloaded 3-4 times |
|---|---|---|---|
| While checkpoints are written | 246 | 258 | 1,321 |
| While a node restarts and rejoins | 171 | 814 | 543 |
| While a node is rebuilt from empty | 194 | 478 | 1,239 |
| The rebuild of 2 GB took | 16 s | 29 s | 28 s |

The small log misses, though a 20 GB bulk load shared the machine and its disk during both of its
rejoins. With that log, checkpoints follow each other closely and drop their pacing to keep the
log in bounds, and they overlapped both rejoins; with the default log none did, so that column does
not show a rejoin *during* a checkpoint. We suspect the shared disk, since with one region down
every remaining sync is waited for, but did not confirm it. Keep `log_size` generous.

## Restart
`scripts/measure restart` kills a node right after that 5 GB load and drops its files from the page
cache. From the start to the first read took 9.4 and 9.7 s with all cores, and 10.8 and 12.0 s with
two. That is a bad case: 2.1 GB came from the checkpoint, which loads on several threads, and 3.0 GB
from the log, which replays on one.
