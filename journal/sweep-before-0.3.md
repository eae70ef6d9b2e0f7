# The sweep before release 0.3.0

**Result.** We ran 1,175 new default seeds of the 2,000 that we wanted, and 17 failed. None showed the product losing or doubling a job. Seeds ran at the lowest priority on a machine with a load of 200 to 380, and time ran out.

| Seeds | Build | Finished | Failed |
|---|---|---|---|
| Default, from 77,000,000 | Level 4 as first committed | 901 | 14 |
| The next ones, to 77,001,178 | With the fixes below | 274 | 3 |
| From 78,000,000, with features that default seeds do not draw | The first, but for 19 | 260 | 20 |

Neither build is the release's. Four default seeds and three others were stopped with no verdict. One of those, 78000062, has nearly every feature and had run for 25 minutes.
The extra features went by the seed's remainder of 8: `--whole-jobs`; `--log-only`; `--gateways`; `--teams`; `--whole-jobs --gateways --teams --loading`; `--whole-jobs --gateway-nodes --brief-maps`;
`--whole-jobs --log-only --loading`; and `--slow-regions --whole-jobs`. Short numbers below are [older seeds](bugs/judges-claimed-more-than-the-documents.md#still-open). Of those, 96, 156 and 1082 no longer failed, so they stay untraced, and 587 was not run to its end.

## The system was wrong, and is fixed

| Seed | Cause |
|---|---|
| 402 | [A new holder that was asked to stop never settled](bugs/new-holder-never-settled.md) |
| 254 | [A read that came in pieces waited for the stream behind it](bugs/read-in-pieces-waited-for-its-stream.md) |

## The simulator was wrong

| Seeds | What the judge saw | Its mistake | |
|---|---|---|---|
| 1031 with `--whole-jobs` | Two owners | A decision had a guest, and its shard took that guest's slot later in the same envelope. The judge went by envelopes | Fixed |
| 77000257 | A life began 257 ms late | One of the pair that had saved the write was cut off before it was settled. [That case](../docs/internals/expiry.md#how-late-a-life-ends) was allowed only for a cut at the commit | Fixed |
| 78000011, 19, 35, 52, 60, 92, 163 and 179 | A held command waited for up to 50 s | It may wait for its user's share. We read the traces of the first two | Fixed |
| 78000021, 45, 69 and 141 | A seat stayed vacant, or a machine never retired | The operator drained or replaced a node that is only a gateway. We read the traces of 21 and 69 | Fixed |
| 77000895, 77001023 | A job vanished | The operator restored the job's own shard from an older backup. It gives up that shard's jobs by asking a replica for its slots, but this one had only just started, and not replayed its log. `restore` in `restorer/outages.rs` must use `stopped`, as `put_back` does | Open |
| 77000902 | A hole in a pipeline | An earlier error left while the pipeline was arriving. `raises_no_fence` allows that within a slot, and forgets that an undivided database counts as one | Open |
| 77000477 | Lives ended 9 s early | All wall clocks were 20 s ahead while the shard restarted, which [the promises assume away](../docs/promises.md#assumptions). One replica saved that time before it had started, and `Readings` looks only at those that have | Open |
| 78000102 | A held write was late | All nodes had restarted, and were loading their keys for up to 6 s. That counts as no fault | Open |
| 85 | A held write was late | A replica that had rebooted waited for a dead peer, as it must. That counts as no fault | Open |

Two judges are stricter now. A job's own enqueue is no longer a rival of its booking for a second. And under a tight share, service after a heal has its usual 1.5 s, from when the connection last waited for that share.

## The system falls short, and is unchanged

| Seeds | What happens | Cause |
|---|---|---|
| 4 with `--only --log-only` | All lives are 182 ms longer | [A clock that started behind](log-only-replica.md#what-is-left) |
| 78000178 | Lives begin 75 ms late | Of three replicas, one was starved, and its last word was 1.5 s old. We think that it was the write's second witness. Merged ranges explain only 6 ms |
| 77000440 | A calendar is 253 ms ahead | Its shard's one region has two nodes. One has a wall clock that is 270 ms ahead, and cannot hear the other, so it is half of those that count. We inferred that from the faults and the rule |
| 974 | Two nodes of one shard stop together | Both had their turns, and were leaving when that shard was added |
| 78000149 | `UNKNOWN` for `FLUSHALL`, with no fault | Two of three shards turned it away, amid bookings, and the third had already run the commands behind it |
| 77000764 | A needless `OOM` | A write was refused behind one that had itself only been refused, and whose error waited 250 ms. The promises allow that, and the judge does not |
| 77000137 | A transaction takes 1.52 s | It needed eight attempts among rivals at held keys, for which 10 s are promised |
| 77000224 | A shard starts 5 s after the heal | All three replicas had restarted. The one with an empty disk got a checkpoint that was 13 s old, and then lacked its peers' envelopes for 8 s. We did not find why those came so slowly |
| 77000546, 77000711 | A calm answer is 70 to 85 ms late | Each stood behind a read across shards in its pipeline, and took one more commit than the judge allows |
| 195, 77000340, 78000243 | An answer is 0.5 ms late, or at least 78 ms in the second | In the first two the node was starved. The third was refused for its user's share |

## Not traced

All are late answers or true errors.

| Seeds | What we saw |
|---|---|
| 77000867 | A held `WB.ONCE` for a full shard had no answer in the 9 s until its client left, though the storm had ended and its gateway had no batch open there. **Trace this one first**, since it may be a hang. The later build takes another path |
| 78000157 | Two shards started 14 s after a cold start, amid steps of all wall clocks |
| 77000450 | After the heal, an upload of a few dozen bytes never began, and got `TRYAGAIN` |
| 174, 78000038, 77001026 | `TRYAGAIN` with no fault or in a rolling restart, in seeds with large values and tiny uploads |
| 77000393, 1114 | A shared connection was 4.8 s behind after a storm, and a write was 18 ms late |
| 77000038, 78000147, 78000195, and 78000092 on the later build | A calm answer was 5 to 75 ms late |
