# 46. Lossy UDP never fell back to TCP, and narrow links served nothing for a while

**Fixed in part.**

**How it showed.** Under load, with 10 to 30% of UDP lost and TCP sound, most writes failed for as long as that lasted. On links of 600 kB/s under 2,000 pops a second, no pop succeeded for 8 to 27 s, in 10 runs of 17.

**Cause.** A trickle of confirmations kept QUIC trusted while its queue grew. On the narrow links, a lost packet stalled a link, and its receiver then called it broken. Both other replicas
relayed that author's envelopes, over links that were nearly full already, and so stalled those too. Each new QUIC connection also sent the whole backlog again, beside TCP.

**Fix.** A connection is given up if it stays late and loses packets that no full queue explains. The link then rests on TCP alone, and a new connection must pass a probation before it is trusted.
Sending on both carriers for as long as QUIC is late also cures the first case, but doubles the load on a narrow link. For the second case, no envelope is relayed unasked over a link whose echoes show a queue.

An independent check ran the narrow links six times, and the load's longest time without a pop was 1.6 s. It also made TCP and UDP both lose 10%, where links then leave QUIC for a TCP that is no better.
An attempt to cure that kept QUIC wherever the kernel said that TCP lost half as much. It ended nearly all of those fallbacks, but served no more pops, so we dropped it. Most of what such loss now costs comes from [the smaller heartbeats](54-late-pops-on-narrow-links.md).

**Cost.** Writes are slow for the first second or two of such a loss, and can fail. That lasts longer on a path with jitter, where the verdict takes 6 s. QUIC comes back up to about a minute after the loss ends.
A replica whose link is broken, and whose other links are full, must fetch the envelopes that it lacks. An overloaded link still refuses writes, and leaves some unknown.
A connection that pipelines is then [refused for 10 s](13-hole-in-a-pipeline.md), so a load whose connections all pipeline, as `waybill bench`'s do, can still see no pop for that long while others are served.

**Still open.** On those narrow links, the load still sees no pop for 5 to 11 s in about one run of six. It was 5.2 s in the last run, at `10c3d409`. We infer that those refusals are the cause, and no time was left to confirm it.
Their test is `known_bug_13_a_client_that_has_read_its_errors_is_served_once_the_fault_is_over`. The gap has none of its own.

**Test.** `packets::lossy_udp_falls_back_to_a_sound_tcp` and `lossy_udp_is_left_for_tcp_until_the_loss_ends` in the simulator, and `no_envelope_is_relayed_unasked_over_a_link_that_has_a_queue` in `crates/order`.
