# Packed collections

A set of one member took 220 bytes, and a sorted set of 100 took about 10,000. Valkey takes 77 and 2,105.

## What we did
From level 2, a small list, set or sorted set lies inside its entry, as a small hash does. Integers and whole scores are stored as numbers, and a set of integers is sorted, for halving.
Level 1 packs none, so its logs keep their prices, sizes and orders. That also makes it the model in `tests/packing.rs`. An older collection is packed only if it is stored anew.

- **Each change makes the entry anew.** Spare room would cost the memory that we wanted. So a list is packed only up to 128 items and 2,000 bytes.
- **A collection that outgrows its form stays large**, so a queue near the limit is not converted back and forth.
- **A large set's member takes one word**, with `inline-array`. That changes no counted size, so it holds at both levels. We also weighed an enum with 14 bytes inline,
  which would make UUIDs larger, and runs as a large hash has, which would be smaller still but could not share members between sets. We built neither.

## Large hashes, and keys that expire
Neither of these changes a price, a counted size or a stored byte, so both hold at either level.

- **A large hash keeps up to 32 neighbouring fields in one allocation**, which takes one cell of its tree. A field took 62 to 78 bytes, and now takes 20 to 39. A field with an expiry, or of 1 KiB, stays by itself.
  A run is found by the hash and name of its first field, so colliding names still cost only logarithmic time. Buckets by hash alone would have had no such bound.
  We also weighed one word for each field, which would have reached 0.74 to 0.8 of Valkey for huge hashes and under 0.5 at 500 fields, and packing up to 512 fields in the entry, which does nothing for larger ones and needs a level.
- **A slot's endings share a small entry**, where they held a copy of its name. That saves 23 of the 55 bytes of a TTL, and costs an entry of over 256 bytes 9 more.
- **Giving a list's next block a quarter of its size**, and not half, gained nothing, and cost streams up to 9%. The block soon grows by half anyway.

