# Searches of a backlog stopped their shard

**Found by** an independent check. It is fixed from level 4.

**How it showed.** 200 workers each sent `LREM` to a list of 500,000. Over 90% got `UNKNOWN`, and writes to another list failed.

**Cause.** Costly writes got half of a shard's time by their prices. A search was priced at 4 ms and took 12.5.

**Fix.** Each replica times its turns of priced work. Its envelopes carry the ratio, and every replica multiplies the debt by that. This is the part of [a trial](../admission-by-real-time.md) that needs no exception to the promises.

| Simulated: 400 searchers, on replicas with half a core | Searches done; refused; `UNKNOWN` | Another list's pops, p50 and p99 |
|---|---|---|
| Before | 1,904; 377; 147 | 673 and 877 ms |
| After | 1,028; 1,624; 0 | 231 and 316 |

**Test.** `cluster::costly_writes` in the simulator.

**Cost.** Costly writes really get only half of the time, so fewer are done, and more get `TRYAGAIN`. A starved replica's measure slows them for the whole shard while its lane is in use.
