# Bugs in the code between the order and the disk

> **Partly replaced.** The cluster simulator [now runs](simulating-the-host.md) the decisions in this code.

**Decision.** Two mistakes that the tests missed are now prevented by types, and each also has a test on
real processes. The simulators replace this code with stand-ins, so only such tests can reach it.

An independent check planted three bugs in the node's storage threads.

## A write is acknowledged before its fsync

`waybill check` passed, although it cuts the power of all nodes. The order hands out one write at a time,
so the planted node acknowledged only one batch that it then lost. With quick disks that batch is tiny
and differs from node to node, and one surviving copy hides the loss.

| Attempt | With the bug planted |
|---|---|
| Make every sync take 400 ms, and require that no write is quicker | Passed, with 1,768 writes judged |
| `brownout`: make every sync take 200 ms, and then cut all power | Lost acknowledged writes in 3 runs of 3 |

The first attempt was a wrong guess. A busy log always has a sync in flight, so even the planted node
made each write wait for one. The second makes the lost batches large enough to overlap on all four nodes.

`Order::handle_synced` now takes a `Synced`, which comes only from persisting the write.

## A checkpoint keeps a spoilt slot

A replica whose data differs from its peers' copies their whole state. Its next checkpoint must then be
whole too, and the caller had to say so. The test of that copy never restarted the replica, and had no earlier
checkpoint. The new test has both, and read the spoilt value in 5 runs of 5 with the bug planted.

The flag is gone. A keyspace and its clones share a `Lineage`, and a checkpoint is incremental only if
the state has the lineage of the last one. Writing every copied state whole would also have removed the
flag, but would rewrite gigabytes after each short absence.

## A checkpoint leaves out envelopes that are not yet applied

This one also passed the tests of damage and catch-up, and one run each of two checks. A test now holds a
write unapplied behind slow links, and requires the checkpoint to restate it.
