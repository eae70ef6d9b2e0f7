# What a starved or restarting node costs the others

> **Partly replaced.** The pulse is gone, since the replicas always have a thread of their own, and a slow replica now [gives up its lane](stragglers.md).

Latencies are in ms. Real processes ran on a 32-core virtual machine that ran nothing else, but whose host withheld
up to five cores at times. Old and new took turns.

## One slow replica
On two-core VMs one slow replica seemed to set every region's p99. **Freezing is not what does it.** With one replica
stopped for 20 to 100 ms at a time, a quarter of the time, the other regions' p99 was at most 168 and 176 (us-east and ap
stopped, a run each), and the first long stop cost one seal. `waybill-sim latency throttled` gives at most 155.

We tried letting such a replica promise ahead, as [a far one does](slow-lanes.md). In the simulator, with a lead of up to
half the nearest round trip, the worst of the other regions gained 12 ms when ap was the slow one and 3 at most
otherwise, and its own region paid 13 to 59. With no cap it dragged the others' clocks, and they took up to 190. `6b6aefc` removed it.

**Saturation does.** We pinned a one-loop node beside busy loops. With a third of a core it cost the others 10 ms.
With a seventh it could not carry its region, and they had 250 to 310 (both on a shared machine). Its turns took 60 to 130 ms, most
of it probably the gateway's work. A beat was stamped before that work and sent after it, so it was up to two turns old.
Now the replica side gets a *pulse*, a short turn with a fresh time, between the parts of a slow turn.

| p99 of the worst other region, a run each | us-east starved | ap starved | Runs with a seal |
|---|---|---|---|
| `2790994` | 218, 273, 254 | 198, 225, 238 | 3 of 6 |
| A pulse after 5 ms (`9b83d2e`) | 184, 172, 202 | 176, 171, 213 | none |
| `1365b3e`, on another machine | | 228, 247, 219 | none |
| **After 12 ms** (`aa15089`) | | 259, 179, 204 | none |

We went to 12 ms because the turn after a pulse is not paced, and two of three runs of 240 nodes had been bad with 5. But
the host was bad in just those runs, so that is a precaution and no finding. With 12 ms, 240 nodes follow the host as they do
without. The gain is then less sure: the ranges overlap. The starved region's own p99 is 0.7 to 2.6 s either way, and was
mostly worse with the pulse.

## 240 nodes
We suspected checkpoints in step, and queues of syncs. The logs showed neither: no checkpoint was written under the load in
most runs. With the machine's memory touched beforehand, the run right after loading was as good as any, so the
854 ms that we had seen there was probably the host providing fresh pages. What is left follows the cores that the host withholds:
see [earlier-results.md](earlier-results.md).

**A killed region** had cost 1,448 ms. We put that down to patience, which stretches on a starved machine. But a starved
process keeps its connections, so a lane whose link has ended now gets only the least patience. On a quiet host
this changed nothing (460 to 510 before, 498 to 506 after), as there was no stretch to undo. Only a test in virtual time shows the gain.

**Its return** is 60 replays, some 60 seconds of CPU, each with the same right to a core as a hot replica.

| | Slowest pop elsewhere | Pops refused | Until the last lane was open, s |
|---|---|---|---|
| Replay at once (`2790994`) | 2,597, 2,626, 1,368 | 22,982, 32,420, 11,572 | 10 to 12 |
| Rest in proportion to the time queued (`d043670`, one run) | 678 | none | 25 |
| **Replay at the lowest priority, then take clients** | 1,190, 1,427, 1,421 | none | 9, 14, 21 |

Resting had the lower peak, but kept everyone at 350 to 600 for 18 s, while the region's clients all took the detour.
`6d59907` removed it, before we had the last row; one run is too little to go back on. The last two runs of that row had
a bad host. Its price is that the region refuses connections for 5 to 12 s longer. It applies only to nodes with under one core each.
250 ms is far off either way: the machine is full even without the replays.

## The rejoin at the peak
Two of six rejoins [had missed 250 ms](catching-up.md), and we had not known why. It is **the disk that the four nodes
share**. The slow second is the one in which the returning replica saves 220 MB and then logs all that it had set aside, in
one sync of 107 to 322 ms. In one run the other three waited 56 to 62 ms at that moment, and with a lane closed every one of their syncs counts.
The same rejoin had a slowest pop of 210 on the disk and 175 on a RAM disk, a run each.

A large append now syncs every 4 MiB. That did **not** help: 228, 241 and 217 before, and 243, 212 and 256 after. So it
is more likely the bytes than the one sync. We kept it, since it bounds a neighbour's wait. Replicas with the same history also
write their checkpoints at the same instant, which costs 10 to 20 ms at that rate. We left that alone.
