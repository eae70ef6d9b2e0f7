# A rebuild gives way to its shard's commits

**Decision.** A replica that sends stripes lowers their rate whenever its shard's commits are 100 ms late, to no less than 4 MiB a second [unless writes would fail](#when-giving-way-gave-up). A rebuild of a full shard
then takes longer, and no longer stops most of its pops.

## The problem

[Stripes from all peers](returning.md) and BBR made a rebuild fast enough to fill every sender. We saw it on 16 four-core VMs with 1,500-byte packets, each with 5 GB and the fleet's
load, when the hot shard's replica in eu was wiped. For as long as the stripes ran, half of the pops in the *other* regions failed, and reads took up to 8 s. No simulator showed it, because
none runs the stripes, and no run on one machine did, because its senders had cores to spare.

## Options

Each row is one run of `waybill measure fleet run`, on the direct route unless it says otherwise. The figures are those of the other three regions. The hot shard's VMs are full even with no fault, mostly with their tunnels.

| | Build | Rebuild | Pops failed | Slowest pop | Slowest read |
|---|---|---|---|---|---|
| No limit but `transfer_rate` | `da6deb88` | 61 s | 50% for 49 s | 3.4 s | 8.0 s |
| The same | `8d5d6ae4` | 52 s | 67% for 30 s; 12% over 112 s | 3.3 s | 5.2 s |
| A fixed `transfer_rate` of 8 MiB | `da6deb88` | Over 200 s, by arithmetic | 0 for 19 s, then 2.3% for 10 s | 1.7 s | 2.0 s |
| **Giving way** | `ae170fc9` | 155 s, of which 112 under load | 6% over 112 s, and at most 11% in any 10 s | 2.4 s | 3.5 s |
| The same through gateways, at 0.1% loss | `ae170fc9` | 166 s | 2.7% over 112 s | 2.1 s | 3.2 s |

A fixed low rate does as well here, but would make every rebuild take minutes, on any hardware. With the loop, an idle shard of the same VMs sent its 5 GB in 25 s.

The signal is the age of the oldest unapplied envelope. A link's RTT would miss a sender that is short of CPU, which is what these were. A shard that applies nothing at all in 3 s of
giving way sends at full speed, since the rebuild may be what it waits for. Only stripes give way. The copy after them must outrun the writes, or it would never end.

The drills ran this change on top of `312751c0`, before it was rebased.

## When giving way gave up

We later put all of a local cluster's traffic through one token bucket, and rebuilt 230 MB beside 3,000 pops a second. Every pop failed until the rebuild was over. There were three causes.

1. **The least rate was more than the room.** It now begins at 1 MiB a second and grows to 4, slowly while commits are late. It falls, as low as 0.5, while they are *overdue*, which is 300 ms late.
2. **The worst trouble passed for no majority.** A sender that was 3 s behind, or whose heartbeats were queued, went to full speed. Now it gives way first, and goes to full speed only if nothing at all is applied in 3 s.
3. **A shard that refused its writes passed for idle.** Gateways hold pops back from a late shard, so nothing was under way, and the stripes went at full speed and kept it late. With only the first two cured, the run
   failed as before. Now no shard counts as idle within a minute of being overdue.

At the lower rates, a sender slept for seconds after one large value, and its peer gave the link up. So it now pays for a value in slices, and sends heartbeats throughout.

Each row is one run, on a machine with a load of over 100 on 32 cores. The bucket is `tc qdisc add dev lo root tbf rate 200mbit burst 2mb limit 60mb`, and every byte passes it twice, because of the delay proxy.

| Bucket | Before: pops failed; rebuild | After |
|---|---|---|
| 200 Mbit/s | 55,076; 29 s | 0; 55 s |
| 270 Mbit/s | 0; 25 s | 0; 29 s |

We cannot tell how much of the VMs' 3 to 6% had these causes. We also suspected the load of the wiped replica's region, which goes to its neighbour. In the simulator that filled the neighbour's thread, and failed no pop.

## A slow start

At 7% a review, a sender took 20 s from 1 to 200 MiB a second, so the links of most rebuilds under load were never full. The rate now doubles until the first late commit, and then falls to a quarter,
since a review sees the rate of the one before. Under the main job, 176 MB were rebuilt and the lane was open after 10.1 s, where it had taken 16. That is one run each, on a busy machine.
A restart with no copy took 2.5 s of that. We have not tried it with the token bucket above.

## What is still wrong

- The targets are a slowest pop of 600 ms, 0.1% refused and a rebuild in 90 s. **All three were missed** on these VMs, which have not been tried since the change above. With three replicas left, every commit waits for the fullest of them.
- The shard goes without a spare copy for longer: about 7 minutes for 5 GB if its commits stay late, and an hour if they stay overdue.
- A sender that applies nothing for 3 s for reasons of its own still goes to full speed.
- A load that begins while stripes run at full speed fails for some seconds: 38% of pops in the first 7 s, in the one run where that happened.
- The hot shard wrote a whole checkpoint of 5 GB every 77 s, which took 31 to 38 s, because Zipf writes change nearly every slot. We have not measured what that costs its pops.
- No default seed draws this. Its rule has unit tests, and the real-process tests of rebuilds run through it.

## A wrong guess

The hot node's three threads each waited for a core 40 to 50% of the time, and together used almost exactly one. We took it that the scheduler had stacked them. But neither pinning them to
cores of their own nor a niceness of -10 changed the waits, or the pop p99 by more than runs differ anyway. Nor did CUBIC in place of BBR for the clients' sockets.
