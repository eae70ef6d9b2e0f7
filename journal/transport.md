# Parity on a QUIC stream

**Decision.** Live messages between regions go on one QUIC stream, with Reed-Solomon parity in datagrams beside it. Against bursts the sender repeats itself 15 ms later.
TCP stays open, and the two carriers share one numbering. [docs/transport.md](../docs/internals/transport.md) describes it, and [congestion.md](congestion.md) has the controller.

## The problem

All our results came from links that lost nothing. On VMs with 1,500-byte packets and TCP, one lost packet in 10,000 took the pop p99 from 169 ms to 626, and at 1% nearly all pops failed.
BBR cured the collapse and left the stalls: 313 ms at 0.1%. A lost packet holds up its stream for a round trip, and the horizon waits for all twelve links of a shard.

## What was compared

These are the hot queue in the cluster simulator, for 30 s after 5 s of warm-up, with one seed. Each cell is the p99 of pops, and then of reads of a hot key, in ms. Bursts strike every link about every 2 s.

| | No loss | 0.1% | 1% | Bursts of 10 ms | Of 30 ms | 1% and 10 ms |
|---|---|---|---|---|---|---|
| QUIC alone | 163, 2 | 269, 86 | 649, 224 | 236, 75 | 258, 87 | 915, 247 |
| With parity | 163, 2 | 163, 2 | 163, 2 | 236, 79 | 259, 91 | 242, 77 |
| With parity, and everything also relayed by the quickest third replica | 163, 2 | 163, 2 | 168, 2 | 227, 16 | 236, 25 | 277, 45 |
| **With parity and repeats** | 163, 2 | **163, 2** | **163, 2** | **165, 2** | **166, 2** | **164, 3** |

The losers are in commit `4d555758`, where `TRIAL=relay cargo test -p waybill-sim --test cluster packets::compare -- --ignored --nocapture` prints a row. So do `no-parity` and `no-repeats`.

**Relaying was the plan, and it lost.** It helps reads, but a detour is only as good as the map. Of our six pairs of regions, four have none within 40 ms of the direct path, and a repeat
costs 15. Both double the bytes. Relaying also needs three regions, and would have made `order` know about bursts.

Repeats are not free. Under bursts the median pop rose from 124 ms to between 134 and 149, though the tail did not. We did not trace that. The likely cause is the head start's margin for jitter.

On one link at 2 MB/s and 150 ms, `waybill-sim link --warmup 10 --duration 20` gives these, with `--loss` or `--burst`:

| | No loss | 0.01% | 0.1% | 1% | 5% | Bursts of 10 ms |
|---|---|---|---|---|---|---|
| Longest added delay, ms | 0 | 5 | 5 | 5 | 5 | 16 |
| The same without parity, at `4d555758` | 0 | 153 | 155 | 310 | 460 | 162 |
| Bytes on the wire for each byte of a message, with IP and UDP headers | 1.06 | 1.20 | 1.32 | 1.55 | 2.03 | 2.27 |

## Parity that does not care where packets begin

The first design cut the stream into pieces and flushed each in a packet of its own, so that one lost packet was one lost symbol. That fights QUIC. An acknowledgement or a pause for pacing
moves the cuts, and packets of unequal size cannot leave in one system call. It was never built.

Instead a group is written in rows that are a little wider than a packet, and each column is coded by itself. A lost packet then takes at most one block from any column, wherever it
begins. The sender just writes to the stream. The price is rows about 7% wider than packets, and usually two calls of the decoder for one loss.

`reed-solomon-simd` is built for thousands of symbols, so each decode has a fixed cost that dwarfs the work on our dozen. That is harmless at the hot queue's 20 losses a second on a link. We have not measured the
peak load with loss.

## One numbering for two carriers

The first design let a switch double and reorder messages, since `order` tolerates both. But `order` also measures how late heartbeats are, and acts on it. Numbering the messages costs a counter at each end, since
TCP's frames can simply be counted. It also lets a new connection begin with whatever TCP has not delivered, so a burst after a heal waits for QUIC's handshake and not for TCP's slow start.

That handshake takes two round trips from when the link opens. The aim was a megabyte in the *first* round trip of a new link, and it is missed. An idle link meets it. To do better, the dialler would have to
start QUIC together with TCP, before either end knows who the other is.

## What the simulators found

- **A suspension froze a link** (seed 34 with `--packets`, before it landed). One round trip of days entered quinn's average, and quinn paces by that average, so it sent too little ever to learn better. A connection
  whose round trip is over 2 s is now given up.
- **Reordering looked like loss.** By default QUIC calls a packet lost once three later ones have come. With each packet held back by up to 5 ms, the link carried 1.6 MB/s of 2, with a p99 of 3.4 s. The
  first tests had missed it, since they checked only that reordered messages arrive. Now only time counts, and the p99 is 5 ms. A real loss that parity does not cover is repaired a quarter of a round trip later.
- **Jitter made bursts look like congestion**, so they never earned repeats: a p99 of 158 ms with 10 ms of jitter. One unbroken run of losses is no longer a sign of congestion, and the p99 is 10 ms.
- **One failed group in 100,000 was too many.** At 1% loss a shard then stalled about once a minute, and a scene of 2.5 s failed when an unrelated change moved its dice. On one link, 1 of 240 runs of 3 s had a
  stall. At one in a million none did, for 4% more bytes.

On real nodes we then found three more:

- **An idle node cost 65% more CPU than on TCP.** Its 35 heartbeats a second became 212 packets, with parity for loss that was only presumed, and with bare acknowledgements. Both are gone, and it costs 25% more: 16.9 ms a second against 13.5, in a development build on a machine with a load of 42.
- **An idle bulk link knew nothing of its path's loss**, so its first burst had too little parity. Links to one node now share what they learn.
- **Random losses in one large message passed for a burst**, since its packets all leave at one instant, at the end of a pause.

The fuzz target ran 355,000 cases in five minutes, and found nothing.

A seed with `packets` takes about twice the CPU of one without. Its TCP is simpler than the real one: it is never slow for loss, and it ends as soon as a cut takes a frame.

## What is still weak

- The first loss on a link that has been clean for three minutes costs a round trip, and so does the first burst after a minute. Parity at all times would cost 13% more bytes at the hot queue's load.
- If loss begins on a path whose delay also varies by 10 ms or more, it passes for congestion until it has been learnt. Parity then came 10 to 25 s late.
