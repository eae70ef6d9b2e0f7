# Judges claimed more than the documents

Of 700 default seeds, 19 broke a promise. Eleven were cases in which the product did what its documents say, and a judge asked for more.

| Seeds | What happened | The documents | The judge now |
|---|---|---|---|
| 85, 202, 387, 397, 400, 485, 497, 526 | In a storm, a write at held keys was answered after 1.6 to 3 s. Younger rivals had passed it, or the holds of a failed rival stood, or a move had it begin again. | Turns add up to 10 s. "During a fault, a request can lose its place to younger ones." | Without a fault, as before: 1.5 s from the answers of its older rivals. In a fault, and only if it has a rival: 1.5 s from its node's last step for it, and 10 s in all. |
| 541 | A script was rehearsed for 2 s, just after a fault elsewhere. | A script waits up to 10 s for its rehearsal. | The judge of service after a heal allows what that of answer times already did. |
| 530 | A held, strict pipeline got `TRYAGAIN` after its client had stopped sending. | When the connection ends, its unsent writes are dropped. | It allows that error on such a connection. |
| 259 | A hand-over took 512 ms, with 10 ms of jitter and syncs of 8 ms. | About three commits, which is under 500 ms in the default regions. | The limit grows by the plan's jitter and sync time, for each of three commits. |

The first guess was that the product should earn less time in such storms. That only turns late successes into `TRYAGAIN`, as seeds 202 and 526 show.

A request across shards with no rival is still held to 1.5 s. A move can give it a second more, so it can break that promise if a fault strikes just then.

Test: `in_a_fault_a_write_with_a_rival_has_its_time_from_its_last_attempt`.

## Three more, in 500 further seeds

| Seed | What happened | The judge now |
|---|---|---|
| 968 | A read was answered 2 s after it was sent, and 1.1 s after two writes ahead of it that had taken turns. | "The commands behind it on its connection wait too", so service after a heal counts from the answer of such a write. |
| 974 | Two nodes restarted in turn. Both were to host a shard that had just been added, but neither had taken up that file. | It counts only the shards in the stopping node's own file. |
| 1136 | An item went back to the head of a list, ahead of one that had been popped earlier and had gone back meanwhile. But that one had gone back to another list, and had then been moved. | It keeps each list's absences apart, as the product does. |

## Still open

These seeds failed at `b66527ba`. None gave a wrong answer. [A later sweep](../sweep-before-0.3.md) fixed 254 and 402, and has the rest.

| Seed | What happens |
|---|---|
| 974 | It fails later in the run now. A node takes up an added shard while it is already leaving, and so seems to have no turn there. Another node of that shard then stops too. |
| 402 | A former holder is to take its seat back from a successor that is drained before it has settled. It is never appointed. Not traced further. |
| 85 | It fails later in the run now. A new holder reboots before its first start, and waits for a dead peer. The judge does not count it as away. |
| 96, 195, 1114 | Answers come 0.5 to 140 ms late in storms: behind input that is not parsed, on a starved node, and behind the pacing of held writes. |
| 174, 587 | `TRYAGAIN` with no fault in force: a hold lapses in a rolling restart with large values, and a small upload is too slow after an overload. |
| 254 | A read of a key that has just ended takes 174 ms in a calm run. |

## A second reading

An independent reading of every judge that had changed since 0.2.1 found these too loose. All but the last row are mended.

| Judge | What it let pass | Now |
|---|---|---|
| `answer-time` of `waybill check` | Two writes that were both stuck at a shard without a majority excused each other for 10 s | A younger write is a rival only if it ran |
| The simulator's answer time | A node that only sent its holds again was taken to have had turns | Attempts count only once a shard has told it to wait |
| Service after a heal | Any write of a shared key restarted the clock of the commands behind it. A tight share excused every fence | Only a write that took turns does, and only a fence behind a refusal for the share |
| Short hand-overs | Up to 584 ms, since seed 259 above | 500 ms again, so that seed counts as a failure |
| Calm latency | After the first convoy, each met notice turns the limit off for a second | Open |

The reading also asked that a younger rival count only if it ran *before* the older write was answered. We did not take that. Two writes that [turn each other away](check-allowed-no-turns.md) are taking turns as the promise means it, and the older often wins.
So the check still cannot tell such turns from a wait for a release, which only the simulator's judge sees.
