# Why a fleet's reads waited, and its plain address collapsed

**Decision.** Where a neighbour's answers take over 2 ms, at most four questions to witnesses leave in that time, and at most four packets of reads for each replica. A read's floor is then taken as its question leaves.
The figures here are the simulator's. [On 240 machines](where-the-time-goes.md#reads) fewer than half as many direct reads waited, but they were no quicker, and the plain address still collapsed.

## The problem

On 240 VMs whose traffic passed a tunnel, 42% of direct reads waited for about 25 ms, with a clock error of 8 ms. On the plain address reads took 313 to 602 ms, and each run had 8 to 24 seals with no fault.

## What waits

The 42% are the reads of hot keys, and no stall. With 200,000 writes a second on 1.2 million Zipf keys, the key of rank k is written 13,700 / k times a second. A window of 25 ms then nearly always holds a write of each of the first 340 keys, and those get 44% of the reads.
Such a read waits for the clock error at least. We built `waybill-sim fleet` to see what else it waits for, and to count packets by kind.

All rows are `--shards 8 --rate 4000 --hop 2500 --hop-jitter 1000 --duration 500 --warmup 800`, one run each. A trip between neighbours takes 7 ms and more, and the clock error is 11 ms. Times leave out the client's own trip.

| Cluster clients | Packets between nodes for each operation | Questions among them | Mean wait of those that wait | Read p50; p99 |
|---|---|---|---|---|
| Before | 1.14 | 0.62 | 7.6 | 10.7; 28.2 |
| Four questions in a trip | 0.58 | 0.15 | 7.6 | 9.9; 27.2 |
| **And the floor of the question's departure** | 0.58 | 0.15 | 4.9 | 9.7; 24.0 |
| Two questions in a trip instead | 0.44 | 0.08 | 4.8 | 10.4; 25.5 |
| Four, and a reply waits 2 ms at most for its witness | 0.58 | 0.15 | 4.9 | 9.4; 20.3 |

**Most of a node's packets were questions and their answers.** With clients that do not pipeline there is a turn for nearly every command, and each turn asked. The floor was this node's `latest` when the answer came, so a hot key's read waited for the writes of half a trip more than it had to.
The last row changes what a promise rests on, for 0.3 ms at the median, so we left it out.

## The collapse

| The plain address, with eight gateways | Packets | Read p50 | With 12,000 packets a second for each node |
|---|---|---|---|
| Before | 2.40 | 12.0 | 175, and rising |
| Spaced questions, and the earlier floor | 2.09 | 11.6 | |
| And that floor as the read's time | 2.09 | 11.6, with a p99 of 24.4 against 26.1 | 13.1 |
| **And spaced reads** | 1.96 | 12.2 | 14.0 |

In the last column the simulator still charged a packet for each message, so spaced reads could gain nothing there. It now charges one for each turn of a link. `cluster/slow_regions.rs` has a scene that collapses without spacing, and not with it.

The node that has the hottest key fills its interface first. Nothing then sent less. A late witness had the question sent to the next one too, so questions rose from 0.40 to 0.62 for each operation just when there was no room.
Heartbeats wait in the same queue. In a run with more jitter, the mean wait rose from 5 ms to 45 when the interface was full, which is how we account for the 25 ms.

Spacing turns that around: the longer the trip, the fewer packets. It also bounds the packets of a hot key's replica by the number of gateways.

## Regions of up to three nodes

They space nothing. Spacing gave other timing to `healing::a_heal_sets_off_no_chain_of_failovers_where_links_are_full`, which has three, and it failed. In eight jitters that scene failed once with spacing, and twice without it.
So its fault is older, and is not mended. We left such regions as they were, rather than change them without being able to tell the two apart. Once that scene passes every jitter, lower `SPACED_FROM_NEIGHBOURS` to 1.

## Not explained

No lane was sealed in any of these runs. A node whose heartbeats queue behind its own packets is a straggler by [the rule](../docs/internals/protocol.md#bad-links-and-slow-nodes), and a VM that its host stops for 70 ms is silent. Either would explain the seals, and only a run on such machines can tell.

## Wrong guesses, and what was not built

- We first suspected late horizons, since so many reads waited. The arithmetic above ruled that out.
- Making writes visible only every 24 ms would spare two thirds of the hot reads their wait, on paper. It would add 12 ms to every write.
- [Sending a read together with its question](waiting-for-witnesses.md#one-trip) would save a trip on the plain address. It stays a trial.
- Below 2 ms nothing is spaced, so a fast network behaves as before, and still has a question for most turns.
