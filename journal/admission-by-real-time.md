# Admission by real time

**Only its measure of real time [has been merged](bugs/searches-of-a-backlog-stopped-their-shard.md)** of the first row. Letting a costly write, or one in flight, wait beyond 1.5 s would weaken a promise.

The trial was not merged at first, since the default seeds and most of the simulator's scenes had not been run with it. It is [a patch](trials/admission-by-real-time.patch) on `30900172`, with its tests, its manual
and three entries for this journal. After applying it, rewrite level 4's frozen files.

| Problem | What the patch does | Before | With it |
|---|---|---|---|
| 200 workers that search a list of 500,000 stop their shard | Envelopes say how long priced work really takes, and a write that is put off waits for its turn | 868 `UNKNOWN`, and 12 of 16 other writes failed | No error |
| Writes in flight on links of 120 kB/s get `UNKNOWN` | They get more time while the queue ahead of them moves | About 400 of 520 | None. At 100 kB/s, 8 |
| `ZREMRANGEBYSCORE` of a million members is refused | The range goes at once, and is freed in steps | `TOOCOSTLY` | Under 32 ms by its price |
| A starved node refuses its region's pops | The write window leaves out the node's own late turns, which had closed it from 2.3 MB to 40 kB | | Only a unit test shows a gain |

The first row ran on real processes, once each, on a busy machine. The second ran in the simulator.
