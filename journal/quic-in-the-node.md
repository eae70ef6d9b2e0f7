# Putting QUIC into the node

**The decision.** A QUIC connection accompanies each live TCP link between regions, and the TCP link's life stays the link's life. A thread of its own does the work
on packets. Packets never grow beyond 1,200 bytes. The TCP connection is warmed up once, so that it can take over at full rate. Bulk links stay on TCP, after we tried both. Whatever stays on TCP asks for BBR.
[The transport](transport.md) is a pure crate, and has its own entry. This one is about what real sockets and real kernels added.

All runs here crossed [real packets](lossy-network.md), unless they say otherwise. Apart from those on a quiet machine, they shared 32 cores with other work, at the load that is given, so a difference of
less than a fifth means nothing. Each number is one run.

## What it bought

On a quiet machine, at 25,000 pops a second, the pop p99 is 162 ms with no loss, at 0.1% and at 1%, and 164 in bursts. With no loss that costs 0.98 times TCP's bytes and 1.16 times its CPU,
and the peak holds with 1.8 cores in the four QUIC threads. [docs/performance.md](results-of-0.1.md#links-that-lose-packets) has every run.

The comparisons are from the busy machine. The first is `unshare -rn waybill measure lossy --rate 10000 --bench '--duration 10'`, at a load of 35 to 52. The new build was not a release build.

| Pop p99 (read p99), ms | No loss | 0.1% | 1% | Bursts of 10 ms |
|---|---|---|---|---|
| Before, TCP with BBR | 198 (29) | 326 (120) | 1,346 (586), and 21,570 failed | 293 (105) |
| QUIC with parity | 194 (19) | 163 (4) | 171 (9) | 227 (35) |

The second has one later build, at a load of 55 to 90, with `--set 'links.transport="tcp"'`, `--set links.parity=false` and `--redis`. Waybill's generators ran up to 200 ms late in it, and Redis's 7 ms.

| Pop p99 (read p99), ms | 0.1% | 1% |
|---|---|---|
| TCP with BBR | 448 (137) | 1,395 (333), and 20,467 failed |
| QUIC without parity | 432 (167) | 1,550 (275), 28,484 failed, and 8,250 found no job |
| Redis with `WAIT 2` | 318 (180) | 630 (321) |
| **QUIC with parity** | 200 (21) | 298 (93) |

On 8 four-core VMs at `25b4f0e4`, with 25,000 pops a second for 15 s, the three took turns. These are the worst region's pop p99s. [docs/scale.md](results-of-0.1.md#sixteen-vms-with-ordinary-packets) has later runs on 16.

| Pop p99 (read p99), ms | No loss | 0.1% | 1% |
|---|---|---|---|
| TCP with BBR | 337 (62), 335 (75) | 384 (125) | 2,064 (1,239), and 20% failed |
| QUIC without parity | | 313 (85) | 1,479 (564), and 11% failed |
| **QUIC with parity** | 169 (8.5), 198 (22) | 166 (12), 172 (9.5) | 170 (8.0), 166 (5.7) |

Two earlier runs with no loss gave 216 and 183. We had loaded the wrong kind of keys for them, so some reads rightly found nothing.

So QUIC alone buys nothing, and parity is what pays.

With `--rate 6000 --bottleneck 6000000`, a CUBIC flow got 82% of the link beside QUIC, and 79% beside our TCP. Our pop p99 was 190 ms and 325.

## TCP stays the link

We could have replaced the TCP link with QUIC. We kept it because it already admits a peer, settles crossed dials, and tells at once of a process that has died.
Its hello offers QUIC, and its answer takes the offer. So a node with `links.transport = "tcp"`, or an older one, needs no other code.

That left one trap. While QUIC carries the messages, TCP has only four keep-alives a second, and so repairs a loss by its timers. We reckoned that two losses in a row would outlast
the link's limit of one second's silence, which at 1% would drop some link of a shard every few minutes. A message that comes by QUIC now excuses the socket's silence for ten seconds.

## Which thread

At the peak the replica thread already uses 0.85 of a core. These are `perf`'s samples of four nodes in 5 s, at 25,000 pops a second through the plain proxy, at a load of 75 to 130.
TCP had no TLS here, and QUIC always encrypts.

| | Replica | QUIC | Gateway | Log | All, over TCP's |
|---|---|---|---|---|---|
| TCP | 2,934 | | 3,324 | 922 | |
| QUIC on the replica thread (`7f88329c`) | 3,739 | | 3,279 | 909 | 1.10 |
| TCP, again | 2,916 | | 3,559 | 881 | |
| **QUIC on its own thread** | 2,043 | 1,213 | 2,917 | 810 | 0.95, or 1.16 if the gateway's share is taken as the unit |

So a thread takes work off the replicas, where the first design added a quarter to it. A node that is so short of cores that it [rests](pacing.md) would only pay for the wake-ups,
and runs the same `Worker` on its replica thread.

The thread endangered a rule: after a pause, no timer may fire before the sockets have been read. So if either thread has been held up for 20 ms, the replica thread gives the
worker a turn itself. Its first version waited for the worker's lock. A flooded thread takes its lock again before a waiter wakes, so it now tries the lock, and stops once the
other thread has done the turn for it. We found that by reading, not by a failure.

## A path that shrinks

We began with QUIC's discovery of the packet size, up to 1,452 bytes. Then all paths were made to drop packets above 1,280 bytes, at 6,000 pops a second and a load of 55.

| | Slowest pop, ms | Failed | Seals heard of |
|---|---|---|---|
| Discovery (before `471b178d`) | 2,150 | 31,740 | 20 |
| **No discovery**, with 1,232 bytes | 259 | 0 | 0 |

Small packets still passed, so the link looked alive for three round trips. Fixed packets avoid the problem, for about 1% more bytes and a fifth more packets. We then took QUIC's own least size, 1,200, so that
any path that passes a handshake passes everything. Live and gateway links on TCP keep their segments within 1,280 bytes too, because they give up sooner than the kernel tries smaller ones.
Bulk links and transfers wait long enough for `tcp_mtu_probing`, which we now ship. A path that silently drops even 1,280 bytes passes neither carrier's full packets, and we do nothing about that.

## Bulk links

Whatever exceeds 128 KiB in one heartbeat takes the bulk link, so every burst of writes meets TCP's slow start there. We therefore gave bulk links a QUIC connection of their own (`ca38f53d`), and
on wide links it won nearly everywhere. At a load of 34 to 54:

| | TCP | QUIC | TCP, 1% loss | QUIC, 1% loss |
|---|---|---|---|---|
| A pipeline of 20,000 pushes, 4 MB, on a new link, ms | 652 | 256 | 626 | 314 |
| The same again, 1.5 s later | 375 | 161 | 598 | 199 |
| The first push of 8 MiB, and how long it held another writer | 1,128; 387 | 609; 33 | refused; 482 | refused; 155 |
| The same under `WB.HOLD` | 1,640 | 1,659 | 6,951 | 3,939 |
| A region is current after a cut of 6 s, s | 3.3 | 2.6 | 4.2 | 2.1 |
| The slowest pop elsewhere meanwhile, ms | 781 | 555 | 876 | 374 |

A push of 60 MiB was refused on either carrier, as it was before QUIC. The commands were `measure large push-8 --packets` and `measure heal --packets --rate 10000 --cut 6`.

Then 16 VMs loaded their data through a tunnel with a short queue. QUIC lost 4 to 7% of its packets, lanes were sealed, and a tenth of the writes were refused. Every link that we had tried was either wide, or had a queue of 50 ms.
So we put `tc qdisc replace dev waybill0 root tbf rate 80mbit burst 32k limit 100k` on each link, and loaded 190 MB with `waybill bench mixed --keys 25000 --preload only`, at a load of 45.

| | Seconds | QUIC's packets lost | Refusals, which the loader repeats |
|---|---|---|---|
| Bulk links on QUIC | 36 | 25% | 79,745 |
| **Bulk links on TCP** | 19 | 1% | 15,792 |
| Everything on TCP | 17 | | 13,673 |

[Our controller](congestion.md) is made for a modest load that must not wait. Given one that fills the link, it overfeeds a short queue. A slower burst is a smaller harm than that, so bulk links went back to TCP.
No burst of small writes was refused on either carrier. `Identity::wants_quic` is the one place to change, once the controller paces itself.

## Falling back to a cold connection

The simulator said that blocking UDP costs a round trip and 100 ms. On real TCP it cost two seconds, because the connection had carried only keep-alives, and began with ten segments.
No socket option sets the first window. But BBR never forgets a rate while its sender is idle, so we show it one: 768 KiB of keep-alives, once, when QUIC has sent that peer 4 MiB.
`ss` showed the same estimate and window 36 s later. That [stalled narrow links](bugs/small-writes-stalled-narrow-links.md), so the padding now follows the load.

All UDP was blocked with `measure lossy none --bench "--fault '6:slow all --block-udp'"`, at a load of 115 to 250. These builds had bulk links on QUIC too.

| Slowest pop in ms; failed | Cold | **Warmed up** |
|---|---|---|
| 15,000 pops a second | 2,232; 131 and 1,929; 5,388 | 488; 0 and 394; 0 |
| 25,000 | 2,417; 20,094 | 771; 0 |
| 15,000, with 0.1% loss | | 2,445; 44,011 in a run of 45 s. After `e6758896`, 974; 0 and 653; 0 in runs of 12 s, and 588; 0 in one of 45 s at a load of 47 |

With bulk links on TCP, and warmed up too, the slowest pop took 404 ms at 15,000 pops a second and 385 at 25,000, at a load of 37, and none failed.

We did not trace the bad run. The machine's load was 150, and the transport then still took jitter for congestion, on which it waits a second before it falls back.

## Floods

A stranger sent one node packets of 1,200 bytes over loopback, while the cluster served 3,000 pops a second at a load of 49. It got no answer, no lane was sealed, no link fell back and no pop failed.

| Packets a second | Pop p99, ms | The QUIC thread, in cores |
|---|---|---|
| None | 175 | 0.08 |
| 275,000 | 332 | 0.5 |
| 6,800,000, most of which the kernel dropped | 302 | 0.7 |

The delay is that of the peers' packets, which share the socket's buffer. A connected socket for each peer would keep them apart. We did not build that, since the peer port belongs behind a firewall.

## What stays on TCP

A rebuild of 600 MB took 20.3 s with no loss and 23.5 s at 0.1% (`measure rebuild --packets --megabytes 600 --rate 2000`, at a load of 70 to 230). Its stripes took 8.0 s and 10.6.
We did not run it with 5 GB. A move of 74 MiB took 7.1 s with no loss, 9.1 s at 0.1% and 12.9 s at 1%, at a load of 37.
The clock's votes last 2 s, and a majority of them is enough, so a ping that is sent again costs nothing. A gateway on a detour pays a round trip for each loss. Its limits already allowed for that: it leaves a far replica only after a round trip and 200 ms
of silence, or more, and drops the link after 3 s. With one of ap's two nodes killed, ap's pop p99 was 460, 232 and 620 ms at no loss, 0.1% and 1%, at a load of 80, which shows little but noise.

A node tries BBR on a spare socket when it starts or reloads, so `status` can name a refusal before any link is slow. Over loopback it asks for nothing, so a local cluster is healthy on any kernel.

## Under other faults

`waybill check --packets` passed three runs: 3 minutes with `--loss 1 --burst 10` and every fault, 3 minutes with `--loss 0.1 --burst 10 --moves` and every fault, and 2 minutes of the faults of packets
among kills, pauses and cuts. Together they had 3.8 million operations and 117 faults. The last two had bulk links on QUIC, as had the runs below.

With ap cut off under the whole hot queue (`measure local cut-ap --packets --bench '--rate 8000'`, at a load of 65 to 70), the slowest pop elsewhere took 553 ms with no loss, and 377 at 1%.
Two runs at 1% in which only 2,000 workers had to make the same 25,000 pops a second took 1.1 and 1.3 s. We have no such run without loss.

On the final design (`03c877f0`), the first of those checks passed again, with 1.7 million operations and 33 faults. A run of 90 s with seed 4 broke no promise, but was inconclusive, since it left the reads of a cut-off region untested.
