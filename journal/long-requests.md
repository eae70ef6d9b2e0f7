# Long requests

**The problem.** A request could do 32 ms of work, or 48 with a script. Laravel's script that moves due jobs cannot get smaller, so with 9,000 due it was refused for ever. Its client hides errors that begin with `ERR`, so the queue only looked empty.

**The decision.** A request may do `limits.max_work`, 2 s of estimated work by default. One that does more than 48 ms runs up a debt of ten times that, which order time pays off. While the debt is above 10 s, the old limits hold, and a request that needs more is void, so its gateway sends it again until its time runs out. The code is in `machine/src/state/ration.rs`. The limit travels in each envelope, as the memory limit does, so logs of level 1 have none.

**Why 2 s.** Lua's steps are priced near Redis's times, and commands several times higher. So a script's own steps get half. These are single runs on a busy machine, against Redis 8.8's own `SLOWLOG`. Waybill's times are a client's, in four regions.

| Request | Redis, s | Waybill, s |
|---|---|---|
| Laravel's script, 100,000 jobs of 300 bytes | 0.39 | 1.23 |
| 50 million additions | 0.65 | 0.62 |
| 800,000 calls of `INCR` | 0.38 | 0.90 |
| 300,000 calls of `SET` | 1.19 | 1.38 |
| 200,000 JSON round trips | 0.84 | `UNKNOWN` at 1.4 |
| `SUNIONSTORE` of 300,000 | 0.11 | 0.53 |
| `SORT` of a million | 0.32 | 0.54 |
| An endless loop | | `TOOCOSTLY` at 1.17 |

**Options set aside by argument.**

- Only raising the limit lets one looping client take all of a shard.
- Answering with an error during the debt makes each retry cost 48 ms, which is far more than a tenth. So the shard remembers a mark of each request that it has put off, and later attempts get 0.25 ms.
- With no debt allowed, the second of two scripts of 200 ms would time out.

**A wrong guess.** At first every transaction got the whole limit. Then 1,100 `LINDEX` on a contrived list held a shard for 2.15 s, and 110 copies and deletes of a large string for 1.37 s. Now a transaction of more than 48 commands gets less in proportion, plus 3 µs for each argument, and the hashing of large removed values is priced first.

**What it costs.**

- No node can tell an endless loop from a script of half a second before that time is up. Where a price is too low, the stall is longer: a loop that joins a fraction to a string held reads for 2.8 s. One that copied and split a sorted set took 4.3 s, so `COPY` now has a price in a long request.
- A long write stalls all replicas at once, and each then stretches its patience. A long read stalls only one, whose lane may be closed for a moment. Sending such reads through the log would mend that, and is not built.
