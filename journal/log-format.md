# The log: what a sync costs, and telling a torn tail from damage

## Why our own
The simulator has to decide which sectors and which renames survive a power cut, on the code that
ships. The libraries we looked at either hide their I/O or start threads. The price is that we own
recovery, so `crates/store/tests/crashes.rs` cuts the power at every step and flips bits everywhere.

## Growing the file, or zeroing ahead
Syncing a file that grew also commits ext4's journal. The usual cure is to fill whole segments with
zeroes first, but 240 processes on one disk would write gigabytes before serving, and a hot shard
would write everything twice. We built both plain growth and a middle way: an append of at most
32 KiB that passes the end of the file brings 256 KiB of zeroes with it, in the same sync.

`cargo run --release -p waybill-store --example log_speed -- FOLDER`, two runs, on a virtual disk
that other builds were using too:

| Writers x batch | Growing: p50 / p99 us | Zeroing ahead: p50 / p99 us |
|---|---|---|
| 1 x 1 KiB | 191-195 / 403-465 | 107-128 / 196-269 |
| 1 x 16 KiB | 327-415 / 538-722 | 116-144 / 647-722 |
| 240 x 1 KiB | 14,500-16,300 / 36,800-41,600 | 11,200-11,300 / 18,300-18,400 |

Zeroing ahead stays (`zero_ahead_bytes = 0` is the other one). Batches of 512 KiB are never zeroed
for, and ran at 390 to 490 MB/s.

## Writing over old segments
With four replicas of a hot shard on one disk, profiles showed the log threads mostly in the kernel,
clearing fresh page-cache pages. A throwaway script tried the candidates with four writers of
512 KiB, two runs each, on a busy machine:

| | MB/s | CPU seconds a GB |
|---|---|---|
| New files | 570-720 | 0.74-0.84 |
| New files, `O_DIRECT` | 610-650 | 0.47-0.49 |
| Reused files | 1,130-1,140 | 0.45-0.48 |
| Reused files, `O_DIRECT` | 860-1,200 | 0.27-0.32 |

Reuse gives the throughput. `O_DIRECT` saves a little more CPU, but needs aligned, padded writes,
turns the receipt below into real I/O, and fails on some file systems, so we did not build it. In
the real log, `log_speed` shows 660-740 MB/s without spares and 900-1,300 with (three runs).

## Keeping a checkpoint out of the log's way
The same program appends 16 KiB batches beside a checkpoint that writes as fast as it can:

| The checkpoint syncs every | Log p99 us | Slowest append us |
|---|---|---|
| 1 MiB | 1,340-1,420 | 2,800-8,800 |
| 4 MiB | 2,080-2,210 | 3,800-3,900 |
| 64 MiB | 800-820 | 33,500-34,700 |

The slowest append waits for about one whole flush, so we flush every 4 MiB. A row for 1 GiB looked
best of all, until we saw that the two-second run ended before its first flush. It was removed.

## The receipt
The watermark, below, replaced it.

A bad last frame is usually taken for a torn one and dropped. But if it was synced and then lost a
bit, that drops an acknowledged write in silence. With peers this is only an old disk; a lone
replica would lose data. Syncing a second time to mark the end would double the cost, so after each
sync we write an empty frame where the next one will go, and do not sync it. Our first idea was to
append that marker, which is wrong: a power cut could lose it and keep the next frame, and that
looks like damage. Letting the next frame overwrite it removes the case.

What is left: a bit that flips in the last frame, after a power cut that also lost the receipt.

## The watermark
An independent review deleted the newest segment of a `waybill serve`, and then cut it short. Both times it started with keys missing and
no error. We knew of the first case: the test of missing files skipped the last segment, saying that no file could show its loss. The
receipt could not help, since it lay in the very bytes that were lost.

| Option | Finds a missing segment | Finds one cut short | Cost |
|---|---|---|---|
| End each segment with a pointer to the next | Yes, unless it is the only one | No | One more sync for each segment |
| Give each segment its full size at once | No | Yes | The zeroes that we declined above |
| Move the receipt to a file of its own | Yes | Yes | The same unsynced write as the receipt |

We built only the last. The file `watermark` holds the position that was last synced, and a log that ends below it is damaged. It
does the receipt's job too, so empty frames are gone. A missing or damaged watermark counts as zero. That also gives the operator of a lone
replica a way to accept the loss, with no new flag.

What is left: a power cut can leave the watermark behind by as long as the kernel keeps a dirty page, which is 30 s by default. If the
log's end is lost as well, those writes go unnoticed. So does a whole folder that is put back.

On four VMs, the power was cut six times under `waybill check record`, four of them everywhere at once. No start reported damage, and
none of 87,493 acknowledged pushes was lost. No cut happened to tear a frame, so only the simulated disk has tried that case.

Two tests had imitated a torn write by cutting off synced bytes, which is now the bug's own case. They put the earlier watermark back too.

## A failed sync, then a restart
Linux marks pages clean when their write-back fails. A restarted process reads them from the cache,
finds the checksums sound, syncs without error, and still has nothing on the disk. So recovery
writes the last frame again before it syncs. The simulated disk behaves the same way.

## The tests can fail
We removed each of these in turn, and each time at least one test failed: rewriting the last frame,
the receipt, the folder sync before the manifest's rename, the one after it, the one at the start,
and the one after creating a segment.
