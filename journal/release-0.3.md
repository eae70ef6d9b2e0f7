# What was checked for release 0.3.0

**Decision.** The release runs beside 0.2.1 and no earlier one, and opens the stored data of all. Backups and `init` stay in `node`, and `State` stays whole.

## On the final code

That is `fb48e98d`. Only documents have changed since. The other sections are of the first candidate, before the search for bugs.

| Check | Result |
|---|---|
| A record of clients' requests, by an independent test, under power cuts, wrong clocks, overload and moves | 1.6 million requests, 35 faults and 2.7 million checks, with no breach. One check of subscribers in a cut-off region only reports where slots move, since it had seen a missed message that may be the stated disconnect |
| A loaded cluster of `404e9df3` rolled to it, back, and on to level 4, with its backups and archives | All held |
| The audit | [23 of 66 profiles](audit-runs.md#seed-83117-for-release-030), with no loss or wrong answer. Late and needless errors are not traced |
| Default seeds | [62, of which three failed](known-bugs.md). Another 1,091 ran on the builds just before. The goal was 2,000 |
| Folders, a backup and an archive of level 4 | In `disks::upgrade`, and the level is frozen |
| 478 scripts of earlier bugs | They ran on `904fae48`, and not again. None showed a loss that the manual does not state. Five have the libraries' former set-ups, of which four pass with today's, and Lettuce's was not ported. Five others pass only with a corrected set-up |
| The Debian package, the tarball and `cargo install --git` | Each booked 50 of 50 jobs, also on `904fae48` |

## Upgrades and stored data

| Check | Result |
|---|---|
| Eight nodes and a spare of `404e9df3` under load: half rolled, all rolled, back, forward, and `upgrade --finish`. Slots moved and seats changed hands meanwhile | All 65 checks held, on a release build of `aa54a0fc` and a development build of `50cc22db`. Of about 7,100 and 9,000 jobs, none was lost or doubled |
| Backups and the archive from each of those stages, restored by whichever programs should read them | Part of those checks. 0.2.1 refuses those of level 4 |
| Folders of format 6, a backup of 4 and an archive of 1, by `404e9df3` | New in `disks::upgrade`, at 965 kB. They also pass with the machine's date a year before theirs |
| The same by `1ab4c37c`, folders of 5 and backups of 3 by `da9cfe78`, and a backup of 2 by `3a93944a` | They were there, and pass |
| `cargo install --git` from a fresh clone of `aa54a0fc` | The README's worker booked its job with us-east killed. Only the ports and the folder were changed. `demo` lost and doubled none of 119,597 jobs, but at a load of over 300 its times say nothing |
| That program as a Debian package, installed by `apt-get` | Eight nodes, set up as the manual says, ran the job over TLS. There was no systemd. `deploy/release`, which builds without `lab`, was not run |

## The allowances for 0.2.0

Gone are its refusal while it starts, its news without a sender, its departures without an id, and the warning that it may restore other keys.
The links have one version in all three releases, so nothing keeps such a node out. So `waybill restart` refuses to begin beside one, and news without a sender counts as a spare's, which is trusted least.

What decides stored bytes has stayed: the ids of history records, the file `restored-seats`, ignored log records, and how a founding below level 3 is known. Release 0.2.1 does the same, and runs beside this one.

Backups and `init` cannot simply move. Eight other files of `node` call into `backup`, which uses its news, storage and transfers. `init` uses its private TLS and links.

## Size

All three counts were meant to fall, and only one has.

| | 0.2.1 | 0.3.0 |
|---|---|---|
| Lines of `gateway`, without its tests | 27,380 | 33,123 |
| [Feedback loops](../docs/internals/feedback-loops.md) | 29 | 36 |
| `known_bug_` tests | 101, and one in a trial's patch | 60 |
| Files with an `impl` of `machine`'s `State` | 36 | 42 |

The new loops are compaction, disk capacity, the links' slack, reading gateways, shard threads, shares of work and spacing. None replaced an older one. Their page said 32, since its sum had not followed its table.

## The scripts of earlier bugs

357 scripts, each of which once showed a bug on real processes, ran on a release build of `bedae5e2`. They had the lowest priority, at a load of 50 to 430 on 32 cores. 328 passed.

| The other 29 | |
|---|---|
| 20 were too slow to tell, or missed a limit on time | They passed at their second run, with a higher priority |
| `mass_expiry_delays_invalidations`, `short_pause_long_refusals`, `unread_pops_slow_the_shard`, `costly_reads_block_others` | They did not pass at a load of 340, and did at 50, on `aa54a0fc`. At 340, 0.2.1 failed the third too, and passed the fourth with 0.28 s against our 0.34 |
| `unread_large_pop_stops_a_shard` | Another key's writes stopped for 15, 3.2 and 1.8 s, and 2 are allowed. Beside the last run, 0.2.1 had 1.5 s. It has not run on a quiet machine |
| `overload_starves_shared_connection` | A p99 of 8.0 s across shards, against 2.3 in the busy one. 0.2.1 had 9.5 and 3.1. On a quiet machine its load overfills nothing, so **it is not shown to be fixed** |
| `hold_doubles_pushes` | Its client's timeout is below the hold. [No node guesses at copies any more](no-guessing.md), and the changelog says so |
| `frozen_region_hides_a_clients_own_write` | A whole region is frozen with both its clocks, which is [a stated assumption](../docs/promises.md#assumptions). 0.2.1 does the same |
| `outages_count_once` | Keys outlived an outage by its whole length, which looked like a regression. But 0.2.1 does the same. The script fakes the outage by stepping only the wall clocks, and the kernel's clock shows that no time has passed. With all clocks moved, its eight outages are right to 0.2 s |

14 more, for re-sends, three small wrong answers and what a first fix once broke, passed on `aa54a0fc`. [The audit](audit-runs.md#seed-52309-for-the-first-candidate-of-release-030) ran whole on that candidate.
