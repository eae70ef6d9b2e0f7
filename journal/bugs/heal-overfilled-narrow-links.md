# A heal overfilled narrow links, and its test passed by luck

**Fixed in part.** Found when `a_region_that_heals_is_hardly_felt_where_links_have_little_room` failed after changes that did not touch catching up.

**How it showed.** Where a node can send 20 MB a second, a heal delayed the other regions' pops by up to 2.2 s. Moving the cut by a few milliseconds decided whether it did.

**Cause.** Catching up slowed to half of the shard's write rate at most, which was too fast for a full queue to drain. It also went back to full speed as soon as commits were in time.

**Fix.** It slows to a quarter while the sender's own messages queue, and stays at half for a second afterwards.

The table has the slowest pop in ms, for cuts that begin so many ms later than the test's. The test allows 1,000.

| Rule | 0 | 7 | 31 | 60 | 113 | 200 |
|---|---|---|---|---|---|---|
| Before | 1,468 | 528 | 466 | | 2,220 | |
| No reads on a detour for 1 s after a queue | 1,455 | 1,371 | | 864 | 2,418 | 1,951 |
| 0.1 while full, which caught up too late | 417 | 444 | | 462 | 437 | 859 |
| 0.2 while full | 455 | 1,538 | | 1,164 | 908 | 982 |
| 0.5 for 2 s afterwards | 1,468 | 489 | 466 | 1,011 | 984 | 1,922 |
| 0.33 while full, and 0.5 for 2 s | 440 | 449 | 456 | 1,195 | 485 | 1,708 |
| **0.25 while full, and 0.5 for 1 s** | 458 | 441 | 445 | 453 | 459 | 2,191 |

**Cost.** A replica catches up more slowly over full links. The rule was chosen on this one scene, and has not run on real links.

**Still open.** The last column, as `known_bug_a_heal_at_some_moments_still_delays_pops_where_links_are_overfull`.
