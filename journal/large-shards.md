# Shards of 25 GB

A checkpoint writes the slots that have changed, and scattered writes change every slot. So with a log of 1 GiB, each 512 MiB of log rewrote all the data.
In a trial with the ratio of a 37 GB shard (1.15 GB of data, a log of 16 MiB), 88% of 50,000 `SET`s a second failed.

## Options

These figures are arithmetic, for 25 GB and 50,000 writes of 250 bytes a second. **None was measured at that size**: the machine had neither the disk nor the quiet.

| | Disk bytes for a byte of log | Log to replay at worst | |
|---|---|---|---|
| A log of 1 GiB | 51, or 640 MB a second | 1 GiB | Before |
| A log of four fifths of the data | 3.7 | 10 GB, or about a minute | Built |
| Checkpoints of only the changed keys | about 4, with the rewrites that bound their pile | 1 GiB | Not built |

The third is the only one that could also serve within 20 s of a restart. It needs to know exactly which keys have changed or gone.

- **By stamps**, as a transfer does. But a transfer checks a digest afterwards, and a checkpoint has nothing to check against until it is loaded, when it is too late.
  Putting off a lease changes no stamp, and tombstones are thinned.
- **By keeping the last snapshot**, and comparing pointers. That is exact. But at this size nearly every write would then copy a leaf of 64 keys.
- **By a list of changed positions in each slot**, which its few mutators append to. That is exact and costs 8 bytes a write. It is the one to build. The store then needs parts with
  several extents, a format that release 0.2.1 refuses, and a rule for which slots to write whole.

The log grows only into room that the data does not need, so no shard becomes full sooner. It follows the largest size since the last checkpoint, since a limit that fell
with a large delete would leave the log over it, and stop the writes.

## Memory

`limits.max_memory` still defaults to 8 GiB in a cluster. Each lane puts its own limit in its envelopes, so a default that followed each machine would let a large one overfill a small peer.
`waybill serve` has no peer, and takes half of its machine.
