# A few small writes stalled narrow links

**Fixed.** An independent check of machines and networks found it, on real packets.

**How it showed.** On links of 300 kB/s, 130 tiny writes a second stopped all writes for 4 to 7 s. The manual allowed 1 KB for a write over all links, and they took 5 to 25.

**Cause.** The first guess was the heartbeats. They do explain the figure, since a shard sends one in each tick that has news, however little. But they fit those links.
Counting bytes by the second showed that the trouble always began about 21 s into the load. QUIC had then sent 4 MiB, which was taken to prove a wide path, and each link got 768 KiB of padding to warm up its TCP. That is 2.6 s of such a link.

At 200 kB/s two more causes showed. A new link's parity doubles its heartbeats, even into a full queue. And longer ticks ended as soon as the queue had drained, so it overflowed again.

**Fix.** Padding is at most a third of what QUIC has sent in the last second, and a load under 800 kB/s gets none. A path that has shown a queue of 20 ms gets parity only for proven loss, for 3 s.
Longer ticks are kept for 2 s, if the RTTs have shown a standing queue. The manual gives the cost for each shard.

| Real packets: failed writes; p99 in ms | Before, in 35 s | After, in 45 s |
|---|---|---|
| 300 kB/s, 130 writes a second | 0; 1,056 and 125; 1,100 | 0; 313 |
| 300 kB/s, 500 a second | 280; 2,540 | 0; 1,141, with only the padding mended |
| 200 kB/s, 130 a second | 182; 1,539 | 0; 362 |

The machine was very busy, which also spaces heartbeats out. Our runs had seconds of slow and failed writes, but never the full stop that was reported.

The rules were chosen on the simulated scene of [bug 46](46-lossy-udp-and-narrow-links.md). Each cell is the calls done a second, of 4,000, and those left `UNKNOWN`, in one run. [A patch](../trials/narrow-link-rules.patch) has the other rules.

| Links of | 600 kB/s | 500 | 400 | 350 | 300 | 250 |
|---|---|---|---|---|---|---|
| Before | 2,902; 29 | 3,321; 0 | 3,138; 0 | 2,252; 577 | 262; 3,739 | 342; 3,576 |
| Ticks kept after any late echoes | 3,874; 0 | 3,338; 0 | 3,338; 0 | 3,616; 0 | 2,393; 147 | 646; 2,659 |
| No parity at all after a queue | 3,836; 0 | 3,617; 0 | 2,016; 1,038 | 2,956; 0 | 2,824; 0 | 1,642; 507 |
| Both | 3,892; 0 | 3,882; 0 | 3,553; 0 | 3,142; 0 | 3,276; 0 | 2,106; 816 |
| Both, and long ticks from a queue of 20 ms on | 3,851; 0 | 3,829; 0 | 3,904; 0 | 3,902; 0 | 2,470; 0 | 1,277; 367 |
| **The fix** | 3,842; 0 | 3,669; 0 | 2,710; 323 | 3,873; 0 | 2,396; 9 | 2,337; 10 |

The two rows above the last would pass bug 46's test. We left them because any pause of 100 ms would then slow a wide link's writes for 2 s, and a path with jitter and real loss would lose its parity. Those costs were reasoned, and not measured.
Not learning losses from flights that met a queue made little difference.

**Cost.** At 400 kB/s that one run is worse than before. After links have been full, each hop of a write can take 10 or 20 ms more for 2 s.
A link with a light load falls back to a cold TCP. When UDP was blocked under 550 kB/s of writes from each region, the slowest took 614 ms where it took 465, and none failed.

**Test.** `a_light_load_earns_no_padding_however_long_it_lasts` in `crates/node/src/links/warm_up.rs`, since the simulator has no padding. For the rest, its `packets::a_few_small_writes_fit_links_that_short_ticks_would_overfill`.
