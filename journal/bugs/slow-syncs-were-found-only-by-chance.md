# Slow syncs were found only by chance

**Found by** `loaders_in_every_region_keep_their_pace_where_syncs_are_slow`, which failed under 2 of 16 jitters.

**How it showed.** With syncs of 120 to 240 ms, all regions' loaders could stay at 20 to 35 writes a second for 20 s, on links that carry 400.

**Cause.** A replica found a [base](../slow-commits.md) only once its shard's rate had fallen by a quarter. But commits of 400 ms, where 350 are allowed, close a window only to about 56 kB, which is near to where it begins.
So the rate never fell, and only a noisy second gave a base. That was also the least of many noisy seconds, rounded down, which left 140 ms of queueing and not 200.

**Fix.** A replica knows what its syncs take however little it writes. If an RTT and two of those explain late commits, that is a base at once, and no base is lower than that. A full disk explains nothing, since only small writes can raise that time.

| Under 16 jitters, writes a second | The slowest region of all | Jitters that fail |
|---|---|---|
| Before | 19 | 2 |
| A base at once | 61 | 0 |
| And no lower than two syncs | 74 | 0 |

**Rejected, by reasoning.** Trying a base after any three late seconds would add 200 ms of queueing, again and again, to every shard that is really full.

**Tests.** The scene now runs under all 16 jitters. `slow_syncs_are_a_base_though_the_rate_never_falls`.

The last two rows also had [a longer wait of sent writes](overload-leaves-accepted-writes-unknown.md), which is gone. Without it, the slowest region gets 86.

**Cost.** None was seen. Noise still gives narrow links a false base now and then, which lengthens their queue for a second or two.
