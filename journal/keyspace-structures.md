# A B+ tree for keys, and packed blocks for lists

## The problem

The keyspace needs four things that Redis's hash table does not give together: a snapshot with no fork
and no pause; no rehash stall, even when one `{tag}` puts millions of keys in a slot; an order that is
the same on every replica, because `SCAN`, `HGETALL` and `HRANDFIELD` run inside transactions and their
replies are replicated state; and resistance to hash flooding. The last two pull against each other.
The usual defence is a secret seed for each process, and that makes every replica's order different.

## Keys

Sorting by (hash, name) avoids the conflict. The hash can be fixed and public, since colliding names are
just sorted by name and a flood costs logarithmic time. A scan cursor is a hash value, good at any
replica. With a count on each child, a random draw is a rank, and the same tree ordered by time is the
expiry index.

The question was what that costs beside library structures. All three hold the same 126-byte record, so
only the index differs. One run each, on a shared machine at load 10 to 20; gaps under 2x in time mean
little (a second run of the first three rows gave reads of 203, 227 and 200 ns).

| Keys, slots | Index | Bytes a key | Random read | Worst insert | First writes after a snapshot: mean, worst |
|---|---|---|---|---|---|
| 170,000 in 273 | our tree | 200 | 191 ns | 0.07 ms | 3 us, 48 us |
| | `imbl::HashSet` | 221 | 388 ns | 0.16 ms | 2 us, 18 us |
| | `Arc<HashSet>` | 199 | 651 ns | 0.5 ms | 8 us, 750 us |
| 10M in 16,384 | our tree | 197 | 772 ns | 7 ms | 5 us, 45 us |
| | `imbl::HashSet` | 220 | 817 ns | 4 ms | 5 us, 59 us |
| | `Arc<HashSet>` | 199 | 590 ns | 1 ms | 39 us, 188 us |
| 10M in 1 | our tree | 192 | 1,556 ns | 6 ms | 25 us, 128 us |
| | `imbl::HashSet` | 213 | 1,379 ns | 4 ms | 9 us, 75 us |
| | `Arc<HashSet>` | 190 | 584 ns | **1,821 ms** | 884 us, **882 ms** |

Worst inserts of a few milliseconds appear with every structure, and are probably the scheduler. The
plain table reads fastest at size, and is ruled out by one big slot. The tree is as fast as `imbl` and
10% smaller, which alone would not justify 400 lines of our own. The order does: `imbl` can be
deterministic or safe from flooding but not both, and cannot resume a scan.

## Lists

10 million items of 200 bytes. "Push or pop" is the structure alone.

| | Bytes an item | Push or pop | Worst push | First push after a snapshot |
|---|---|---|---|---|
| Packed blocks of 16 KiB | 255 | 47 ns | 0.7 ms | 49 us |
| **Packed blocks of 8 KiB** | 209 | 29, 33 ns | 4 ms | 6 us |
| `imbl::Vector<Bytes>` | 266 | 35, 36, 46 ns | 1 to 6 ms | 39 to 51 us |
| `Arc<VecDeque<Bytes>>` | 258 | 37 ns | 222 ms | 775 ms |

Two wrong guesses. We expected packing to be much faster than an allocation for each item. It is not: a
pop must still copy its item out, so the allocation only moves. What packing buys is a fifth of the
memory, and far fewer frees. And at first it did not even buy that: jemalloc treats 16 KiB as a large
allocation and pads it with a page, 25% more. Halving the block fixed it.

## Whole commands

Resident bytes for each item, beside Redis 7.0 loaded with the same commands. Keys are 16 bytes.

| Load | Ours | Redis | Ratio |
|---|---|---|---|
| 8-byte strings | 84 | 119 | 0.71 |
| 100-byte strings | 196 | 215 | 0.91 |
| 8-byte strings that expire | 167 | 165 | 1.01 |
| hashes of four fields | 199 | 206 | 0.97 |
| lists of three items | 313 | 271 | 1.15 |
| one list of 200-byte items | 209 | 209 | 1.00 |
| one hash of 100-byte values | 163 | 199 | 0.82 |
| 200 B to 1 MB mixed, as strings and as hashes | 8,562 and 8,632 | | 1.07 and 1.08 of the data |

These are fresh loads; churn will fragment more. Small lists were 426 bytes until their row of blocks
stopped reserving room for more. A snapshot takes under a microsecond at every size, and `FLUSHALL` of
5 GB 0.2 ms, since a background thread does the freeing.

**A miss.** We aimed for under 100 ns a push or pop, through lookup, execution and reply. It takes 125 to
207 ns on a list that has items, and 180 to 310 ns when each pop empties the list and each push makes it
again (machine at load 10 to 115). The profile is flat: the list itself is about 30 ns, and the rest is
slot and key hashes, three levels of copy-on-write checks, and the reference counts of the reply and its
receipt. Caching the last key's place is the next thing to try.

`cargo run --release -p waybill-keyspace --example measure` repeats our side. The comparison with the
library structures is `crates/keyspace/examples/alternatives.rs` at commit b6ba900.
