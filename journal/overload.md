# A fault at full load

On one large machine a lost node costs a few hundred milliseconds, because its neighbour has cores to
spare. On two-core VMs at the fleet's rate nothing is spare: the lost replica's region sends its reads and
writes to the next region's replica, which was nearly full already. That is overload, for as long as the
fault lasts. What matters is that it ends with the fault. At first it did not.

The drill: 5 GB and 8,333 operations a second for each node, and 25,000 pops a second from one list. The eu
replica of that list's shard is killed at 20 s and started at 25. ap is cut off for 20 s at about 65 s. The
same replica is killed again at 103 s, and started with an empty disk. One run each, with the same timing.

| Code | VMs | What happened |
|---|---|---|
| `97d2f98` | 16 | Collapse from the first fault to the end. Replies took up to 141 s. |
| `145199a` | 32 | Reads stayed above 1 s in all regions, also between faults. Replies took up to 22 s. |
| `4731dc2` | 32 | Recovered between faults. But the restart took 67 s, so the cut left the hot shard two lanes of four, and its pops stopped for 22 s. The restarted node peaked at 7.9 GB of 8. |
| `e0f0b99` | 32 | Recovered after each fault. The restart took 28 s and 5.9 GB. The slowest reply took 2.9 s. |
| `bc5867a` | 32 | The same, with a restart of 23 s. The slowest reply took 2.4 s, and read p99 over the run was 263 ms, not 725. |

No run that could be accounted for lost or repeated a job. Four things were wrong.

1. **Stale reads were repeated without end.** See [hot-reads.md](hot-reads.md).
2. **A long turn wrote to one client.** Writing to clients had a budget of 3 ms, counted from *before* the
   turn's work. So once turns took longer than that, a node with 460 clients answered one in each, and the
   rest waited for tens of seconds with their replies ready. Our first guess was the budget for reading, and
   the arithmetic even fitted. The budget now starts when the writing does, and grows with the turn.
3. **Nothing bounded the gateways' share of a turn.** Each link could bring a megabyte of requests, turns
   reached 130 ms, and the node's lane was sealed for silence, which sent yet more load on a detour. A turn
   now takes about 1,024 requests from all of them, and those left over are first in the next.
4. **A restart outlasted what peers keep.** 128 MiB is under 20 s of this load, and a 5 GB node needs that
   long to read its disk and replay its log. It then copied its changed slots instead, which is slower, and
   took [far more memory than it needed](catching-up.md). Peers now keep an eighth of the data's size. That is memory which is used only
   while a peer is away.

2 and 3 went in together, with a correction to 1, so their effects were not measured apart.

**What is left.** While the hot list's replica is away, the one that takes over is saturated, so the shard's
horizon lags, and with it every read of that shard: p99 is 300 to 900 ms in the two regions concerned. The
remedy is cores, four for such a shard. Spreading a detour over all the other regions would also help, at the
price of a longer round trip for most of it. We did not try that.
