# Cheaper seeds

**Decision.** Check a replica's state only when it has changed, and build the simulator from a profile for long sweeps. No seed draws or judges less.

## The problem

A default seed took 12 s of CPU on average, so 20,000 took 67 hours. The slowest eighth of 430 seeds took over half of the time. Those have most features at once, on up to 21 nodes.
The slowest, 53000007, wrote 132,000 checkpoints beside logs of 16 KiB, and passed after 278 s on a busy machine.

## Where the time goes

These shares are from `perf` with call graphs, over 32 seeds. No single function but `memmove` had 3%.

| | Share |
|---|---|
| `Replica::advance`, of which a third is `Order::advance` | 32% |
| Taking input | 15% |
| The invariants of the replicated state, after every turn | 8% |
| `Gateway::advance`; its invariants | 6% each |
| The judges at the end | under 1% |

So a seed costs what its turns do, and a node takes a turn for nearly every message.

## Options

| Option | Result |
|---|---|
| **Check the replicated state only after a turn that applied an envelope** | It saves at most that 8%. It was not timed by itself |
| **`scripts/build-sim`**: the profile `sweep`, the machine's own processor, and a profile of ten seeds | Four other seeds took 18.1 s, against 27.8 s in the tests' build, and gained from 1.3 to 1.8 times. `order` took 15 ms a seed, against 18. The profile was from an earlier commit. A plain `sweep` build gains 1.2 times on `order`, and was not timed on those four |
| Advance only the side of a node that has input or is due | Not built. It would reshuffle every pinned seed and scripted scene |
| Fewer nodes or checkpoints in the largest seeds | Rejected, since that draws less |

The times are CPU seconds of single runs, on a machine with a load of about 100. Ending a commit wait in steps of 1 ms, where they were 1.5, has since added turns, and is in these figures.
