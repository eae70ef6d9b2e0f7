# Eviction

A cache must make room, and a job queue must lose nothing. Both live in one keyspace, whose replicas must agree though each sees only its own reads.

## What may go
Only strings and hashes that `cache.keys` names, and none that was set with `NX` or is held by a request across shards.
We rejected Redis's `volatile-*` policies, because locks have expiries: Redis 8.8 evicted 100 of 100 held locks under two of them.

## Who chooses
An envelope's author names the victims, so the policy needs no level, and reads wait for a victim as for any write. Every replica removes those that are
unchanged, while the shard is above seven eighths of `max_memory`. SIEVE and S3-FIFO would need replicated bits, so reads would rewrite entries and checkpoints.

Each replica counts uses in a sketch, and its envelopes tell the others which counts rose. A victim is the least used of 16 candidates, leaving out the newest.

- **Candidates are listed**, at 12 bytes each. Sampling the keyspace would find too few where cache keys are rare.
- **Each writing lane takes a share of the excess that it sees.** Predicting the growth from its own writes would name victims for every push of a hot queue.
- We first shared the counts only after the first eviction. Of 100 hot keys that only another region read, 2 survived. Sharing now starts at half the mark.
- A full cache at first refused moves into it. An envelope now says that room is being made, and moves and scripts then wait for it.
- An edit that changed nothing, such as `SETBIT`, dropped the `NX` mark without a new stamp. A replica that loaded a checkpoint then had another digest. The test of chunks found it.

## When to halve the counts
Hit rates in percent, from a model with room for 20,000 keys. The counts are halved after so many rises for each key.

| Policy | Zipf 0.99, 2× | 10× | Zipf 0.7, 2× | 10× | Slow traffic with churn, 2× | 10× |
|---|---|---|---|---|---|---|
| Redis's LRU | 84.9 | 62.3 | 65.1 | 23.7 | 81.0 | 60.8 |
| Redis's LFU | 86.4 | 67.2 | 68.1 | 29.6 | 80.1 | 61.4 |
| 2 rises | 85.9 | 64.2 | 67.2 | 25.9 | 80.5 | 61.6 |
| 4 rises | 87.1 | 66.6 | 69.1 | 28.4 | 78.2 | 61.4 |
| 8 rises | 87.7 | 68.3 | 70.3 | 30.9 | 74.9 | 59.9 |

No number suits both. So they are halved after 2 rises if a minute has passed, and otherwise after 12. A sample of 32 gained at most 0.6.

## On real processes
`scripts/measure-eviction.py`, with four regions on one busy machine. Each is one run. There is room for about 13,000 values of 500 bytes, and Valkey 9.1 held 1 to 4% more.
All regions share one ranking, which does not change, so churn is measured only in the model.

| Zipf | Keys ÷ room | Waybill | `allkeys-lru` | `allkeys-lfu` |
|---|---|---|---|---|
| 0.99 | 2 | 92.2 | 90.1 | 90.9 |
| 0.99 | 10 | 78.3 | 72.6 | 76.7 |
| 0.7 | 2 | 78.4 | 73.3 | 76.3 |
| 0.7 | 10 | 44.3 | 33.9 | 41.9 |

A hot queue of 25,000 pops a second had a median of 72.6 ms and a p99 of 85.2 beside 10,000 cache writes a second. With each of those evicting, it had 73.1 and 84.2.
Bursts got no `OOM`, with values of 50 bytes to 4 MB, or with 200 cache keys among 500,000 others.

## Writes across shards
Many clients refill a hot key at once, so cache keys must not wait for holds. Their writes are split instead, and sent as one run.
At round trips of 60 ms, a `SET` took 73 ms, an `MSET` of 100 keys 76, one of 100,000 keys about 370, and one of 30 MB 460.
The `MSET` of 100,000 answered `UNKNOWN` in one run of six, on an overloaded machine. We did not find out why.
