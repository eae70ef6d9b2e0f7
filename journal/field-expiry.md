# Fields that expire

## The problem

A dispatcher keeps its drivers in one hash, and each renews its field every few seconds. So a hash may have a million lives, and some field ends in every millisecond.
A field must end as a key does, at its place in the order and never early, and no read may wait for a sweep.

## The choice

[The design](../docs/internals/expiry.md#fields) reuses the keys' ages, settling and sweep. None of the other options was run.

| Question | Choice | The other way |
|---|---|---|
| Where is a field's expiry? | In its own bytes, behind a marker that no other field starts with. A hash without any has one null pointer more. | A third variant would make every field's cell 8 bytes larger. A second map would double each lookup. |
| How are ends ordered? | A tree that shares the fields, placed by the expiry and 17 bits of the name's hash. | By the expiry alone, each search among 200 fields of one millisecond would load their names. |
| When is the key gone? | Its end is the lesser of its own and its last field's, so `DBSIZE` and `EXISTS` need no sweep. | Leaving it to the sweep would show an empty hash under a backlog. |
| What does a read depend on? | `HGET` only on its field's end. `HLEN` and `HGETALL` on the nearest ends of any. | Otherwise no read of a large hash would hold for a millisecond. |
| How does a late write's life follow `RENAME`? | The command leaves one mark, and the shard names the fields that are unsettled. | Listing all would put a million lives in the state. |
| Small hashes? | One becomes a table when a field gets an expiry. | A packed form with expiries would keep the order of fields and save about 200 bytes. It is not built. |

## Measured

`cargo run -p waybill-keyspace --example measure -- drivers 1000000`, once each, in the test profile on a busy machine. The plain hash has values of 100 bytes, and the other of 24.

| | 100 fields | A million | A million with no expiries |
|---|---|---|---|
| Set a random field again, in µs | 1.2 | 3.8 | 1.6 |
| Read a random field, in µs | 0.24 | 1.2 | 1.8 |
| Resident bytes beyond a field's name and value | | 87 | 47 |

On a real node, `HLEN` fell from a million to one on time while the sweep was still far behind. Redis and Valkey were not timed.

## What is left

- The sweep frees 512 keys or fields for each envelope. An idle node took about 27 s for a million, and meanwhile `HGETALL` pays to pass them. Writers who keep letting more than that expire for each envelope outrun it, as with keys.
- Freeing a field stamps its hash, so `WATCH` can fail for a field that ended just before it.
- `RENAME` and `COPY` are charged 200 ns for each expiring field, so by default they are refused above about six million.
