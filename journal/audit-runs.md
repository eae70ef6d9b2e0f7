# What the audit has found

[The audit](../audit/README.md) is run after each round of fixes by someone who wrote none of them. Its page gives only the latest result. [An earlier audit](audit.md) has been replaced.

## The runs at `159fef5f`, and before

These are of 62 runs of `159fef5f`, after the last change to the program. Every profile ran twice, with seeds 7201 and 7301 or 7202 and 7302, and made 12.5 million requests under 320 faults in all.
Thirty used the recorder as it was first written, for its 15 profiles. The machine's load average was mostly 150 to 270, on 32 cores.

| Verdict | Promises | What was seen |
|---|---|---|
| Held | All that are not named below | No job was lost or popped twice, no acknowledged write was undone, and no key expired early. |
| **Broken** | B3, B4, B10, P3, P17 | Both runs of `frozen`, though B4 only in earlier ones. A region that was frozen whole, with both its clocks, answered stale reads and skipped messages as it woke. These are bugs [21](bugs/21-one-machines-clock.md) and [22](bugs/22-unsubscribe-skipped-messages.md). |
| **Broken** | P9 | One run of `frozen`. 490 late replies were in no ledger. Both clocks of every node had stood still, which is bug 21 too. |
| **Broken** | P13, P25 | Both runs of `drips`, which sends the open cases of [bug 13](bugs/13-hole-in-a-pipeline.md). |
| **Broken** | P18 | One run of `subscribers`. 39 of 11,939 commands of other clients failed. The first was on another node, at a load average of over 180. This is not traced. |
| **Broken** | P21 | Both runs of `ledger`. A shard whose ledger is full refuses pops too. That is the cost of [its bound](bugs/26-ledger-had-no-bound.md). |
| **Broken** | P34 | Both runs of `crashes` and of `tls`. Most were refusals that were left over from an earlier fault. In `tls`, 20 and 533 other writes failed, which is not traced. |
| **Broken** | P38 | One run of `ageing`. One read found a key whose time was up, as its region woke from a freeze of both clocks. This is bug 21. |

`twins` also reported P34, because the recorder took `WRONGTYPE` for a failure, even from Redis. That is mended.

"Held" says only that these runs saw no breach. [Open bugs](known-bugs.md) that they did not provoke still break some of those promises, such as P5, P9, P11 and P37.

Earlier checks, at `92f2a458`, `571d8e98` and `aef93c37`, made 25 million more requests, and lost or repeated no job either. They also saw these, which did not recur:

- P13 in `tls`, P18 in `subscribers` and P38 in `ageing`, by causes that have since been fixed.
- P26 in `backups`, once. Three writes took up to 4.6 s on a machine that was short of CPU, which is the likely cause.
- P19 in `redirects`, P27 in `holds`, P38 in `lives` and P41 in `hoarders`, each before the fixes that it led to.
- P29 in `moves`, three times. Once a region answered no pop for 5 s, some seconds after a node's restart. The load average was over 220 then, which is the likely cause, but that is not proved.

At `159fef5f`, `heal` also ran with `-seconds 640`: ap was cut off for ten minutes and held 3.2 million writes, and all were applied once and in order.

## Following the redesigns of expiry, pipelines and the ledger

The promises changed, so some checks had to. Each that was retired has a successor.

| Old check | Why it no longer fits | What is demanded now |
|---|---|---|
| `long-pipeline`, `slow-pipeline` | An ordinary connection is served again once its error has left | The same clients under `STRICT` and as a strict user, with no pause excused. `fence` judges the ordinary ones |
| `repeatable` for any client | No refusal is disguised as `UNKNOWN` | The same for clients that name go-redis. Others must get Redis's form |
| `redirect`, and `CLUSTERDOWN` for an old list of masters | Neither error is sent | Either is a breach, and any list that a client ever read must find every key |
| `polite-leftover` | No refusal outlasts a fault | Every such refusal breaks `polite-stop` and `healed` |
| `scheduler`, `dead-socket` | The ledger no longer guesses | `waybill lost` must name exactly the lost jobs. The ledger must still have what their own node knew, and nothing else |
| `full-ledger` for any pop | The key that filled the ledger is stopped | No write to another key gets `OOM` |

A fixed limit on a call's time says little on a busy machine. So `calm-read` and `calm-write` also compare each node's median with that of a lone write beside it.

One first reading was wrong. `fence` demanded an error for every write behind an `UNKNOWN`, and objected three times in one run. Each time that write had been applied, and those behind it were already in flight. That is no hole, so a write now counts as failed only if it was not applied.
