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

## Seed 9301, at `65395cdf`

This followed one ledger entry for a removal, returned items, the redesign of expiry, rehearsed scripts, one thread for a light node, the last word, `commit = "nearest"`, consumer groups and leases.
Every profile ran once, with 11.2 million requests and 215 faults. Three ran at a time beside other work, on 32 cores. No check was loosened, and no run was repeated.

Four profiles are new. `workers` and `workers-moved` check P47 to P50. `nudges` and `halves` each repeat a fault that had shown a breach once.

| Profiles | Load average | Verdict |
|---|---|---|
| crashes, disks, double, moves, polite, metadata, hoarders, churn | 40 to 75, and up to 190 in `moves` | Held |
| workers, workers-moved, hot, heal, full, database, masters, backups, quorum, subscribers, line | 15 to 205 | Held |
| halves, steps, ledger, lives, ageing, drips, strict, costly, holds, twins, aside | 15 to 55 | Held |
| links, shared, stalls, tls, nudges | 40 to 90 | See below |
| cache, resize, clocks, frozen, redirects | 85 to 210 | See below |

Of the last audit's breaches, `popped-once`, `broken-connection`, `pubsub`, `polite-stop`, `progress`, `recovers`, `owners` and `deadline` did not recur.

| Breach | Evidence | Cause |
|---|---|---|
| `linearizable` 31, `serial` 9, `registers` 4 and `session` 2 in `clocks`; 438, 60, 12 and 29 in `nudges` | Both clocks of a region jumped by 15 ms, so a node and its witness erred alike. For 0.2 s the region showed writes up to 10 ms early, and other regions then read older values. Three of three such jumps did it, and none of three of one node. The build from before these changes does the same. With `reads = "quorum"` none did. | Waybill. The assumptions named only a freeze |
| The same checks, 1,218 in all, and `late-reply` 390, in `frozen` | Each case that was read came with a freeze of both clocks of a region, or of all nodes. | Waybill, as its assumptions say |
| `history` 19,474 and `lost` 2, in `resize` | The hot list spent 10 s on the shard that was then removed. Each of two nodes lacked 9,737 removals, and `waybill history` still exited with 0. | Waybill. The loss is documented, but the silence is not |
| `fifo` 1,605, in `resize` | 58 jobs were passed over, all within those 10 s, in which 582 pops were abandoned. The check learns of a return only from the history. | Probably the lost history, but that cannot be proved |
| `fence` 107, in `clocks` | An error left 233 ms after its write, as that region's monotonic clocks jumped by 3 s. The last audit saw it too. | Waybill |
| `cache-ended` 2 in `shared` and 1 in `stalls` | The reads were 9 to 113 ms late. Each key was written 0.5 to 0.9 s after a replica had been started again. Our guess is that the verdict on its envelope counts that replica's late arrival. | Waybill |
| `cache-ended` 48 in `clocks` and 1,152 in `frozen` | Up to 1.2 s late, around jumps and freezes. In these runs and `shared`, no key was found after another read had missed it. | Waybill. A fault can lengthen a life |
| `ledger-facts` 266 in `frozen` and 13 in `tls` | Those in `tls` are GLIDE's, whose replies took 150 to 200 ms where 220 are allowed. | Waybill, and not traced |
| `calm-write` and `healed`, the same 19, in `cache`; `healed` 3 in `clocks` | In `cache`, syncs took up to 170 ms, and one node was taken for silent. The three in `clocks` came before its first fault. | Load |
| `redirect` 120, in `redirects` | No `MOVED` was sent. Pipelines got `TRYAGAIN` when a slow node was taken for silent, at a load average of about 200. | Load |
| `healed` 3, in `links` | Each was behind a failed write to the same key, which P13 demands. Those were sent just after a delay of 1.5 s had been lifted, while delayed packets were still in flight. | The check takes such a fault to end at once. It is unchanged |

