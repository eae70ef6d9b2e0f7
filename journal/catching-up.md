# What a catch-up costs: a log copied three times, and a donor that was innocent

## 7.9 GB for 5 GB of data
On a VM of 8 GiB, a replica that restarted too far behind for the log [peaked at 7.9 GB](overload.md), against
5.9 for a plain restart. We suspected values that were rebuilt instead of shared, envelopes that pinned read
buffers, and the allocator. Sampling the node's memory showed none of them. It grew by about the bytes copied,
as it should, and then leapt while the copy was saved. `unapplied_bytes` stood at the size of the log throughout.

A replica applies nothing until it holds what its peers hold, so one that restarts too far behind has its whole
log unapplied. A checkpoint restates all that is unapplied. So the manifest of the peer's state carried that log,
which the state already covered, and it was copied up to three times on its way there. We had met
[this very cost](disk-bound.md) before, and had mended it only for a replica's own checkpoints. Now envelopes are
restated from the cut that is being saved.

2.5 GB of data (`mixed --keys 330000` and a hot queue of 25,000), eu killed 8 s after the load and away for 15,
with `retain_for_peers = "64 MiB"`. One run each, on a busy machine with the folders in memory. The log differs
between runs, with the timing of the last checkpoint.

| `log_size` | Code | Log at the restart, MB | Copied, MB | Saved, MB | Peak resident, MiB |
|---|---|---|---|---|---|
| 1 GiB | Before | 399 | 414 | 2,952 | 4,424 |
| | `697c33f` | 474 | 502 | 2,537 | 3,338 |
| 4 GiB | Before | 1,437 | 1,455 | 4,017 | 8,480 |
| | `697c33f` | 1,209 | 1,224 | 2,534 | 3,909 |

What remains is the old checkpoint, the log, and the keys that changed since that checkpoint. Applying the log
first would make the last two smaller, but a replica that has not started may not apply, and we left that rule
alone. The drill on VMs was not repeated.

## The heal's 22%
After a heal, us-east's pops [were slow for two seconds](healing.md), just while ap copied us-west. Everything
pointed at the donor: its snapshot, its loop, its disk. But the slowdown was the same when only 11 MB were copied,
in 0.1 s, and the donor had no turn over 12 ms.

So we had each replica print how far every lane's promise trailed the wall. us-west's *own* promise trailed by 50 ms
from the heal until ap's lanes opened. That is a constant of ours. Until then ap's gateways write through us-west,
which is nearest, and for the same reason is the donor. Their pipelines span shards, so they
[reserve](runs-across-shards.md). A far reservation led by only half its trip, so that the run's time would not lie in the
future for the near shards, and the far lane stalled for the other half. Here there were no near shards to protect.

The lead is now half of the trip plus half of the trip to the gateway's nearest shard. With one shard far that is what
it was. With all of them far it is the whole trip, and nothing stalls.

Sixteen nodes on a quiet 32-core machine, `mixed` at 50,000 and a hot queue of 5,000, ap cut off for 15 s, with
`retain_for_peers = "8 MiB"` and no held writes. Three runs of each in turn. Pop p99 in ms, in the first and second
second after the heal; in the seconds before, us-east had 121 to 127 and us-west 151 to 157.

| | `07c859e` | With the change (`6679214`) |
|---|---|---|
| us-east | 179, 169; 175, 171; 178, 173 | 129, 124; 128, 125; 129, **167** |
| us-west | 208, 169; 205, 160; 207, 173 | 160, 127; 159, 124; 159, 157 |
| ap, on its detour | 368, 320; 358, 318; 374, 324 | 354, 319; 355, 330; 354, 319 |

In the third run one of ap's lanes opened 0.6 s before the rest. For that long some shards were near and some far,
and the stall was back. That is the old trade, and it stays. It also stays for a gateway that has not used one of
its shards since the fault, and so still takes it for near.

We ran the test of three million held writes once afterwards, with `CUT_SECONDS=40`, on a machine that other work had
overloaded. us-east's p99 was 133 ms in the cut and 145 in the minute after, which is 9.7% more. Its worst seconds had
165 and 183, and one lane opened 0.5 s late. That is too close, and too noisy, to call the aim of 10% met.

## The rejoin at 400,000 pops a second: not explained
That load has one shard and no reservations, so [its two misses](rejoining.md) have another cause. We traced two
rejoins on a busy machine, one by a copy of 176 MB and one by fetching. Neither missed: the slowest pops elsewhere took
198 and 217 ms. The donor had no turn over 12 ms, and its promise trailed by 1 ms at most, which speaks against its
loop. Its syncs took up to 29 ms, on a disk that all four nodes shared.
