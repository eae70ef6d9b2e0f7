# Pops that found nothing starve the pushes in their sockets

**Open.**

**Found by** `scripts/collapses queue-twice-direct`.

**How it showed.** In one run nothing was refused, and all 355,000 pops a second were answered. But only 40,000 to 78,000 pushes were read, so four pops in five found nothing. The profile was flat: the CPU went to those pops.

**Cause.** A busy node's turn reads about 14 times as many pops as pushes. It read more from writers only while polls needed [credit](../credit.md), and they need that only if commits are late and polls are at most eight times the jobs.
Here the shard was prompt enough, or the pushes had already fallen too far.

**[The try](../trials/writers-first-while-pops-find-nothing.patch).** Writers get the longer slice whenever pops have lately found nothing. A slice grows only once its line has waited, so a node with time to spare is as before.

Each cell has the share of the peak in %, of runs side by side on a quiet machine. All had [the first longer wait of sent writes](overload-leaves-accepted-writes-unknown.md) too.

| | `queue-twice-direct` | `queue-twice` | Recovery of both, s |
|---|---|---|---|
| Before | 70, 42, 47, 76, 52, 53, 45 | 25, 41, 78 | 0 to 10 |
| **The try** | 66, 58, 58, 87, 61, 86, 68 | 58, 56, 65 | 0 to 11 |
| With a quarter of the pops' slice too | 58, 27, 34, 59 | 16, 40, 72, 86 | 0 to 4 |
| With no credit at all | 67, 84, 75 | 39, 79, 102 | 0 to 11, and over 3 in five of six |
| With shed connections' sockets read as others are | 46, 96, 76 | 49, 91, 67 | 0 to 4 |
| Without it, and commits excused only up to 550 ms | | 26, 43, 90, 54 | 0 to 1 |

Only the first change won clearly, in six of seven pairs on the direct route. [The others](../trials/slices-and-credit.patch) are within the noise. Credit stays, since it doubled what the whole job does at twice its peak.

**Why it was taken back.** With it, `a_heal_is_hardly_felt_at_any_moment_where_links_can_just_carry_the_detours` failed, with a read of 753 ms where 500 are allowed. We did not trace that, and it may be chance:
`nor_does_one_that_is_later_still` fails under jitter 2 without any of these changes. In the one such failure that we traced, a healthy lane was taken for silent 200 ms after the heal, and sealed. What filled its link then is not known.

**Its cost.** On a full node whose workers poll in vain, a turn may read 400 kB from writers and not 66, so its pops wait longer. More of a flood's pops are refused.

**What is left.** At twice the peak, half of the pops must be refused, and each refusal lists the delivered jobs beside it: 10 to 50% of all. To refuse a pop, a node must still read and plan it.
