# Packed collections

A set of one member took 220 bytes, and a sorted set of 100 took about 10,000. Valkey takes 77 and 2,105.

## What we did
From level 2, a small list, set or sorted set lies inside its entry, as a small hash does. Integers and whole scores are stored as numbers, and a set of integers is sorted, for halving.
Level 1 packs none, so its logs keep their prices, sizes and orders. That also makes it the model in `tests/packing.rs`. An older collection is packed only if it is stored anew.

- **Each change makes the entry anew.** Spare room would cost the memory that we wanted. So a list is packed only up to 128 items and 2,000 bytes.
- **A collection that outgrows its form stays large**, so a queue near the limit is not converted back and forth.
- **A large set's member takes one word**, with `inline-array`. That changes no counted size, so it holds at both levels. We also weighed an enum with 14 bytes inline,
  which would make UUIDs larger, and packed runs as the tree's leaves, which would be smaller still but needs a tree whose items have counts. We built neither.

## Bytes for each key
`cargo run -p waybill-keyspace --example sizes -- valkey-server`, beside Valkey 9.1. It counts the keyspace's allocations, not a whole node's.
`R` has six digits, `M` 14 bytes, `U` 36 and `V` 20, and `N` counts. The target was a last column of 0.8.

It is missed by tiny strings, small strings with a TTL, hashes of 129 to 512 or of very many fields, long lists of integers, and streams of small entries.
Lists of some hundred items miss it by their spare room, and very large sets of UUIDs narrowly.

| Command | Items | Level 1 | Level 2 | Valkey | Valkey ÷ level 2 |
|---|---|---|---|---|---|
| set K R | 1 | 76 | 76 | 52 | 0.68 |
| set K VVVVV | 1 | 188 | 188 | 165 | 0.88 |
| set K R ex 9999 | 1 | 131 | 131 | 74 | 0.56 |
| set K VVVVV ex 9999 | 1 | 243 | 243 | 186 | 0.77 |
| set K (1,500 bytes) ex 9999 | 1 | 1763 | 1763 | 1610 | 0.91 |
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
| hset K fieldN V | 500 | 39026 | 39026 | 16437 | 0.42 |
| hset K fieldN V | 100000 | 7774896 | 7774896 | 5336760 | 0.69 |
| hset K fieldN R | 1 | 76 | 76 | 77 | 1.01 |
| hset K fieldN R | 100 | 1566 | 1566 | 1593 | 1.02 |
| hset K fieldN R | 500 | 31026 | 31026 | 8245 | 0.27 |
| hset K fieldN R | 100000 | 6174896 | 6174896 | 3736840 | 0.61 |
| xadd K 1-N1 job V tries N | 1 | 540 | 540 | 4309 | 7.98 |
| xadd K 1-N1 job V tries N | 100 | 6622 | 6622 | 4313 | 0.65 |
| xadd K 1-N1 job V tries N | 500 | 35570 | 35570 | 18845 | 0.53 |
| xadd K 1-N1 job V tries N | 100000 | 5562896 | 5562896 | 3970296 | 0.71 |
| xadd K 1-N1 job VVVVVVVVVV | 1 | 732 | 732 | 4309 | 5.89 |
| xadd K 1-N1 job VVVVVVVVVV | 100 | 31470 | 31470 | 24993 | 0.79 |
| xadd K 1-N1 job VVVVVVVVVV | 500 | 121906 | 121906 | 111789 | 0.92 |
| xadd K 1-N1 job VVVVVVVVVV | 100000 | 22876976 | 22876976 | 21758448 | 0.95 |
