# A heal overfilled narrow links, and its test passed by luck

**Fixed**, by [the last section](#a-returning-region-is-a-guest). Found when `a_region_that_heals_is_hardly_felt_where_links_have_little_room` failed after changes that did not touch catching up.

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

**That was not enough.** That table made it look rare. These are cuts that begin 100 ms apart, under the chosen rule. A moment fails if a pop takes 1 s, a read 0.5 s, or any call fails.

| A node can send, in MB a second | Moments that fail | The slowest pop, in ms |
|---|---|---|
| 20 | 6 of 10. In three, 433 to 1,425 pops failed | 437 to 3,243 |
| 25 | 3 of 8 | 352 to 1,116 |
| 30 | None of 8 | 320 to 378 |
| 60 | None of 8 | 192 to 229 |

**Why it collapses.** We traced each node's queue, and what filled it. At 20 MB a second the shard's own traffic takes 80% of a link, and the healed region's detours take the rest.

- Once one node's queue reaches about 200 ms, another replica sends some 1.3 MB at once to each peer. That fits gateways that fail over to it with their whole window, though the trace does not show the gateways. Its queue is then as long, and the next follows.
- With queues everywhere, catching up at times loses its pace, as it may when the majority needs that replica. One node queued 28 MB in 200 ms.

**Tried, and not kept.**

| Rule | Result |
|---|---|
| Keep the pace while the peers are present and their echoes only late | All four bad moments that were tried stayed bad |
| That, and begin at 0.5, and rise to full speed over a second | 7 of 8 moments failed. The detours then last longer |

So no pace of catching up cured it.

**The two causes.** Counting each node's bytes by kind showed them. The first 200 ms of catching up leave a queue of 100 to 190 ms, which stands.

- At 150 ms a gateway left its replica by choice, with its whole window. The next replica sent those 600 kB to three peers, and so had the next queue. With over 128 KiB in flight, a gateway now leaves only once its pings take 230 ms.
- A replica that suspected a lane sent every peer what it lacked of that lane, unasked and with no pace. For the healed one that was 5 to 27 MB, which got the sender's own lane sealed. It now does so only for peers that keep up.

| At 20 MB a second | Moments that fail | The slowest pop, in ms |
|---|---|---|
| Before | 6 of 10 | 437 to 3,243 |
| The first rule | 1 of 8, with 777 failed pops | 455 to 1,399 |
| That, with 400 ms for 150 | The same | The same |
| The first, and the pace kept while a third replica is late but has an open lane | The same one, of 16 | 430 to 1,399 |
| **Both rules** | The same one, of 5, with no failed call. None of 11 more jitters at the test's own moment | 433 to 1,115 |

Those runs had a first form of the first rule, which asked for 150 ms more than twice the other replica's time. A gateway in the farthest region then stayed too long with a slow node, and `nor_does_one_with_a_slow_way_out` failed under 8 jitters of 8.
With 230 ms that passes all 8, and the heal's test passes the 4 that were tried.

At that one moment a burst on the links of other regions' gateways still gets a lane sealed. On links of 17 MB a second, which the shard's own traffic nearly fills, pops still take over a second.

## A returning region is a guest

No pace of catching up could cure it, because catching up is only one of the things that a heal puts on the other regions' links. At 17 MB a second a node has about 2 to spare.
A queue of 100 ms then takes a second to drain, and any burst of 1.5 MB silences a lane for long enough to get it sealed. Its gateways then fail over with their windows, and the next lane follows.
We traced each node's queue and bytes at every moment that failed, and took the causes in turn.

| What filled the links | Rule |
|---|---|
| Catching up began at full speed, and slowed only at a queue of 90 ms | It gets the links' *spare room*: a rate that begins low, grows as it is used, and falls at a queue of 20 ms. This replaces the two rules above for full links |
| The answers to the returning region's reads | They share that room |
| The last half second of catching up had no pace, and the reads that had waited all left then | A peer counts as returning until its lane opens |
| Its gateways sent a thousand waiting reads at once, whenever a limit ended. Even refusing those filled the link | A detour's limit begins at 32, and doubles |
| Its writes took as much of the queue as the host's own, whose pushes then waited 4 s | Its window counts a queue five times |
| Its first pops took 1.7 MB of jobs at once | Its window counts the items too |
| Queues made a third replica seem absent or behind, so the returning one seemed needed. One node sent it 17 MB in 300 ms | A replica is missed only after 400 ms of silence, or 2 s behind |
| The returning replica, whose own links were full, suspected a sound lane | A replica with a closed lane has four times the patience |
| A burst of 1 MB in a lane at the instant of the heal. We take it for copies that gateways had sent into the cut | A replica does not log a copy that has long lapsed |

The rules were added one or two at a time, and most were not taken out again singly. These are cuts of 5 s, watched until 3.5 s after ap counts.

| | At 17 MB a second | At 20 |
|---|---|---|
| Spare room alone, and 0.1 times the shard's writes at least | No call fails, but ap does not catch up in 14 s | It takes 9.5 s or more |
| With 0.3 times at least, and a pace for the tail | 1 of 6 moments has a pop of over 1 s | 1 of 6, with 32 failed pops |
| With guests' windows, and limits that double | 1 of 11 | None of 6. Pops take up to 506 ms |
| **All the rules**, at moments that no test has | None of 8. Pops take up to 553 ms, and reads 353 | None of 4. Pops take up to 499 ms |

**Wrong guesses.** A rate that fell while it was unused cost 0.3 s at each pause between two fetches, and `a_replica_that_returns_soon_stands_in_for_another` failed.
Guests' windows first seemed to gain nothing, because a gateway that went to its own replica for an instant did not count as one. Without them the host's pushes wait 3.6 to 5 s, and with them under 2.

**Cost.** The returning region pays. Where links are that full, most of its pops, pushes and reads fail or wait until it has caught up. After a cut of 5 s that takes 5 to 7 s at 20 MB a second, and from 9 to over 11 s at 17. Where they have room, it catches up some 0.25 s later. None of this has run on real links.

**Tests.** `a_heal_on_overfull_links_holds_up_no_other_region` and the two behind it have the twelve moments of the former `known_bug_` test, and now judge the reads too.
Also `a_heal_sets_off_no_chain_of_failovers_where_links_are_full`, `a_copy_that_has_long_lapsed_is_rejected_without_being_logged` and `reads_that_the_nearest_replica_has_refused_take_a_detour_by_degrees`.
