# Held writes were refused at the heal

**Fixed in part.** Found by an independent test of the limits. `scripts/collapses heal` shows it.

**How it showed.** ap is cut off for 30 s, and holds 2.7 million small writes. After the heal some got `TRYAGAIN`, though their hold had 900 s to go. Nothing was lost, and nothing that was refused was applied.

| Build | Writes refused, in each run on five cores | The slowest pop elsewhere, ms |
|---|---|---|
| `c9ae3623` | None, three times; 47,000; and 293,000 on a crowded machine | 470 to 642 |
| `df368cb4` | None | 482 |
| `d7ead79d` | None; and 22,000 on a crowded machine | 420 to 477 |
| `e362d5ff` | 670,000 | 540 |
| `3026488c` | 632,000 to 830,000, in four runs | 611 to 764 |
| The same without `4a095fc9` | 688,000 and 812,000 | 708 to 823 |

`36cf821a` was clean and `c7652748` was not, in one run each.

**Cause.** The errors blamed a replica that "failed or was too busy". We guessed that gateways left a lagging replica, and then that they sent it more than it could take. Both were wrong.
A trace of every rejection, change of replica and change of term showed that no lane closed. Instead 39 [reservations](../runs-across-shards.md) lapsed, because **the gateway took over 180 ms to put a run together**.
A run that is rejected in one shard and applied in the other leaves a hole, and the rest of each pipeline stands behind that.

- A run had no bound but the write windows, which stood at 8 MB, or 50,000 writes, for each shard.
- `c7652748` lets a window leave out its node's late turns. Here the window's own size made them late, so it grew further. That made an old bug common.
- The pace of held writes was no limit. Quotas were booked seconds ahead, and all that had come due began together.

**Fix.** The window is unchanged.

- All connections of a round share a run of 8,192 commands. That also bounds how far they look ahead, which had taken 18% of a draining gateway's time.
- A quota begins only if those before it have really left, so a late turn lets in 25 ms' worth at most. The pace counts bytes too, and falls with the square of the shard's queue, from 40 ms to a 25th at 200 ms.
- A replica's own long turns do not use up a reservation, which lasts for at least three of them.

These are all the runs of `scripts/collapses heal` afterwards, on six shared cores of a crowded machine. Its judge allows no failure, and 600 ms, so only one passed. No job or pop failed elsewhere.

| The load on 32 cores | Writes refused | The slowest pop elsewhere, ms | The trace |
|---|---|---|---|
| 57, before the fix | 761,258 | 707 | 39 lapsed reservations |
| 75 | 11,679 | 635 | None lapsed. One run was torn as the cut began |
| 56 | None | 467 | None lapsed |
| 95, with a simulator on the same cores | 159,405 | 605 | Not traced |
| 88 | None | 637 | None lapsed |

The traced runs ended 45 to 55 s after the heal, of which the other loads take 38.

`heal-after-ten-minutes` still misses. In one traced run the 2.7 million writes drained in about 45 s, no job or pop failed elsewhere, and the slowest pop took 666 ms. But two reservations lapsed, for a stall that we did not find, and 15,916 writes were refused.
An earlier run shared its cores with a simulator and a second cluster. It refused 397,239 held writes, and 45,299 jobs and 64,820 pops failed elsewhere. We kept no timeline of it, so that is not traced.

**Cost.** Held writes drain more slowly where commits queue: at 5,000 a second for each gateway, or 1.3 MB, at the least.

**What is left.** A run that is on its way *as the cut begins* can be saved in one shard and not in the other. The other regions have by then read the later writes without the earlier ones, so those can only be refused or misordered.
A lane that is sealed in the drain does the same, as an independent test saw in two of five runs beside a flood of live writes. To prevent it, a run would have to be one request across shards, whose keys wait in doubt.
`known_bug_a_held_pipeline_across_shards_is_cut_short_if_it_leaves_as_a_cut_begins` shows it.

**Tests.** `a_run_is_no_larger_for_more_connections_or_a_wider_window`, `a_reservation_lapses_if_its_gateway_is_late_but_not_if_its_replica_is`, and those in `pacing.rs`.
