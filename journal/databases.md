# Databases that are whole on one shard

**Decision.** Databases 1 to 15 each live on one shard, and have 1,024 slots of their own after the 16,384 hash slots.
An op names its database in one byte behind its tag. The tables beside the keys hold *qualified* keys, in which an
ordinary key of database 0 stands for itself.

## The problem

Six of eight job-queue libraries cross slots in every job, as seen under `MONITOR`. Four have a setting that puts one
`{tag}` on all keys, but Sidekiq and arq have none. All eight take a database number in their URL.

## Where a database's keys go

These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Transactions across shards | A second commit for every job, a new protocol, and no help for scripts that do not declare their keys. |
| The gateway puts a tag before each key | It cannot see the keys that a script computes, and must take the tag out of every reply. The whole database is one slot, which every checkpoint writes again. |
| A second keyspace in the shard | Checkpoints, transfers, digests, backups and moves would each need a second dimension. |
| **More slot numbers** | All five of those work by slot number already, and needed no change for databases. |

The gateway routes a database by its first slot, whatever the key. That one substitution removes `CROSSSLOT`, removes
the separate claim of a `WB.ONCE`, and makes a fault cut a pipeline in the whole database rather than in one slot.

## Keys in the tables

Waiters, receipts and the ledger are keyed by key. A field for the database in each would have changed five formats
and their indexes. A byte before every key would have cost each pop in database 0 a copy of its key. So only keys of
other databases get a prefix (`0xFF` and the number), and so do the keys of database 0 that begin with `0xFF`.

The price is that forgetting to qualify a key goes unnoticed in database 0. The differential test therefore uses the
same key names in three databases, and the simulator can run its whole workload in another (`--database`).

## Reads that wait for writes

A read waits for an unapplied write whose batch lists its key's fingerprint, or lists "any key". A script that may touch
undeclared keys has to say "any key", and BullMQ runs one for every job, so every read of its shard would have waited.
The database's number is now mixed into each fingerprint, "any key" included. A read still makes the same number of
look-ups, and `FLUSHALL` lists all 16. This was reasoned, not measured.

## What is refused

`MOVE`, `SWAPDB` and transactions over two databases could work when both happen to be on one shard. They would then stop
working when the operator moved one, so they are always refused. A `SELECT` that is refused inside `MULTI` also fails the
transaction: otherwise the commands behind it would run in the wrong database.

## A user's hold

Three of the libraries exit after 3 s of `TRYAGAIN`, and none can send `WB.HOLD`, so the cluster file can give a user a hold.
Making it simply a default for `WB.HOLD` would have been wrong in two ways.

- `WB.HOLD` leaves reads alone, and arq polls with a read. Stale reads would keep it alive, but change what it can see.
  So a user's hold covers reads, which ask the replicas again twice a second.
- `WB.HOLD` tells the gateway that the client is still waiting, so that a late pop counts as delivered. An operator's
  setting tells it nothing of the kind. Under a user's hold, a late pop still goes to the ledger.
