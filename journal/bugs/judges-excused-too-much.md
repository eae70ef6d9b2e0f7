# The simulator's judge excused more than the promises do

**Fixed.** Found by independent checks of the changed tests.

**How it showed.** By reading. Each row is something that would have passed.

| It allowed | It now needs |
|---|---|
| Any `OOM`, if the run had a memory limit | A replica of the write's shard that was full in the last second, or when its node last heard from it. That holds for the refusals of scripts and of possible retries too. Or it is pipelined behind such a refusal |
| An undelivered job that stays listed, if its list had a short TTL | The list was gone, and its end had passed, when the job was to go back. A list that is made anew must get just the rest of its life |
| `UNKNOWN` for any held `WB.ONCE` | Another attempt has taken its place in line |
| A cut pipeline for a fault anywhere | A fault at its node, or at a replica of the write's shard |
| Any wait after a fault, on narrow links | No more than those links need for the writes under way |
| Any stale read at another node, once most clocks had been wrong | Nothing: the order is judged as with a minority of wrong clocks |
| A stall in the 500 ms after a scripted load | Every node's writes are timed before the load's connections close |
| No recovery from an overload beside staggered checkpoints | It is judged as soon as a majority has written none for 1.5 s |

**Cause.** Each allowance was wider than the case that it was made for.

**Fix.** As in the table. A shard's trail now says when an op finds it full, since it may be so only within one envelope.

We expected the stricter order to fail, since a node that is frozen with its witness [can read from its past](../../docs/promises.md#assumptions). None of 193 seeds with mostly wrong clocks did. One that does will need an excuse for just that case.

**Cost.** None for a node, whose trail is off.

**Test.** The last three of `planted.rs`, `full_shards.rs`, and `the_judge_names_a_job_that_stays_listed…` in `returns.rs`, all in `crates/sim/tests/cluster`.
`known_bug_checkpoints_on_disks_that_barely_keep_up_slow_the_pops` shows what the missing check of recovery had hidden.
