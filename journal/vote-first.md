# Vote first, and load behind that

**Decision.** A replica with a checkpoint of 16 MiB or more starts with only its tables and its log, and loads its keys on another thread. It runs the code of [a log-only replica](log-only-replica.md) until they are there.

## The problem

A replica that restarted voted only once it had loaded its keys, which takes seconds for each GB. For that long its shard had no replica to spare, and with a region out it stood still.
Yet a vote rests on the log alone.

## The options

| Option | Result |
|---|---|
| Load faster | It already uses eight threads, and the time still grows with the data |
| Load each slot when it is first used | Every command would have to be able to wait for a disk, and a read's latency would depend on it |
| **Vote with no state, and apply later** | Kept. The order never needed the state, and holds envelopes until they are applied anyway |

The rules of a start do not change. A disk that may be old still relearns from its peers before it votes, and that now happens while the keys load.

## The price

- The packs' checksums are checked only after the replica has voted. If one fails, the replica has voted with a log that it must now give up. That is a lost disk, which the shard bears like any other: the node leaves a mark, runs anew, and sets the files aside.
- What is written meanwhile waits in memory, up to the log's limit. A bulk load can leave a log that is beyond that limit already. A replica that restarts just then logs no more until it has loaded, and may copy the changed slots from a peer before it votes.
- The tables and the log are still read first. So a long log or a large ledger still delays the vote, and a large shard under scattered writes can have gigabytes of log.

## Measured

In the simulator a replica takes 10 to 20 s to load. Two seconds after its start another region is cut off, and writes go on with its vote. The time on real processes with gigabytes of data has not been measured yet.
