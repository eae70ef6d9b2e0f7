# What failed once the tick and the new expiry had sent every seed down another path

**Decision.** As in [the earlier sweep](tracing-a-sweep.md), each failure is replayed where it failed, at `e2bf87dd` unless another commit is named. None lost a job or gave a wrong answer.
All times are simulated.

## The system was wrong

| Where | What a client saw | Cause | Cure, and what it gains |
|---|---|---|---|
| 1123, with moves, scripts, database, upgrades, leases and clocks | A shard took no write for 7 s after a cold start | The gate waits for an unsettled brief life by the time reached, less the life's lateness. Both included the debt. The envelope that would write it off lay behind the gate | The lateness is taken as it will be once the debt is written off. In the scene `a_leap_does_not_hold_the_shard…`, a leap of a minute held the shard for 60.1 s, and now for under 5 |
| 780220043, with scripts and sets | The whole cluster served 4.5 s after a power loss | One fsync had hung, so a ceiling was a second and three fsyncs ahead, 4 s in all. A cold start waits for the furthest disk | Two fsyncs, which is what a renewal waits for: the write in flight, and its own. The answer comes 0.94 s sooner |
| `a_heavy_writer_is_slowed…`, at `9ef07257` | A light writer waited 1.84 s at the end of a move | On links of 2 MB/s each parcel made its lane look silent, and each peer fetched it again from a third. Those copies left 1.8 s of queue on a bulk link, and that replica's first large envelope went behind them | One such fetch at a time for each lane. The wait is 0.68 s |

Wrong guesses: that 1123 and 780220043 had one cause, and that the brake had stopped the light writer. It never fell below 113 kB/s.
A ceiling that ignores a single slow fsync would gain more, but a disk that hangs again and again would then stop its promises each time. That was not tried.

## A cure that was not needed

A write of 16 MB no longer crossed links of 4 MB/s in five tries. Its own queue got its lane sealed, and each retry then sent a whole window behind a gap.
[The trial](trials/cautious-resumed-uploads.patch) has a retry wait for its first fragment's outcome, and its reference for all of them. It ran on 48 cases: 6 to 16 MB, links of 3 to 10 MB/s, and two regions.

| | Not through in 12 tries | `UNKNOWN` | Most tries otherwise |
|---|---|---|---|
| At `f9fe4169` | 3 | 15 | 12 |
| With the trial | 0 | 7 | 7 |
| At `bda17041`, where the window no longer builds that queue | 0 | 1 | 6 |
| With both | 0 | 0 | 6 |

With the cause gone, the trial costs more tries in five cases and saves one in one, so it was left out.

## The scene or the judge was wrong

- **Two scenes of a write that fails.** A simulated socket cuts one write in ten short, and both scenes had come to draw that. They now ask for a whole write. In one, the reset struck
  the reply to `HELLO`, so its job was undelivered. Such a job now goes back by itself, and it expired with its list.
- **42000031.** A new machine of four replicas [waits for all three peers](../docs/operations.md#replacing-a-machine), and one was down. The judge counted it as a sound part of a majority.

## Open

- **Slow links alone can move the clock.** Seed 43104 with moves and scripts, in a storm, with four regions forced. Lags of 600 ms kept the bounds wide for 10 s, so the latest time won, which was the top of a
  wide vote. Every clock went 0.5 s ahead together, and the calendar stepped back by 504 ms, which moves `EXPIRETIME`. The check that a write is not applied early compares with the true time, and so fails.
  With that check off, the search for a serial order passes. The rule is as in `da9cfe78`.
- **Wide votes narrow slowly.** Seed 42100005. Ten seconds after one region's clocks had last jumped by a few hundred milliseconds, the bounds were still 0.75 s wide, and a pop got `TRYAGAIN`.