`moves` took 14 minutes. With its slots scattered, a cluster client's `SCAN` of 200 keys took 25,000 pages and ten minutes, though each round was whole.

### Leases and groups

Four runs, two under each commit rule, broke no promise. Workers died, overslept, extended their leases and handed jobs back, and producers sent each `XADD` to several nodes.

A separate run used redis-py 8.2.1 with its default settings. It killed 68 worker processes, beside 8 kills, cuts and pauses of a node, a region or all.
Each of 9,164 jobs was booked once, after 1,359 further takes and 624 `STALE`s. Each of 9,164 entries was added once and acknowledged, after 1,009 claims.

### The two commit rules

| Profile | `"majority"` | `"nearest"` |
|---|---|---|
| `crashes` | Held | `cache-ended` 1, by 8 ms, after a restart |
| `links` | `healed` 3 | `cache-ended` 1, by 7 ms, after a cut |
| `disks` | Held | `healed` 1, when a sound node was taken for silent |
| `double` | Held | `minority` 1, and `cache-ended` 2, by 4 s |
| `halves`, with 12 cuts | Held | `minority` 37, in 3 of the cuts |
| `workers`, `workers-moved` | Held | Held |

The first three rows are too few cases to tell the rules apart. The next two come from the rule. Two disks save a write, and the other side's last heartbeats can already reach past its stamp.
So half of the regions acknowledged writes that were sent up to 6 ms after the last of the four links was cut. No check of order or of saved writes failed.
A key that only such a pair had saved was still found after the heal, 4 s past its end.

### The first recorder

