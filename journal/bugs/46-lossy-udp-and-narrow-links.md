# 46. Lossy UDP never fell back to TCP, and narrow links served nothing for a while

**Fixed in part.**

**How it showed.** Under load, with 10 to 30% of UDP lost and TCP sound, most writes failed for as long as that lasted. On links of 600 kB/s under 2,000 pops a second, no pop succeeded for 8 to 27 s, in 10 runs of 17.

**Cause.** A trickle of confirmations kept QUIC trusted while its queue grew. On the narrow links, a lost packet stalled a link, and its receiver then called it broken. Both other replicas
relayed that author's envelopes, over links that were nearly full already, and so stalled those too. Each new QUIC connection also sent the whole backlog again, beside TCP.

**Fix.** A connection is given up if it stays late and loses packets that no full queue explains. The link then rests on TCP alone, and a new connection must pass a probation before it is trusted.
Sending on both carriers for as long as QUIC is late also cures the first case, but doubles the load on a narrow link. For the second case, no envelope is relayed unasked over a link whose echoes show a queue.

An independent check ran the narrow links six times, and the load's longest time without a pop was 1.6 s. It also made TCP and UDP both lose 10%, where links then leave QUIC for a TCP that is no better.
An attempt to cure that kept QUIC wherever the kernel said that TCP lost half as much. It ended nearly all of those fallbacks, but served no more pops, so we dropped it. Most of what such loss cost came from [the smaller heartbeats](54-late-pops-on-narrow-links.md), which is mended.

**The gaps that were left.** On those narrow links, the load still saw no pop for 5 to 11 s in about one run of six. In such a run, clients that did not pipeline were served all through the gap.
The links had stalled for a second or two, a write had failed on each of the load's connections, and those were then [refused for 10 s](13-hole-in-a-pipeline.md). No lane had to be sealed for that.
The jobs filled only a third of each link. The rest was traffic that no window holds back: some 700 heartbeats a second, as much again in parity, copies of late envelopes, and 768 KiB of padding for TCP.

**Cost.** Writes are slow for the first second or two of heavy loss, and can fail. That lasts longer on a path with jitter, where the verdict takes 6 s. QUIC comes back up to about a minute after the loss ends.
A replica whose link is broken, and whose other links are full, must fetch the envelopes that it lacks.

**Still open.** An attempt to end those gaps failed. For up to 10 s after two of its links had shown a queue, a replica sent a heartbeat only every 20 ms, relayed no envelopes, and waited a round trip before it fetched one.
Parity ended as soon as a queue showed, and the padding followed the load. On real packets and a starved machine, the links then served 1,800 to 2,000 of those pops a second where they had served 700 to 1,400.
But the gap was about as frequent, in 3 of 12 trials: when a link overflows, what was already sent is late on every connection at once. It also cost a write up to 40 ms, and put one more feedback loop into the order's failure detector, so we dropped it.

A second attempt kept only the fewer heartbeats, and no state: while a majority's echoes are late, a tick lasts 10 ms. Each cell is the calls done a second, of 4,000, and those that ended as `UNKNOWN`, in one simulated run.

| Links of | 500 kB/s | 400 | 300 |
|---|---|---|---|
| Before | 1,268; 1,641 | 271; 3,364 | 122; 4,051 |
| **Longer ticks** | none `UNKNOWN` | 1,847; 646 | 1,789; 845 |
| No fetch of what is only queued | 2,221; 944 | 332; 3,307 | 72; 4,111 |
| No parity behind a queue of 50 ms | 2,007; 76 | 553; 2,233 | 56; 4,142 |
| All three | 2,720; 781 | 2,316; 361 | 194; 3,700 |

The last two rules are [kept as a patch](../trials/spare-a-full-link.patch). Real packets at 600 kB/s could not tell any of these apart: eight runs of 25 s on a very busy machine served 1,360 to 1,900 pops a second of 2,000,
with up to 1,743 `UNKNOWN` and no pop for up to 1.1 s. One run of 60 s on a build without longer ticks had no pop for 14 s, which was not traced.
Holding pops back sooner, by four times what the oldest batch is late, left more `UNKNOWN` and not fewer.

Ticks of 10 ms later proved too short: at 400 kB/s the scene fell from 2,316 calls a second to 714, by a change that was not found. It was not the commit wait's steps of 1 ms, since steps of 1.5 gave 635.
So while that majority is heard and its echoes are over 270 ms late, a tick now lasts 20 ms, which can add as much to each hop of a write that is late already. The scene then does 3,384 a second, and none fails. This has not run on real packets.
Doing so from 90 ms on gave 3,150, but took a write beside a large move from 189 ms to 278.
Over three draws of the load, ticks of 10 ms gave 305 to 714. Keeping them for a second longer gave 376 to 494, and also beginning them 40 ms sooner 348 to 1,101.

A link of 2 MB/s that suddenly narrowed to 1.5 also lost its QUIC connection. The full queue dropped a packet and then its repair, so nothing was confirmed for two round trips, before the losses counted as congestion.
TCP then sent the whole backlog into the same queue. Now a connection whose packets are acknowledged, and whose RTT shows a queue, has a second for that. `a_sudden_bottleneck_is_no_reason_to_fall_back` tests it.

The padding, the parity and the ticks were [mended later](small-writes-stalled-narrow-links.md). Far fewer writes are now left `UNKNOWN` at 300 kB/s, but some still are.

**Test.** `packets::lossy_udp_falls_back_to_a_sound_tcp` and `lossy_udp_is_left_for_tcp_until_the_loss_ends` in the simulator, and `no_envelope_is_relayed_unasked_over_a_link_that_has_a_queue` in `crates/order`.
`packets::known_bug_46_what_narrow_links_cannot_carry_is_refused_and_not_left_unknown` shows what is open.
