# Each shard archives itself

## The problem

`waybill backup` pulled every shard to one disk, which for the fleet is 300 GB, and only when someone ran it. A wrong `FLUSHALL` lost all since then.
[docs/internals/archive.md](../docs/internals/archive.md) says what was built. The options below were weighed by reading the code, unless a figure is given.

## Decisions

**Progress is no state.** The plan had the writer log how far it has got, in the tables. A field of the envelope that changes nothing does as well, and needs no level.
The price is one needless increment when a writer restarts before it has heard any.

**One rule chooses the writer.** "Take over if progress stands still" leaves a hole: a writer that restarts quickly begins at its checkpoint, which may be past
what it had uploaded, and progress never stands still. So each *segment* waits for its turn on every replica. That covers a dead region, a region without the store, and that hole.
A turn is 3 s and not a multiple of `log_every`, since the hot queue fills the 128 MiB of backlog in 22 s.

**The log is copied, not retained.** `order` keeps envelopes by lane for peers. The archive needs them merged, with the claims between them.
A copy is one `memcpy`, and its size is exactly its memory.

**Timelines, not foundings.** Replicas of one founding may hold different lists of tokens, and a shard whose disks all go back keeps its founding with another history.
The logged cold start is the same everywhere, and changes in both cases. The price is a full snapshot after each restart of a whole shard.
We had guessed one timeline for each start. Real clusters showed two or three within 0.2 s, as each replica logs its own bound. So the first snapshot waits 0.6 s, and one of an ended timeline is dropped.
That is no cure on a crowded machine: an independent check saw a lane first open 10 s after the start, and gaps until 14 s.

**Increments are chained.** Against the last full snapshot, a cluster that is loaded after its first one would upload everything each hour for a day.

**An increment does not name unchanged keys**, as a transfer does. That costs a name and 9 bytes for each, which is 5% of a 1 KB key with a name of 40 bytes.
Hashes of names would be shorter, but a client could make two collide, and so spoil the archive. Keeping the base in memory could double it.
So a slot that has lost no key sends only what was written, and any other falls back on names. A cache whose every slot has expiries pays for names.

**Claims are in the log.** `Layout` needs every shard's claims at the chosen time. Without them each of 240 nodes would replay all 300 GB.

**A restore needs `--at`.** Nodes that each took "the latest" from a growing archive would found shards of different times.

**Age alone prunes nothing.** Otherwise a week's outage, or one leap of the clock, would empty the archive at the next snapshot.

**A node starts without its store or credentials**, and says so. A reload that changes `[backup]` to unreadable credentials is refused.

## What the simulator found

The judge compares restored states with what `snapshot_at` gave at the same times.

- Claims were recorded when `Moves::changed` moved, but the map of owners changes without that. They are now compared after each envelope.
- A replica that had copied a peer began its next segment at its old state, and so archived the skipped time as idle. A restore there lacked writes, or failed.
  An independent check met the same after a replacement. Neither of the first tests on real processes had a transfer.
- A replay read at most eight objects past its time to settle lives, which a storm can outlast.
- One mismatch was the judge's: it had sampled a replica that was replaying an old disk. We first blamed the writes in flight at the copy, and excusing those changed nothing.

## Figures

One run each, with a release build on a machine of 32 cores at a load of over 100, and the folders in memory. So they show CPU, and no network.
`scripts/measure-archive.py WAYBILL KEYS` has one node, values of 1,000 bytes, and checks every restored key. `storage.transfer_rate` holds a snapshot to 200 MiB a second.

| Keys | Full | Increment after 1% | More memory | `restore`, with a log of 10% | `restore-keys` |
|---|---|---|---|---|---|
| 10,000 | 10.4 MB, 0.09 s | 1.0%, 0.02 s | 38 MiB | 0.13 s | 0.11 s |
| 500,000 | 512 MB, 3.3 s | 1.0%, 0.5 s | 46 MiB | 2.3 s | 1.8 s |
| 500,000, `--rclone` | 512 MB, 5.9 s | 1.0%, 0.6 s | 44 MiB | 2.4 s | 2.0 s |
| 500,000, `--text` | 15.5 MB, 2.9 s | 1.5%, 0.5 s | 30 MiB | 2.0 s | 1.3 s |
| 5,000,000 | 5.1 GB, 31 s | 1.0%, 6.0 s | 41 MiB | 32 s | 23 s |

An increment digests all keys, however few it holds. A restore decodes on one thread, and parts go up one at a time. Those are the gaps to close first.

The hot queue, by `waybill measure local closed --bench '--duration 10'`, in turns without and with an archive in a folder, at `every = "5s"` and `log_every = "1s"`:

| | Pops a second | Worst region's p99 | Cores of all nodes |
|---|---|---|---|
| Without | 36,193, 35,836, 36,285 | 178, 174, 171 ms | 4.25, 4.41, 4.39 |
| With | 36,416, 36,520, 37,223 | 166, 169, 165 ms | 4.05, 4.28, 2.70 |

The cost is below the noise. Each run left 14 MB of log. With rclone frozen under 25,000 pops a second, no command failed and no job was lost or repeated.
`backup-late` came after 14 s, and went 1 s after the store was back. The backlog had overflowed once, which left a gap of 23 s.
