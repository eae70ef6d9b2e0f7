# Results of builds before release 0.3

These were in [docs/performance.md](../docs/performance.md) until that was timed anew. Times are in ms, and the worst of three runs.

## Rows that have changed

The two columns were not timed in turn, and the hosts withheld different amounts of CPU. **None of these changes was traced.**

| | Earlier | Release 0.3.0 |
|---|---|---|
| `mixed`: write p99; cores | 177; 18.4, for 0.2.1 | 242 to 246; 19.3 |
| `mixed-direct`: cores | 12.1, for 0.2.1 | 16.7 to 17.3 |
| Pops a second through a group; with leases | 35,400; 35,700, for 0.2.1 | 33,400; 34,500 |
| Idle cores of 240 processes, one run | 3.2 | 5.0 |
| The whole job's p99 under `"nearest"` | 250 to 260, in two runs of development builds | 257 to 340 |
| The whole job's p99 | 339 to 457, in eight such runs | 338 to 360 |
| The slowest pop as us-west is killed | 278, and 181 in two runs | 177 |
| The pop p99 of `load-240` | 357 to 1,108 | 601 in one run, and 1,035 in one of a build that also logged its windows' times |

## Rows that were not repeated

- With `"nearest"`, the slowest pop as us-west was killed took 161.
- Beside a user with a `work_share` of 5% who flooded the cluster, no command of the whole job failed. Its p99 changed by +7%, -23% and +16% in three runs, against a target of +10%. That is `scripts/measure teams --bench '--duration 6 --drain 3'`.

## One node as a cache

These are ratios to Valkey 9.1, and above 1 is better. But for the unpipelined rate, they are from a busy machine, where runs differed up to threefold.

| | Ratio | Target |
|---|---|---|
| `GET`s a second on three cores: pipelined; not | **0.56 to 1.12; 0.64** | 2; 1.1 |
| CPU for a read of the node's own shard; of others | **0.19** to 2.8; **0.15** to 1.2 | 0.8; 0.4 |
| CPU for a small write, which Valkey does not save | **0.09 to 0.38** | 0.4 |
| Memory (`cargo run -p waybill-keyspace --example sizes -- valkey-server`) | **0.45** to 2.6, and mostly over 0.8 | 0.8 |
| Hit rate with twice and ten times the memory (`scripts/measure-eviction.py hits`) | 1.01; 1.02 | about 1 |

[The journal](serving-reads.md) has the loads of the first two rows.