The recorder as it was before the redesigns ran `crashes`, `links`, `disks` and `moves`, with 2.8 million requests and `clients.return_undelivered = false`. It objected only to [what has been retired](#following-the-redesigns-of-expiry-pipelines-and-the-ledger).

- `scheduler` and `dead-socket`, 962. Each job's push had failed at another node than the one that gave it, so only `waybill lost` names it now.
- `long-pipeline`, 25, on ordinary connections.
- `errors` 27 and `polite-stop` 1. Those that were read are an endless script's `TOOCOSTLY`, a code that it does not know.

### What was traced afterwards

The records were gone, so `resize`, `tls` and `frozen` ran again with seed 9301, at a load average of about 85. That build printed each judgement of a late reply, and it [keeps a removed shard's history](history-of-removals.md#when-its-shard-is-removed).

- **`fifo`, `history` and `lost` all held in `resize`**, with 48,060 and 96,598 cases of the first two. Nothing about pops or returns had changed, so the 1,605 breaches came from the lost history.
- **`ledger-facts` had 9 breaches in `tls`**, all GLIDE's among those read, at 175 to 198 ms. The node had counted over 220 ms, in two ways. Input that came during a turn of 20 to 140 ms counts from that turn's beginning.
  And a reply whose TCP acknowledgement was still missing at a look counts until then. The node knows no better in either case, so it lists the job. The check is unchanged, and will object again on a busy machine.
- **It had none in `frozen`**, so the earlier 266 are not proved. The trace shows a likely cause. After a freeze the shards step their calendars, 1.5 to 3 s later in this run, and a node cannot tell such a step from a freeze of its own.
  Each step listed the pops that were in flight, up to 200 at one node. The check excuses 3 s after a freeze, and the first of the 266 came 3.03 s after one.

## Seed 10427, from `a86ffeea` on

This followed requests across shards, eviction, tracking, notifications, lists that ignore re-sends, writes that are answered as reads, expiries of fields, and functions. They are P51 to P64.
All 53 profiles ran on `a86ffeea`, in 57 runs with 12.8 million requests and 325 faults, at a load average of 20 to 165 on 32 cores. Four ran twice, since they had gained clients.
Then 22 ran on `abc1de3c`, which has bunched reads, with 4.6 million requests and 147 faults, mostly at 260 to 390.

No job was lost, doubled or booked twice, and no transaction was half applied.

| Breach | Evidence | Cause |
|---|---|---|
| `trio`, 50, in the `crossings` profiles | **A transaction was half seen.** It counted up three keys in three shards and gave them 45 ms to live. After others had read `2 2 2`, an `MGET` gave `1 nil 1`. It needs no fault. No key without a TTL showed it, and no `EXEC`. | Waybill. The holders answered with their old values |
| `notified`, about 400 a run, in the `listeners` profiles | A transaction across shards published `set` for a key, but never `expired`. That hit 25 of 116 such keys with lives under 200 ms, none of 432 with longer ones, and none of 602 plain `SET`s. | Waybill. The life had ended before the release |
| `deadline`, about 1% of writes, in the `crossings` profiles | Writes to keys with dozens of rivals took up to 7 s, and 3 s with no fault. Most succeeded, but about a third failed only then. | Waybill, as its documents now say. The check is unchanged |
| `once-aside`, in `aside` | 26 of 371 writes to running shards failed, in waves 4.5 s apart, all through another shard's outage. Plain writes and scripts did not. | Waybill. Our guess is that a node forgets that the id's shard is out |
| `linearizable`, `serial`, `session`, `registers`, `causal`, `cache`, `cache-ended` and `late-reply`, in `frozen` | Each case that was read came with a freeze of both clocks of a region, or of all nodes. `nudges` and `clocks` now hold. | Waybill, as its assumptions say |
| `ledger-facts`, 53, in `disks`, `tls` and `frozen` | Those that were read are GLIDE's at 160 to 198 ms, or follow a freeze. | As before |
| `polite-stop`, 48, in `listeners-moved` and `twins` | Slots were moving, and in the run that was read, writes failed between the faults too. | Probably moves under load, and not traced |
| `healed`, in several profiles, and a few of `deadline` | They were 243 on the first build, and 6,363 on the second, of which 6,262 in `moves`. The late writes that were read are endless scripts, uploads, and writes in `twins`. | Probably load, and not traced |
| `recovers`, once, in `crossings-moved` | At a load average of 270, links kept going silent, and two lanes of a shard each stayed closed for 30 s. That run's final contents were not judged. | Load, and then the wait of a lane that keeps closing |
| `deadline`, 216, in `stalls` | The fault holds a node's first thread, which runs the gateway too while the node is calm. Such a node answers nobody. | The fault is harsher than the check takes it for. Both are unchanged |

### Changes to the checks

- **`minority`** objected to 160 empty pops and failed `SET NX`s, all in the first second of a cut. Those are now reads, so `cut-reads` judges them, on `READONLY` connections too. `fifo` and `idle-write` judge their answers.
- **`database`** had cluster clients whose `SELECT` is always refused, and `polite-stop` counted that. They no longer run there.
- **`stale`** had two gaps. It missed a good token that was refused before the job's next take, and a `WB.DEFER` that was accepted after it. No run broke the stricter check.
- **A first form of `cross-seen` was wrong.** It put a transaction whose client had given up before that client's next one, on another connection. The same three records hold without that.

The first transactions had no TTLs, and held under every fault. The two wrong results both lie where holds meet expiry, so new features are best audited in pairs.

Reading the older checks left two gaps open. Nothing checks at which end a returned item goes back, since `fifo` leaves such items out. And `pubsub` excuses a message's order during any fault of a second or more that is not mild, whichever shard it struck.

### Again at `17c010ec`

This has `b9ee84ab`, which mends the half-seen transaction, and the shorter trip to a witness. The 13 new profiles and 11 older ones ran with the same seed, 6.3 million requests and 157 faults, at a load average of 20 to 85.
Eight had run before on a build of about `9aa229e3`, with 2.8 million requests and 58 faults. Only `frozen` gave wrong answers there, as above.

| Breach | Now |
|---|---|
| Old values of held keys | Gone. `trio` held in `crossings` and `crossings-clocks`. |
| `trio`, 10, in `crossings-moved` | Twice, keys that one transaction had given the same life ended at different times, once about 0.3 s apart. No end was provably early. This is not traced. |
| `one-name`, 1 of 13,972, in `crossings-moved` | **New.** `KEYS` found a key under none of its names, between two renames and during a move. `767541bf` came later and mends a bug that fits, but the audit has not run on it. |
| `notified`, 926 | Open |
| `once-aside`, 26 writes of 368 | Open |
| `deadline`, 347, in the `crossings` profiles | As before |
| `healed`, `polite-stop`, `recovers`, and `deadline` elsewhere | None recurred, which speaks for load as their cause. `stalls`, `tls`, `full` and `frozen` did not run. |

## Seeds 11549 and 12653, for release 0.2

This added P65 to P76, and 13 profiles for spares, an operator's commands, the archive and held keys. The load average was mostly 100 to 480.

| Build | Runs | Clean | Requests | Faults | Which |
|---|---|---|---|---|---|
| `7b3effde` | 96 | 63 | 28.1 million | 612 | All 66 with seed 11549, `cache` twice, and `heal -seconds 640`, which was clean. 28 with 12653 |
| Two candidates between | 26 | 20 | 9.2 million | 207 | With 12653, all of spares and operators, `workers` and others; `contended` with both |
| `8c6c3df4` | 38 | 23 | 6.6 million | 217 | The last 20 with 12653, and 18 repeats of profiles that had breaches |

| Breach | Evidence | Cause |
|---|---|---|
| `no-hole`, 52, in the `contended` profiles | A transaction at a held key was refused, and the `SET` behind it applied. | Waybill. Gone with `ebe243c8` |
| `no-hole`, 1, in `crashes` on `8c6c3df4` | A write got `UNKNOWN`, the upload behind it was refused 2 s later, and the write behind that was applied. | Probably the starved node read that write only after the first error had left |
| `notified`, 6, in `listeners` | After a cut of 2.7 s, a node heard one shard 0.1 s after the others, and went on without it. | Waybill. Mended since |
| `pubsub`, 296, in `stalls` | All go if the two hung disks are recorded as an outage of their shard. | The check, which is unchanged |
| `pubsub`, 13, and `applied`, 14, in `operator-moved` | On a candidate, with a load average of up to 430. | Not traced |
| `linearizable`, `registers`, `serial`, `session`, `cache-ended` and `late-reply`, in `frozen` | In the last run, the first four all go without the reads that the frozen region answered as it woke. The others came with a freeze of all clocks. | Waybill, as its assumptions say |
| `ledger-facts`, 790 | 766 in `frozen`, 5 in `tls`, and 19 in `operator-moved`. | As before. The last are not traced |
| `covered`, 240, in all four runs of `archive` | In the run that was traced, a restarted shard began up to four timelines, the last 10 s late, and each needed a snapshot. Another had a gap of 0.6 s, 12 s after it had resumed. | Waybill, under load. `backups` shows the gaps |
| `lost`, 39, and `put-back`, in `links` | It left out just the jobs taken in eu, as eu-2's lane closed for slowness. All were put back. | Its grace, which the check does not allow for |
| `restored`, 11 | Six asked for a key before its first write. In the others that were read, `restore-keys` got `TRYAGAIN`. | The check, and load |
| `deadline`, 1,758 | 735 in the `crossings` profiles, and 885 in that run of `operator-moved`. Most others that were read are endless scripts and uploads. | Turns at held keys, and probably load |
| `healed`, 41,772; `polite-stop`, 8,575; `calm-write`, 9,411; `calm-read`, 164; `store-aside`, 10; `recovers`, 1 | Most came where nodes logged hundreds of slow turns. `cache` was clean on the first and last builds side by side. In `double`, all nodes had restarted inside a cut, and needed 2 s after it. | Probably load. `moves` broke `healed` in all three runs |

### Trying for two holders

The profiles of spares also ran with seeds 1 to 5, four of them under `commit = "nearest"`, and lost nothing. These came from them, and from scenes by hand.

- **A job was popped twice**, in a cluster of one shard. Two holders were replaced and all nodes killed. A third holder and one replaced machine were put back to disks from before that, and started with only the other replaced machine.
  That is [a copy of the whole shard](former-holders.md#what-remains), and with spares it needs no old cluster file. With that replaced machine wiped, or formed anew, they served nothing.
- `waybill restart` waits for a node that was drained as it restarted, and restarts no more. The audit stopped it after four minutes, in both runs of `operator-moved` with seed 12653. The second, on `8c6c3df4`, was not finished or judged.
- Under `nearest`, `replace --accept-risk` had not returned after seven minutes, when two disks were lost at once. That shard must be recovered. `ghosts` now parts those losses under that rule, and has not run so.
- At `4e62e982`, every replacement left a segment in the archive that stopped restores, and `SCRIPT LOAD` failed in waves while a shard was out. Neither recurred.

### Changes to the checks

- **`pubsub`** now excuses a message only if its own shard may have been out, and holds late messages to that shard's order. Where slots or seats move, it cannot tell the shard.
- **`restored`** at first took "no such key" for a failure. It now judges that as an empty log.
- **`polite-stop`** now covers drains. There it leaves out the clients of spares, which have no port.

## Seed 4471, at `2ef793f1`

A debug build ran `aside`, `aside-restarted` and `operator-moved`, at a load average of about 280. The last now finishes. In its 790,000 requests, no job was lost or popped twice.

| Breach | Evidence |
|---|---|
| `deadline`, 159 of 112,816 | Those that were read took 2.5 to 3.3 s. Turns took up to 0.9 s |
| `pubsub`, 4 | One node was failing most commands as the run ended, and both its subscribers heard nothing for 4 s. The recorder then stops listening, though messages may wait for 10 s. No later message had passed them |

## The summary for release 0.2.0

Seed 11549 ran all 66 profiles on `7b3effde`, and `heal` for its ten minutes. Seed 12653 ran them on builds from that to `8c6c3df4`, which is the code of 0.2.0. Only 38 of the 160 runs were on that code.
They made 43.9 million requests under 1,036 faults. The load average was mostly 100 to 480, on 32 cores, so they say little about how soon answers come.
**No job was lost, popped twice or booked twice, no acknowledged write was undone, no transaction was half applied, no key ended early, no seat had two holders, and no restore was wrong.**
These were broken.

| Promises | What was seen |
|---|---|
| B3, B10, P3, P9, P46 | Stale reads in a region that was frozen whole, with both its clocks. When all were, late replies in no ledger, and keys read after their end. [That cannot be fixed](bugs/21-one-machines-clock.md). |
| P13, P66 | Holes in pipelines at held keys, which `ebe243c8` has mended. On the release's code, one hole behind an upload of 3 MB, on a starved node. |
| P60 | As a cut healed, a subscriber got `expired` before `set` for six keys. It has been mended, and did not recur in two runs. |
| P17, P73 | 13 and 14 breaches in one overloaded run of `operator-moved`, which are not traced. In `stalls`, messages came late from a shard with two hung disks, which the check does not count as down. |
| P76 | After a restart of all nodes, the archive had gaps for 10 to 20 s, and for longer at the worst load. |
| P26 | 1 to 2% of the writes to keys with dozens of rivals across shards took over 2.5 s. |
| P44 | Jobs that had arrived in time were put in doubt, 766 of them around freezes. |
| P11 | `waybill lost` once left out the jobs of a region while a lane there was closed. It named them through another node. |
| P26, P33, P34, P45, P46, P75, P76 | Calls were late or failed with no fault in force, and one cluster was not whole after a minute. The load is the likely cause, but no run on a quiet machine has shown that. |

## Seeds 20109 and 30109, for release 0.2.1

Seed 20109 ran all profiles at `b97496cc`, on nodes so starved that three clusters' lanes kept closing. Its one new breach was of `goes-on`: a subscriber is now disconnected if it unsubscribes while a shard is down, and the recorder did not note that it had asked.
The check now allows that for a subscription from before the outage. Most of its other breaches were not traced.

An independent check ran seed 30109 at `406510f9`, with three more recorders of its own. [The audit's page](../audit/README.md#results) has the result. Of a list of 188 promises, 149 held, many judged only in part. 10 were only late, 8 were broken, and no record judged 21.
Ten of those 21 were probed by hand, with no breach. It then ran 24 profiles again beside 0.2.0, at a load of 65 to 314.

| Check | Breaches at first | Again | 0.2.0 |
|---|---|---|---|
| `polite-stop` | 1,262 | None | None |
| `healed` | 15,665 | 27, in `frozen` | 189 there, and 15 in `moves` |
| `recovers` | 2 | None | None |
| `deadline` | 642 | Some, mostly at held keys | The same |

In those pairs the new nodes took a median of 7% more CPU, and 14 to 19% more in five profiles. [A quiet machine](cost-of-level-3.md) shows less, on other loads.

A pause of all nodes for a second is enough to put timely pops in doubt, also on 0.2.0. By reading, `Ages::lost` adds a gap that the monotonic age holds already. That is open, and has no test.

## Seed 41077, for release 0.3.0

**Only 14 of the 66 profiles ran**, since at the lowest priority each took up to ten minutes. In their 6.5 million requests no acknowledged write was lost, no job was popped or booked twice, and no node crashed.

| Build and load average | No breach | Breaches |
|---|---|---|
| `bedae5e2`, 200 to 430 | `ambushed-spares`, `ambushed-peers`, `ghosts`, `storms` | `spares`, `disks`, `double`, `operator`, `joined`, `archive`, `backups`, `tls` |
| `aa54a0fc`, 25 to 400 | `workers`, `disks` | `bookings`, `tls` |

| Breach | Evidence |
|---|---|
| `deadline`, `healed`, `progress`, `polite-stop`, `store-aside`, and one `restored` whose read was refused | Calls were late or failed. Turns took up to 1.6 s. At a load of about 50, `disks` and `tls` had none of these. The other profiles did not run again |
| `recovers` and `owners`, in `backups` | Lanes kept closing after the last restart, and a shard gave no answer. It did not run again |
| `pubsub`, 4 in `spares` and 34 in `tls` | We traced the first of each. A subscriber went on without a shard that it could not reach, and was then disconnected, as promised. The check did not count that shard as down |
| `fence`, 108 in `tls` | We read the first. The recorder stamped the error and the later write's reply together, after getting one reply in each of three seconds. So the error had probably left long before. It did not recur at the lower load |
| `late-reply`, 61 | Not traced. It did not recur in `tls` at the lower load |
| `ledger-facts`, 632, and 19 in `tls` at the lower load | Delivered jobs were listed as in doubt. Most of those shown were a scheduler's, around faults. [A node now follows a scheduler's writes from any address](../CHANGELOG.md#fixed), which would do that, but they are not traced |
| `deadline`, 1 in `bookings` | A booking at held keys got `TRYAGAIN` after 2.9 s. Turns there may take 10 s |

## Seed 52309, for the first candidate of release 0.3.0

All 66 profiles ran on a release build, two and then seven at a time. They made 25.0 million requests under 430 faults. The first 13 ran beside the test suite, at a load of 43 to 258, and the others at 8 to 64.
No acknowledged write was lost, no job was popped or booked twice, and no node crashed. The breaches of seed 41077 that we had put down to starvation did not recur: `fence`, `pubsub`, `recovers`, `owners`, and `late-reply` outside `frozen`.

| Breach | Profiles | Evidence |
|---|---|---|
| `ledger-facts`, 644 | `crashes`, `links`, `moves`, `full`, `double`, `tls`, `disks`, `frozen` | The check wants a failed write of the same scheduler. A node no longer tells clients apart by address, so any client's counts. We judged the records again with a copy of the check that allows for that. Six then held, and 3 were left in `tls` and 92 in `frozen`, which are not traced. The check itself is unchanged |
| `deadline`, 307 | `crossings`, `crossings-moved`, `crossings-clocks` | Those shown took turns at held keys, for up to 9.6 s |
| `deadline`, 80 | `stalls` | The one shown was at a node whose replica's thread was stopped. It got `UNKNOWN` after 3.6 s. Not traced |
| `deadline`, 3 | `crashes`, `links`, `moves` | An endless script took 2.5 to 2.8 s to be refused, at a load of over 120 |
| `healed`, 23 and 702 | `moves`, `frozen` | A pipeline's write failed behind an earlier one, over a second after a heal. 0.2.1 had that in `frozen` too |
| `linearizable`, `serial`, `session`, `causal`, `registers`, `cache`, `cache-ended`, `late-reply`, `ended` | `frozen`, `ageing` | Each example that we read was beside a region that was frozen whole, or a freeze of all. That is the stated assumption, and 0.2.1 had the same. We did not go through them all |

## Seed 83117, for release 0.3.0

Only 23 of the 66 profiles ran on `fb48e98d`, four at a time, beside the test suite and at a load of up to 150. They made 8.7 million requests under 173 faults.
No acknowledged write was lost, no job was popped or booked twice, and no answer was wrong. 14 profiles held whole. We read the first examples of each breach, and traced none to its end.

| Breach | Profiles | Evidence |
|---|---|---|
| `healed`, 4,632 | `crashes`, `moves`, `double`, `full` | Most were a pipeline's writes that failed behind an earlier one, over a second after a heal. `crashes` had 3,371, and none under seed 52309. On a quiet machine it had 913, and `904fae48` had 1,204, so neither the load nor the last fixes are the cause. Each refusal shown took 250 ms. So a client that keeps writing probably keeps its slot's failure alive |
| `ledger-facts`, 350 | `crashes`, `moves`, `disks`, `double`, `full`, `polite` | Delivered jobs were listed as in doubt: a scheduler's around faults, and GLIDE's as its node stopped. Both are known issues |
| `deadline`, 141 | `crossings`, `bookings-moved` and six others | 127 were in `crossings`, at held keys. Those shown of the six others were endless scripts, which took up to 3.4 s to fail |

## What the audit's page said of release 0.2.1

Seed 30109 ran all 66 profiles on `406510f9`, and `heal` for its ten minutes. Release 0.2.1 differs from that only for re-sent pipelines and restores with a new store.
They made 19.5 million requests under 420 faults. The load average was 105 to 556, on 32 cores, so they say little about how soon answers come.
**No acknowledged write was lost, no job was popped or booked twice, and no node crashed.** All 3.2 million held writes were applied once and in order, and their nodes took at most 565 MiB.
These were broken. [The journal](audit-runs.md) has the evidence, and earlier runs.

| Promises | What was seen |
|---|---|
| B3, B10, P3, P9, P46 | Stale reads in a region that was frozen whole, with both its clocks. When all were, late replies in no ledger, and keys read after their end. [That cannot be fixed](bugs/21-one-machines-clock.md). |
| P9, P13 | In one run of `moves`, four writes seemed to pass a failed one, and a late reply was in no ledger. The recorder was starved just then, and neither recurred. |
| P17 | In `stalls`, messages came late from a shard with one replica stalled and one killed, which the check does not count as down. |
| P26 | 642 writes took too long, and up to 9 s. Most were at keys with many rivals across shards. |
| P44 | 28 jobs that had arrived in time were put in doubt, around freezes and pauses. |
| B7, P18, P29, P33, P34, P45, P46, P71, P76 | Calls were late or failed with no fault in force, and two clusters were not whole after a minute. At a lower load, only P45 recurred, in `frozen`. |
