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

## What the new checks found

Seeds 8101 to 8104 came first, as the redesigns landed. Two findings were fixed at once.

- **A second outage after each outage.** With many short TTLs, a shard that had lacked a majority for 12 s took no write for 13.5 s more. The build before the redesign, run beside it, took 0.4 s. A debt had outlived the lives that it was owed to. `be35e0f3` drops it, and a shard now waits only for the short lives that were in flight, which is about 2 s.
- **A restart dropped dead workers' jobs.** 14 workers died while their shard was down, and none of their jobs reached the ledger. Any start of a whole shard counted as a restore that had undone the pop. `23c4d4b7` lists them, and the same seed then kept that promise.

Seed 8207 followed. `metadata`, `hoarders` and `churn` did not run, for lack of time. The first start of `disks` could not write its keys within 20 s. `tls` did not recover, so its final contents were not judged.

| Build | Profiles |
|---|---|
| `aeeb4893` | moves, crashes, links, shared, polite, double, tls, resize, full, database, cache, hot, heal, stalls, clocks |
| `2b48d881` | disks, frozen, lives, ageing, drips, strict, ledger, steps, costly, redirects, holds, twins, backups, aside, masters |
| `82e0738b` | polite and shared again, quorum, subscribers, line |

| Breach | Evidence |
|---|---|
| `popped-once`, 1, in `moves` | The job was popped once, and had two entries with one time and node. Our guess is that the hand-over listed its open receipt, and the recall listed it again. This is open. |
| `broken-connection`, 36, in `moves`, `resize` and `clocks` | `055f6a0f` came later, and holds a recall through a move. With it, `moves` on seed 8208 still missed 5 of 259. The 3 in `clocks` were popped while all wall clocks were 2 s behind, and no slot moved. This is open. |
| `linearizable`, `serial`, `session`, `registers`, `ended` | Only in `frozen` and `ageing`. Each case that was read came with a freeze of a whole region and both its clocks. |
| `fence`, 32, in `clocks` | The error left 63 ms after its write, as that node's clock jumped by 3 s. |
| `lost`, 2, in `resize` | A removed shard takes its history along. |
| `pubsub`, 1,504 | No subscriber skipped a message and got a later one. Each gave up after 4 s of silence at the end of its run, which followed an endless script. |
| `healed`, `polite-stop`, `progress`, `recovers`, `owners`, `deadline` | Each endless script took a turn of up to 13 s. The rule that gives such a call one long run does not apply, since its arguments differ. But `polite` sends none, and it too failed at a load of 150. It passed at 60 with `82e0738b`, which ends a livelock of repayments, so load and that bug are not told apart. |
| `calm-write`, 26 | A starved node's lane was closed, at a load of 200. Seed 8103 passed at 90. |
| `ledger-facts`, 259 | Those in `tls` that were read are GLIDE's, at just under 200 ms. 218 in `frozen` and 22 in `moves` are not traced. |

`moves` scatters the slots, and a cluster client's `SCAN` then takes a page for each run of them. Rounds took minutes, though each was whole.
