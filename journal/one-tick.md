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
