# Sets, sorted sets and streams are made of the structures that were already there

This stands. A set is one of the keyspace's trees, a sorted set is two, and a stream is a list that is sorted by id. A blocked `XREAD` is a
read, and not a waiter in the replicated state.

Only the chosen options were built. The others were considered and not measured, and no speed is claimed for the choice.

## The problem

A huge value must pause neither a checkpoint nor a shard. So it must be shared with a snapshot at no cost, change by copying a
small part, and be written in chunks. The [tree and the packed list](keyspace-structures.md) do all that, and are metered.

## Options

| | Chosen | Considered, and why not |
|---|---|---|
| Set | A tree in the order of its members' hashes, which also serves as `SSCAN`'s cursor | A hash table: a snapshot or a resize copies it whole. A packed form for small sets would save memory, and double the code |
| Sorted set | That tree, and one by score that counts its items, so that every range is a range of ranks | A skip list, as in Redis: it cannot share its parts with a snapshot |
| Stream | Packed blocks, found by id. `~` trims in pages of 100 entries, counted from the first ever added | Trimming by block: the reply would depend on how a replica stores the entries |
| `XREAD BLOCK` | The gateway reads again when a replica says that the stream has grown, and also on a timer | Parking it as a pop is parked: that costs a commit and a lease, for a command that changes nothing |

## What it costs

Removing a range from a sorted set takes work for each member, so the meter refuses it unless few go or few stay.
[docs/limits.md](../docs/reference/limits.md) has the sizes. A waiting reader can miss an entry that is trimmed a moment after it was added.
