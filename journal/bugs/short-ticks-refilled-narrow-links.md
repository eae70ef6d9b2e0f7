# Short ticks refilled narrow links every few seconds

**Fixed.** A few more bytes in a replica's status changed the dice, and the scene of [a few small writes](narrow-links-collapsed-under-their-own-parity.md) failed again, under one jitter of 16.

**Cause.** We printed each flight of one link. Long ticks are kept for 2 s after a queue. Then ticks of 2 ms return, and heartbeats offer 120 to 200 kB/s to a link of 100.
The queue overflows before it can be noticed, a lost packet holds up the stream, and now and then a lane is sealed. The detour then doubles the load. So the scene rolled that die three times in each run.

**Options.**

| | |
|---|---|
| Keep long ticks for longer, or double that time | Rolls the die less often, and is one more loop. Not built |
| Fewer bytes in a heartbeat's format | Needs a second format beside that of 0.2.1. Not built |
| Patches on every link | Costs CPU for each heartbeat everywhere. It would save bytes between regions, and is worth measuring |
| **Patches once a link has had a standing queue** | Chosen. The stream is reliable and ordered, so the last message is a safe dictionary for zstd |

| At 100 kB/s, 16 jitters | Jitters with a failed write | Slowest write | Median |
|---|---|---|---|
| Before | 1 | 498 to 1,365 ms | 171 to 191 ms |
| With patches | 0 | 279 to 453 ms | 150 to 161 ms |

**Caveat.** The simulator's values are one repeated letter, so small envelopes shrink there more than real ones would. In this scene most bytes are heartbeats.
The CPU time of a patch was not measured. A link that has fallen back to TCP has none.

**Test.** `packets::a_few_small_writes_fit_links_that_short_ticks_would_overfill`, unchanged.

## An idle link on a busy machine

The rule for standing queues also took parity from idle links whose machines were short of CPU. Their acknowledgements wait for the next heartbeat, so a flight's round trip is quinn's average, and stalls kept that 20 ms long.
A node that was stopped for three quarters of the time, at 3% loss, sent no parity in 30 s. A flight now counts only from 40 kB/s on, which is twice the rate of idle heartbeats.
