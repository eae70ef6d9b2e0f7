# How a replica learns that it is the slow one

**Replicas report how late they find each other. One that is late while a majority of the others are not gives up its
own lane, and keeps it closed until it has recovered.**

> Its thresholds have since [been raised](steady-lanes.md), and a node that is [late on the way out](one-slow-replica.md) now counts too.

## The problem

A node that was stopped for 150 ms in every 200 kept its lane, because its own stutter stretches the patience that it gets.
With linearizable reads, each time its promise runs out, reads wait in every region.

## Options

| | | |
|---|---|---|
| Less patience | One hiccup then seals a lane, and a starved machine seals all of them in turn. | Not built; [failover.md](failover.md) has the seals. |
| Each peer accuses a late lane | A replica that stalls finds everyone else late, and one fence is enough to end a term. | Not built. |
| Each replica times its own stalls | Simple, but blind to a link that is slow on the way out. | Not built. |
| **Peers report, and the owner decides** | The owner already decides when to reopen, and its gateways need the verdict. | Chosen. |

What is measured is what hurts: how long a peer's time had been behind the clock when its next heartbeat came. A slow disk
does not delay promises, so each replica also reports its own slow fsyncs. A single delay counts for at most 80 ms, so one
pause makes no straggler of a replica whose lane is still open.

The owner's own fence report is now sent before its fsync. No ballot counts that report, and a replica with a slow disk
would otherwise have waited for that disk in order to give it up.

## Results

`waybill-sim latency slow`, with the trouble lasting 10 s of 20. Write p99 in ms in the other regions:

| | us-east is the one | ap is the one | Longest wait for the horizon | Seals |
|---|---|---|---|---|
| Killed, for comparison (p50) | 153 / 153 / 153 | 118 / 141 / 141 | 177 | 1 |
| Stopped for 150 ms in every 200 | 153 / 153 / 153 | 118 / 142 / 142 | 107 | 1 |
| Fsyncs take 100 ms | 153 / 156 / 153 | 118 / 142 / 142 | 0 | 1 |
| Fsyncs take 500 ms | 153 / 157 / 153 | 118 / 142 / 142 | 0 | 1 |
| The disk hangs | 153 / 157 / 153 | 118 / 142 / 142 | 0, where it was 187 | 1 |

With every node stopped for 150 ms in every 200, or every disk slow, nothing was sealed. With every node freezing at random
for up to 200 ms, six runs of a minute had 12 seals in all, as they had before.

On real processes under `waybill bench mixed`, a node was stopped with SIGSTOP for 150 ms in every 200, for 17 s. Its lane was
sealed after 1.1 s (ap) and 0.7 s (us-east), stayed closed, and reopened 2.8 s and 2.5 s after the last stop. With all four nodes
stopped alike, no lane was sealed. That is one run each, on a 32-core machine at a load of 50, where reads had a p99 of 73 to 115 ms
with no fault at all. So these runs say nothing of the latency.

## What went wrong

- **A wrong clock closed a lane for good.** The seeded faults found it at once: a replica whose clock is behind is late all
  the time. Lateness is now at most what the gap between its heartbeats and its RTT can explain.
- **A straggler forgot that it was one.** On waking from a long stop it had heard no one lately, so no one seemed better.
- **One noisy peer brought it back.** On real processes, on a machine at a load of 68, a straggler reopened its lane
  while it was still being stopped. It now stays out while most of its peers are better, not all.

## What remains

A node that stops for 20 to 100 ms at a time, a quarter of the time, is on the threshold. Its lane closes and reopens two or three
times in 20 s, and 1% of reads elsewhere wait 15 to 26 ms. A node whose messages are all 100 ms late on the way out keeps its
lane, since that looks like distance, and the other regions' write p99 is then 151 / 197 / 217.
