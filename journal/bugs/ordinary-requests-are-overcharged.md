# Ordinary requests were charged for work that they did not do

**Fixed** from level 3. Independent checks of commands and of job queues found these.

| How it showed | Cause | Fix |
|---|---|---|
| A transaction of 2,200 `SETBIT`s on two bitmaps was refused | Only the last string edited was known to be unshared | All are, until one is stored or copied |
| After one refused `HSETEX` under a long key, the next got a slow `TRYAGAIN` | A refused request counted as having used its whole limit | Only work that was done counts |
| `LCS` refused two strings of 2,100 bytes | Its table was bounded as for 16 MiB strings | Redis's default bound, with one bit for each cell |
| `XADD ACKED MAXLEN` never trimmed behind 6,000 pending entries | Passing one was priced as deleting it | It walks beside the groups' pending entries |

**Cost.** As in Redis, each such `XADD` passes all the pending entries again. It gives up after about 500,000.

**Tests.** `crates/machine/src/state/tests/pricing.rs`.
