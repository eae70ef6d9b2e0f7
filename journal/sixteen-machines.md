# This version on 16 machines

## The questions

One machine cannot answer these. There a packet costs microseconds, all clocks tick alike, and a sender always has a spare core.

1. Where does a read wait, when a trip inside the region takes milliseconds? Release 0.1 took five times as long as Redis, and the aim is twice.
2. What fails first at five times the fleet's load, on four cores that also carry the packets?
3. What do the other regions feel of a cut that heals, and of a rebuild of 5 GB?

Sixteen is the least that gives each of four regions a hot shard, a witness and two other nodes.

## The first run

Four-core VMs with packets of 1,500 bytes, the default delays, small keys and the whole hot queue, driven by `waybill measure fleet`. The build was `28a42a2f` with the
changes of [one trip](waiting-for-witnesses.md#one-trip) behind switches. All traffic passes a tunnel in user space, whose least RTT is 2 ms. The hosts withheld 0.3 to 0.5 cores from the median
VM and up to 2.5 from the worst, and processors differ, so tails vary much. Each figure is from one run, in ms.

| With the switches off | Read p50 | Read p99 | Pop p99, worst region | The median server's cores |
|---|---|---|---|---|
| Direct (15 of 16 generators) | 17 | 78 | 211 | 0.67 |
| Through gateways | 21 | 291 | 524 | 0.90 |
| Redis 7.0, twice | 3.8, 3.0 | 60, 15 | 72, 14 | 0.22 |

**We guessed wrong about where a read waits.** We took it for the clock error and the second question. To see each change by itself, one long run changed its switches every 3 s, three times round. These are medians over the seconds.

| Direct | Read p50 | Write p50 | Pop p50 |
|---|---|---|---|
| None | 13.6 | 171.8 | 176.6 |
| A reply waits 2 ms at most | 14.8 | 172.0 | 176.9 |
| The floor is that of the question's departure | 13.7 | 171.3 | 177.9 |
| Four questions in a trip | 13.9 | 171.5 | 176.3 |
| All three | 13.0 | 170.0 | 174.8 |
| All three, with two questions in a trip | 13.9 | 170.8 | 176.1 |
| All three, without [the check for short jumps](bugs/new-region-jumps.md) | 12.5 | 171.3 | 174.2 |

All of that is noise. Pinging eight times as often cut the clock error from 4.8 to 3.2 ms, and the read p50 went from 13.4 to 14.1, so we left the pings alone. Kernel timestamps would not see the tunnel's delay, and were not built.

Probes beside the load showed where the time goes. A `PING` to an idle Redis on the next VM took about 5 ms, and one to the node's own port about 1. So a direct read is two trips of 5 ms and two waits for a turn. A trip takes 3 ms under Redis's load,
and we take the difference to come from the node's threefold CPU and its wake-ups. That is what is left to cut.

| Through gateways, with four connections for reads on each VM | Read p50 | Pop p50 |
|---|---|---|
| Reads and writes wait for their question | 18.8 | 183 |
| They do not, with a lead of half a trip | 18.3 | 179 |
| Three quarters | 16.9 | 177 |
| **A whole trip** | 15.8 | 179 |

**Five times the load no longer collapses.** No pop failed, 0.1% of the reads did, and the pop p99 was 452. Redis's was 596. The hot node used 1.2 cores, and the tunnel's one thread 0.9.

**A cut of 5 s** gave a slowest pop of 308 and a slowest read of 217 elsewhere, in the five seconds from the heal. The links were back after 1.1 s, since a dial waits a second, and the lane after 4.1.

**A rebuild** of the hot shard's 5.2 GB took 135 s, of which 20 were the save. The load ended after 92 of them, and a sender was then restarted. Elsewhere, pops failed only during one stall of a second, about 0.8% of them in all, and the slowest took 2.3 s.
Each sender's tunnel was three quarters full, and sent about 12 MB a second. So 60 s is out of reach here unless fewer bytes cross. Three changes followed, of which none was timed alone:

- Stripes are compressed with LZ4. The benchmark's values overlapped, and would have shrunk to nothing, so they are now scattered and gain little or nothing by it.
- A value of 1 MB left in one burst, and was paid for afterwards. It now leaves in slices.
- A socket could hold tens of megabytes unsent, and so kept its old rate. It now holds 512 KiB.

**A restart** with 5.3 GB and 560 MB of log, from a cold cache and with no load, took 10.0 s until the lane was open.

## The second run

`9aa229e3` on 16 new VMs of that kind, with small keys, 150 connections on each, and Redis 7.0 in turn. These VMs were quicker, for Redis too, so the two runs show no gain by themselves.
The first four rows had three runs of 5 s, five times the load two of 8 s, and the rest one. No job was lost or repeated, and no answer was wrong.

| In ms | Target | Waybill | Redis | |
|---|---|---|---|---|
| Read p50; p99, direct | Twice Redis's | 7.3 to 7.9; 42 to 68 | 1.8 to 2.0; 10 to 19 | Missed |
| The same through a gateway | 2.5 times | 10 to 11; 36 to 48 | | Missed |
| Pop p99 in the worst region: direct; through a gateway | 190 | 211 to 242; 201 to 209 | 14 to 23 | Missed |
| Write p99 through a gateway | 200 | 196 to 206 | | Missed in two runs |
| With the hottest key: read p50; p99; pop p99 | As above | 18; 103; 339 | 3.9; 22; 36 | Missed |
| Five times the load: pops failed; reads failed | None; 1% | None; none | None; none | Met |
| Its pop p99 | 400 | 606 and 746 | 244 | Missed |
| A cut of 5 s: slowest pop; read elsewhere as it heals | 400 | 262; 171 | | Met |
| Its pops resume after | 2 s | 2.1 s | | Missed |

As that cut began, the slowest pop elsewhere took 425 ms. None of these rows was run with 5 GB on each node.

**A rebuild** of the hot shard, with 5.2 GB and under load throughout, took 124 s against a target of 60, of which 21 were the save. No pop or read failed elsewhere. It was still felt there: the slowest pop took 1.3 s, and the usual p99 was 400 ms.
That is one run, and its stripes were 5.16 GB, so compression played no part.

## Taken back

`9aa229e3`, which made a read cost one trip to its witness, is no longer in the code. With it, five simulator tests failed at `17c010ec`: three for late lives, one for a late calm read, and one for an upload that got `UNKNOWN`.
They pass without it. We did not trace them, and some may only have been sent down other paths. Its one measured gain was a gateway's read p50, from 18.8 to 15.8 ms in one noisy run. The second run above had it.
The change is kept in [trials/one-trip-reads.patch](trials/one-trip-reads.patch).

## The figures that the manual of 0.2.1 gave

On 16 four-core VMs, each serves 8,333 operations a second on small keys, and together they have the hot queue. Redis 7.0 is one plain server on each, which replicates nothing.
The VMs' tunnels make each packet dear, and their speed varies. The build that ran there had [a change to reads](sixteen-machines.md#taken-back) which this one lacks.

| | Waybill | Redis | Target |
|---|---|---|---|
| Read p50 and p99, from a cluster client | **7.9; 68** | 2.0; 19 | twice Redis's |
| The same on the plain address | **11; 48** | | 2.5 times |
| Pop p99 in the worst region | **242** | 23 | 190 |
| Five times the load (two runs): failures; pop p99 | none; **746** | none; 244 | none; 400 |
| Slowest pop elsewhere as a cut region heals (one run) | 262 | | 400 |
| Rebuilding 5.2 GB under load (one run): seconds; failed pops | **124**; none | | 60; none |

```sh
waybill measure fleet --small-keys run routes direct gateway redis --rounds 3 --duration 5
```