## What it costs
These are µs of CPU for each command on `waybill serve`, with its log, under `valkey-benchmark -c 20 -P 100` (`-P 4` for the last two). Each is the median of three runs of 1 s, in turn, on a busy machine.
The later build also has [the changes to reads](serving-reads.md#a-second-pass). Differences under 10% mean nothing.

| | Before | After |
|---|---|---|
| `RPUSH` and `LPOP` of 200 bytes on a list of 0; 5; 1,000 | 3.4; 2.7; 2.3 | **3.8**; 2.8; 2.4 |
| `ZADD` among 100 members | 2.8 | **3.7** |
| `HINCRBY` among 500 fields | 2.8 | **3.4** |
| `HSET`; `HGET` among 500,000 | 3.7; 2.4 | 3.6; 1.6 |
| `INCR` of a key with a TTL; `SET EX` | 3.6; 6.0 | 3.0; 5.1 |
| `HGETALL` of 500; `HRANDFIELD` of 100 among 500,000 | 78; 118 | 34; 97 |

## Bytes for each key
`cargo run -p waybill-keyspace --example sizes -- valkey-server`, beside Valkey 9.1. It counts the keyspace's allocations, not a whole node's.
`R` has six digits, `M` 14 bytes, `U` 36 and `V` 20, and `N` counts. The target was a last column of 0.8. These miss it:

| | Why |
|---|---|
| Strings of a few bytes | A key's stamp, hash and count of references take 24 bytes, and Valkey stores digits as a number |
| Lists of over 128 integers | They are text between two lengths |
| Lists of some hundred items | Their last block has spare room |
| Streams of small entries | Each entry has its whole id and its fields' names. Valkey stores differences from a block's first |
| Very large sets of UUIDs | The allocator rounds 38 bytes up to 48 |

| Command | Items | Before | Now | Valkey | Valkey ÷ now |
|---|---|---|---|---|---|
| set K R | 1 | 76 | 76 | 52 | 0.68 |
| set K VVVVV | 1 | 188 | 188 | 165 | 0.88 |
| set K R ex 9999 | 1 | 131 | 108 | 74 | 0.69 |
| set K VVVVV ex 9999 | 1 | 243 | 220 | 186 | 0.85 |
| set K (1,500 bytes) ex 9999 | 1 | 1763 | 1772 | 1610 | 0.91 |
| rpush K M | 1 | 252 | 92 | 77 | 0.84 |
| rpush K M | 100 | 2270 | 1566 | 1849 | 1.18 |
| rpush K M | 500 | 10578 | 10578 | 8245 | 0.78 |
| rpush K M | 100000 | 1622192 | 1622192 | 1611632 | 0.99 |
| rpush K R | 1 | 236 | 76 | 69 | 0.91 |
| rpush K R | 100 | 1246 | 478 | 569 | 1.19 |
| rpush K R | 500 | 5346 | 5346 | 2613 | 0.49 |
| rpush K R | 100000 | 816304 | 816304 | 503936 | 0.62 |
| sadd K M | 1 | 220 | 92 | 77 | 0.84 |
| sadd K M | 100 | 3806 | 1566 | 1849 | 1.18 |
| sadd K M | 500 | 18418 | 18418 | 20997 | 1.14 |
| sadd K M | 100000 | 3624496 | 3624496 | 2935096 | 0.81 |
| sadd K U | 1 | 252 | 108 | 101 | 0.94 |
| sadd K U | 100 | 6878 | 4126 | 4153 | 1.01 |
| sadd K U | 500 | 34034 | 34034 | 33061 | 0.97 |
| sadd K U | 100000 | 6822832 | 6822832 | 5333048 | 0.78 |
| sadd K N | 1 | 204 | 76 | 69 | 0.91 |
| sadd K N | 100 | 2206 | 190 | 281 | 1.48 |
| sadd K N | 500 | 10290 | 1314 | 1077 | 0.82 |
| sadd K N | 100000 | 2022960 | 2022960 | 2135928 | 1.06 |
| sadd K 100R | 1 | 220 | 76 | 69 | 0.91 |
| sadd K 100R | 100 | 3787 | 478 | 505 | 1.06 |
| sadd K 100R | 500 | 18395 | 2082 | 2101 | 1.01 |
| sadd K 100R | 100000 | 3625264 | 3629232 | 2941240 | 0.81 |
| zadd K N M | 1 | 348 | 92 | 85 | 0.92 |
| zadd K N M | 100 | 6862 | 1822 | 2105 | 1.16 |
| zadd K N M | 500 | 34242 | 34242 | 41069 | 1.20 |
| zadd K N M | 100000 | 6760608 | 6760608 | 7672328 | 1.13 |
| zadd K 1800R.123 U | 1 | 380 | 124 | 117 | 0.94 |
| zadd K 1800R.123 U | 100 | 9795 | 5150 | 6201 | 1.20 |
| zadd K 1800R.123 U | 500 | 48873 | 49277 | 51868 | 1.05 |
| zadd K 1800R.123 U | 100000 | 9840896 | 9835392 | 9867048 | 1.00 |
| zadd K N R | 1 | 332 | 76 | 69 | 0.91 |
| zadd K N R | 100 | 5240 | 670 | 825 | 1.23 |
| zadd K N R | 500 | 25953 | 25953 | 36014 | 1.39 |
| zadd K N R | 100000 | 5147296 | 5147296 | 6667128 | 1.30 |
| hset K fieldN V | 1 | 92 | 92 | 93 | 1.01 |
| hset K fieldN V | 100 | 3102 | 3102 | 3641 | 1.17 |
| hset K fieldN V | 500 | 39026 | 18034 | 16437 | 0.91 |
| hset K fieldN V | 100000 | 7774896 | 3859648 | 5335288 | 1.38 |
| hset K fieldN R | 1 | 76 | 76 | 77 | 1.01 |
| hset K fieldN R | 100 | 1566 | 1566 | 1593 | 1.02 |
| hset K fieldN R | 500 | 31026 | 9922 | 8245 | 0.83 |
| hset K fieldN R | 100000 | 6174896 | 2122032 | 3735176 | 1.76 |
| xadd K 1-N1 job V tries N | 1 | 540 | 540 | 4309 | 7.98 |
| xadd K 1-N1 job V tries N | 100 | 6622 | 6622 | 4313 | 0.65 |
| xadd K 1-N1 job V tries N | 500 | 35570 | 35570 | 18845 | 0.53 |
| xadd K 1-N1 job V tries N | 100000 | 5562896 | 5562896 | 3970296 | 0.71 |
| xadd K 1-N1 job VVVVVVVVVV | 1 | 732 | 732 | 4309 | 5.89 |
| xadd K 1-N1 job VVVVVVVVVV | 100 | 31470 | 31470 | 24993 | 0.79 |
| xadd K 1-N1 job VVVVVVVVVV | 500 | 121906 | 121906 | 111789 | 0.92 |
| xadd K 1-N1 job VVVVVVVVVV | 100000 | 22876976 | 22876976 | 21758448 | 0.95 |
