# Held writes are refused at the heal

**Open, and worse than it was.** Found by an independent test of the limits. It has no `known_bug_` test, and `scripts/collapses heal` shows it.

**How it shows.** ap is cut off for 30 s, and holds 2.7 million small writes. After the heal some get `TRYAGAIN`, though their hold has 900 s to go. Nothing is lost, and nothing that was refused is applied.

| Build | Writes refused, in each run on five cores | The slowest pop elsewhere, ms |
|---|---|---|
| `c9ae3623` | None, three times; 47,000; and 293,000 on a crowded machine | 470 to 642 |
| `df368cb4` | None | 482 |
| `d7ead79d` | None; and 22,000 on a crowded machine | 420 to 477 |
| `e362d5ff` | 670,000 | 540 |
| `3026488c` | 632,000 to 830,000, in four runs | 611 to 764 |
| The same without `4a095fc9` | 688,000 and 812,000 | 708 to 823 |

**Cause.** The first errors say that "a replica failed or was too busy, and later commands of this pipeline have already taken effect". The rest stand behind those.
We guessed that gateways left the lagging replica, but it is no better without that rule. It grew in one of the six commits after `d7ead79d`.
The suspects are `c7652748`, whose window ignores its node's own stalls and so may send more than the replica takes, and `36cf821a`, which applies in slices. Both mend [starved and busy replicas](../slices.md), so neither has been undone.
