# Narrow links collapsed under their own parity

**Fixed.** The scene of [a few small writes](small-writes-stalled-narrow-links.md) passed only by its dice: at 100 kB/s it failed under 9 jitters of 16, and up to 92% of its writes failed.

**Cause.** We counted each link's bytes by kind, five times a second. A heartbeat has about 470 bytes, so ticks of 2 ms overfill the link, and ticks of 10 ms fit.
Longer ticks began once echoes were about 90 ms late, and the link's queue holds 100 ms, so it always overflowed first.
A flight on such a link is smaller than half of the least window, so its losses never counted as congestion. They were learnt as random losses and as bursts.
Parity and repeats then turned 28 kB/s of messages into 140 kB/s of packets, for minutes. Relays and the gateways' copies of late batches did the rest.

**Fix.** A small flight whose quickest packet was 20 ms late teaches nothing about random loss, and for 3 s nothing is sent twice. Under a light load, ticks lengthen as soon as a queue stands on most links.

| Rules | Jitters of 16 with a failed write |
|---|---|
| Before | 9 |
| Losses behind a standing queue are not learnt | 8 |
| Also no parity or repeats behind one | 4 |
| Both, and ticks of 20 ms once echoes are late too | 2 |
| Both, and ticks of 10 ms from a standing queue on | 1 |
| **All four** | 0, with a p99 of 230 to 760 ms |

The earlier entry had left such rules out, for fear of jitter and of pauses. The quickest packet of a whole flight is not made late by jitter, and the load of a node that is short of CPU is not light.

At first the rule held for flights of any size. A loaded link with real loss then lost its parity when its route grew, which a test caught.

**Cost.** A light link that shares a long queue with another flow has no parity meanwhile, so a loss there costs a round trip. A route that grows by 20 ms on most links gives a light lane ticks of 10 ms for about 10 s.
Both were reasoned. None of this has run on real packets. In the scene of [bug 46](46-lossy-udp-and-narrow-links.md), 8 jitters now leave nothing `UNKNOWN` at 400 kB/s, and 0 to 659 calls at 300.
The known bug of 300 ms of jitter and 5% loss showed under 8 jitters of 8 before, and now under 8 of 16.
Smaller heartbeats would help more than any such rule.

**Test.** `packets::a_few_small_writes_fit_links_that_short_ticks_would_overfill`, now under 16 jitters.
