# Places, sketches, dumps and the version

## The problem

Waybill lacked 103 of Redis 8.8's commands. A dispatcher needs the geo commands to find drivers, and `SET IFEQ` to book without scripts.
Every replica runs every write, so each new command must give the same bytes on every processor, in every later release.

## What was chosen

**Distances.** The standard library's `sin` is the system's, and differs in its last bit between C libraries. `GEOSEARCHSTORE STOREDIST` would store that bit, and a member on
the edge of a circle would be in one replica's result only. The `libm` crate uses only exactly rounded arithmetic. Its version is pinned, and a test fixes the bits of 2,000 distances.
That test has run only on x86-64.

**Searches.** Redis looks at the nine cells around the centre, and sorts all that it finds before it applies `COUNT`. Our tree counts a range without walking it. So a search for the nearest few
shrinks its circle until that holds about four times as many as are wanted, and widens it only if too few are inside. The nearest 10 of 300,000 take 40 µs, where the whole circle would take milliseconds of a shard that may also hold the queue.
The price is that a search with no order lists its members by score, where Redis goes by its nine cells. One of Redis's own tests notices.

**HyperLogLogs** have Redis's layout, so imported ones work. `PFCOUNT` stores its result in Redis. Here that would make a read take a commit, so it counts each time. The crates that we know use other layouts.

**`RESTORE`** reads all of Redis's packed forms, and checks each rule that our stream commands rely on, since a panic would stop every replica. The `lzf` crate is deprecated, and undoing LZF takes 20 lines.
`DUMP` shares the writer of `waybill export`, which therefore moved into `keyspace`.

**Strings may grow to 64 MiB**, from 16, since Redisson's Bloom filter for 55 million items needs 50. A string is one allocation, so the first change after each snapshot copies it. Redis's 512 MiB would need strings in pages, which we did not build.

**The version is 7.4.0.** redis-py's cache demands that. We have most commands up to 8.8, but not the vector sets of 8.0. Scores keep 7.0's 17 digits: they read back as the same numbers, and programs written for 0.1 may compare them as text.
Lua's `redis.REDIS_VERSION` stays 7.0.15, since scripts run as they do there.

## What they cost

Microseconds of the server's CPU for each command, pipelined, on `waybill serve` beside Valkey 9.1, which saves nothing. One run on a busy machine, with the answers compared.

| | Waybill | Valkey |
|---|---|---|
| `GEOADD` that moves one of 100; of 300,000 | 6.8; 13 | 3.6; 12 |
| The nearest 10 within 20 km, of 100; of 300,000 | 8.3; 40 | 15; 25,600 |
| All within 1 km; within 30 km, of 300,000 | 41; 16,400 | 74; 56,400 |
| `PFADD`: sparse with 1,000 items; mostly dense | 16; 3.5 | 2.3; 0.8 |
| `PFCOUNT` of an unchanged key: sparse; dense. Of two keys | 4.0; 6.5. 23 | 0.5; 0.4. 13 |
| `SET IFEQ`; `MSETEX` of two; `INCREX` | 4.1; 6.1; 5.8 | 0.9; 2.0; none |
| `DUMP` of 100 places; of 300,000 | 6.2; 27,000 | 4.5; 68,000 |
| `RESTORE` of those | 69; 206,000 | 25; 136,000 |
| `SETBIT` in 50 MB | 14 | 7 |

`PFMERGE` first took 174 µs against 7, since it raised 16,384 registers one by one. It now packs them in one pass. A sparse `PFADD` still decodes and encodes its whole sketch, where Redis splices it.

## What the comparison found

Redis 8.8.0 sends two replies to `SET … IFDEQ` with `GET` and a malformed digest. It takes `IFEQ x NX`, but not `NX IFEQ x`, and we do the same. `GEORADIUSBYMEMBER` does not check its radius if the key is absent.

Redis's own scripting tests had fallen from 101 to 81 without anyone noticing. Seven wanted the words "not allowed", and one that returns a table within itself left the rest reading raw replies.

`SORT` still takes no pattern for other keys. Holds, due keys, tracking and permissions all go by the keys that a command names.
