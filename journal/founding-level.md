# The level at which a new cluster starts

**The problem.** Fixes that change what a log means need level 3. With only `Level::OF_THIS_BUILD` raised, every new cluster, the simulator and most tests stayed at level 2, since envelopes carried `LOWEST_SERVED`. No such fix ran until `waybill upgrade --finish`.

| Option | |
|---|---|
| Raise `LOWEST_SERVED` | The first upgraded node's envelopes would stop the replicas of 0.2.0 |
| Have `waybill form` note its level in the folder | A shard that is added during an upgrade would end the whole cluster's way back, without a word |
| **`least_level` in the cluster file** | Chosen. All nodes share the file, and 0.2.0 refuses one that has it, so it never meets such an envelope |

`waybill init`, `serve` and `local up` write the line for a new cluster. The last two write their file anew at each start, and keep what the folder was founded with, so a folder of 0.2.0 keeps its way back.
`local up --program` leaves it out, since that program may be 0.2.0.

**That was not enough.** A file that was written by hand founded a cluster at level 2. So the second option [was added](bugs/a-hand-written-file-founded-at-level-2.md), for founding shards only.
