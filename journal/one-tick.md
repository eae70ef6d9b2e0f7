# One tick for envelopes, syncs and heartbeats

**The problem.** A busy replica paid for turns, syncs and packets, and little for commands. Three timers spaced them: the batch interval, a gap between syncs and one
between heartbeats. The first two had a *hurried* form, an eighth as long, for large writes, and the last two shrank with the RTT. So the busiest shard on the
most crowded machine made the most envelopes, and each envelope and each sync sent a heartbeat of its own.

**The decision.** Between distant replicas, each of the three happens at most once in a tick, which is `batch_interval` and at least 2 ms (`order/src/liveness/tick.rs`).
A quiet replica does each at once. A busy one syncs as the tick begins. When the sync has ended it stamps its envelope, and one heartbeat carries that with the
acknowledgements. Between near replicas only envelopes keep to the tick. The two gaps, both hurried forms and the scaling by RTT are gone.

## Options

| | |
|---|---|
| A trial stamped at the tick, synced, and then sent. Its ticks lay on the cluster's clock, and it always rounded stamps up to them | It cost the pop p99 3 to 6 ms. The envelope waited for its author's sync, which no peer needs, and rounding added up to a tick |
| **Stamp after the sync** | Chosen. The author's own copy is synced in the next tick, still before any peer's acknowledgement could arrive |
| Ticks on the cluster's clock | Not built. That clock can stand still, and the heartbeats would stop with it |
| Send the last tick's acknowledgements as a tick begins | Not built. It saves a wake-up, and costs each write another tick |
| Apply other lanes' envelopes only at the next turn | Not built. It saves the wake-ups that shared times do, but more reads would meet an unapplied write |
| **Round stamps up only while reads meet writes** | Chosen. The head start already grows by that signal, so a queue that nobody reads pays nothing |

An acknowledgement used to wait for two gaps, and now waits for one tick. So the default margin of the head start fell from 7 ms and the interval to 5 ms and the tick.

## In the simulator

These are pops in us-east, whose trips take 110 ms, at 2,000 pushes and pops a second in each of four regions. Syncs take 0.3 to 0.6 ms, and no witness is asked (`sim/tests/cluster/ticks.rs`).

| Tick, ms | Envelopes, syncs and heartbeats a second, each | p50 | p99 |
|---|---|---|---|
| 2 | 500 | 118.7 | 119.7 |
| 3 | 333 | 120.5 | 121.8 |
| 3, with syncs of 2 to 4 ms | 310 to 316 | 120.0 | 124.0 |
| 8 | 125 | 128.4 | 131.8 |
| 24 | 42 | 165.6 | 176.7 |

We had expected 164 in the last row. There the head start must outlast a heartbeat interval of two ticks. That row is what 240 processes on 32 cores get, and by
arithmetic their hot shard is 21 ms slower than with the hurried interval, for an eighth of the envelopes.

## On a machine

A fresh 32-core virtual machine ran two builds in turn, for 3 to 7 s after the warm-up. Both had the node that runs on one thread. The second also had the tick, the
[runs of pushes and pops](peak-throughput.md#runs-of-pushes-and-pops) and other changes of that hour, so the tick's own part is not separated. *Stolen* is how many cores the host withheld.

| | Without | With |
|---|---|---|
| `closed`, three nodes in each region: p99, ms | 126/126/151/160; 126/126/152/160; 126/126/152/161 | 126/125/150/160; 125/126/152/163; 128/126/154/164 (0.3 stolen) |
| Cores in nodes | 6.7, 7.1, 7.6 | 5.2, 5.4, 5.5 |
| `mixed-direct`: cores in nodes | 16.3, 16.4 | 12.4, 11.3, 12.6 |
| Read p50 and p99, ms | 1.3 and 4.9; 1.3 and 4.6 | 2.6 and 12; 0.9 and 2.7; 3.9 and 24 |
| Stolen | 2.0, 2.0 | 7.3, 0.2, 8.9 |

So the tick costs the hot queue about nothing, and the aim of 125/125/152/160 is still missed by 1 to 4 ms. One run with one node in each region had a p50 of 125/127/148/157
and a p99 of 171/180/181/175, which we have not traced.

With shared times 11.1% and 16.5% of the reads waited for a write. In the runs that followed those, with that alone switched off, 17.3% and 20.0% did. The first pair took 11.3 and 12.1 cores,
but the host withheld more in its second run.

## Not built

- **A gateway that sends one batch in each tick.** It gained under 3% in the trial, and cannot know a replica's phase.
- **Repeating the last two ticks' bytes in each packet, in place of parity.** At the fleet's load a heartbeat has about 900 bytes, so three do not fit in a packet.
- **Slower heartbeats in a shard that has long been idle.** 240 idle processes take 4.0 cores, and the aim is 2. The first read after a lull would wait for a round trip between regions, or the first write for a longer head start.
