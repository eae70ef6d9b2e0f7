# What the new layout cost

**Decision.** We kept the layout with `machine`, `level`, `host` and `order`'s `Core`, although it made the project longer. It made nothing slower.

The goal was a shorter project, with nothing squeezed, in which the folders show what is replicated. [frozen-meaning.md](frozen-meaning.md),
[simulating-the-host.md](simulating-the-host.md), [core-and-heuristics.md](core-and-heuristics.md), [plans-and-tickets.md](plans-and-tickets.md) and
[one-checker.md](one-checker.md) describe the pieces.

## Lines

These are the net lines of the 39 commits that made it, from `git show --numstat`. Bug fixes landed between them, and are left out.

| | Lines |
|---|---|
| Checkers, the load generator and measuring scripts | -3,118 |
| The product | +1,757 |
| Tests and the simulators | +394 |
| **The code that there was before** | **-967** |
| The model of the ordering rules, which was outside the project | +2,294 |
| The frozen files with their scenes, and the golden scripts | +2,405 |
| Documents and the journal | +481 |
| **All** | **+4,213** |

We had expected the simulator to shrink by as much as `host` grew. But its stand-ins were short because they left things out, and the shipped code
needs a simulated disk and sockets under it. Each new type also has a constructor and accessors that a shared struct did without.

## Newcomers

One engineer who had not seen the code guessed three of the four replicated crates from the folders, and missed `level`. They could not add a write from CONTRIBUTING.md alone, since it did not say that `Err`
also carries ordinary replies, nor that the frozen files would change. After that was mended, a second one added a write from the guide alone, and its tests passed the first time.

## Speed

`scripts/measure local open peak mixed` ran three times for each build, in turn, on a 32-core VM that ran nothing else. The later build also has the bug
fixes of that time. Times are in ms.

| | Before, `c475b46` | After, `74a93dfa` |
|---|---|---|
| Hot queue, p99 in the worst region | 156, 155, 155 | 155, 155, 156 |
| The nodes' cores for it | 4.50, 4.25, 4.39 | 4.40, 4.44, 4.72 |
| 500,000 pops a second, p99 in the worst region | 665, 203, 357 | 206, 335, 235 |
| The nodes' cores for it | 6.52, 6.15, 6.39 | 6.29, 6.36, 6.28 |
| `mixed`, read p50 | 0.44, 0.52, 0.60 | 3.15, 0.47, 0.43 |
| `mixed`, read p99 | 2.5, 4.0, 4.9 | 28, 2.7, 2.2 |
| Cores that the host withheld during `mixed` | 0.4, 1.2, 2.0 | 8.4, 0.5, 0.2 |

The reads follow what the host withheld, and not the build. Both builds missed the peak's p99 of 250 ms in some runs, with the busiest thread at 85% of a core.
