# Simulated nodes that can be overloaded

**Decision.** A simulated node can have a finite CPU for each of its two threads, a finite network interface and a finite disk. We scale the
budget down and not the load up: one simulated command stands for 50 real ones, and carries all their bytes.

## The problem

On 240 machines, trouble spread from every node that was full ([fleet.md](fleet.md), [overload.md](overload.md)). The simulator could show none of it,
because its nodes did any amount of work in no time. So each feedback loop had been tested alone, on a model of its own, and an incident on real machines could not be replayed.

## Options

| | | |
|---|---|---|
| Charge the CPU time that the code really takes | A seed would no longer replay | Not built |
| Real prices and the real load | Filling one node takes 70,000 commands a second or more, so a scene would take minutes | Not built |
| Slow the whole CPU by 50 | Heartbeats and pings alone would fill it | Not built |
| Scale the bytes' prices too | Every window and bound that is stated in bytes would need a setting, only for tests | Not built |
| **Scale the prices of what comes with the load, and send real bytes** | Only two limits count commands: the ops and the requests of a turn | Chosen |

A turn has four stages: read, advance, send and reply. Each takes effect at once, and the thread's next stage waits for what it cost. While the
gateway's thread reads and writes its clients, the clock runs, so `host::Clients` keeps to its real slices. A local read goes over the link if the replicas'
thread holds the lock.

## The prices

| | Price | From |
|---|---|---|
| A read or write of a socket | 6 µs | A `GET` takes 13.0 µs alone and 1.34 µs in a pipeline ([performance](results-of-0.1.md#reads)) |
| A command in the gateway, and a read | 0.9 and 0.4 µs | That 1.34 µs. The split is a guess |
| An applied op, and a byte | 0.6 µs and 1 ns | The replicas' thread is 73% busy at a million ops and 107 MB a second ([two-sides.md](two-sides.md)) |
| A message on a link, and a peer's message | 0.5 and 4 µs | Guesses |
| Costly commands | What their meters say | [metering.md](metering.md) |

These are right to within a factor of two at best. The model is for showing how a cluster behaves when it is full, and not for predicting when it will be.

## What it leaves out

The threads for the log, checkpoints and transfers have CPU to spare. Memory has no limit, and a node can receive any amount.
Replies to clients cost CPU but no bandwidth. A pop's request is as short as one real one, so a write window holds 50 times too many pops.
