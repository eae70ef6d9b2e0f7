# An audit from the documents alone

> **Replaced: [`waybill check` has taken over](one-checker.md).** The audit's code is in `audit/` up to the parent of the commit "Remove the audit, whose checks are all in waybill check".

> **All but [the last section](#linearizable-reads-and-the-cluster-address) judged an earlier contract.** [Linearizable reads](visible-time.md) have since replaced tokens, pools and connection ages; see [judging-real-time.md](judging-real-time.md).

The simulators and `waybill check` were written beside the system, and could share its authors' blind
spots. So the audit was written in another language, with a stock client, by
someone who had read only the documents. The code was opened only to explain a finding.

The latest evidence for each promise is in [the last section](#linearizable-reads-and-the-cluster-address).

## How to judge it all

porcupine can search a few dozen overlapping commands, not a million, and it knows only
linearizability, which reads here do not promise. So it gets short-lived keys, and the rest is shaped
to need no search: keys that only grow, and queues of unique items. One graph then covers promises 3
and 4 across shards, with no reliance on the server's own times.

The first draft had only sessions that wait for their replies. They were all stuck within a moment of
each fault, and in 60 s just 70 writes reached a minority. Short-lived sessions that arrive regardless
made that 23,000 to 73,000 in 150 s.

## Each promise, and its evidence

These are three runs at commit cc90a62, before its last rebase: seeds 41 to 43, 20 minutes, 3 and 4
shards, 489 faults, 9.1 million commands, on a 32-core machine at a load of over 100. Nothing broke.
The audit's page, `audit/README.md`, defines each check, and lists what it leaves out.

| Promise | Evidence |
|---|---|
| 1. Acknowledged means saved | 3,304,474 writes found at the end; 2,595,646 reads fit the final histories |
| 2. No item is popped twice | 2,183,640 items returned |
| 2. Every push is accounted for | 2,164,769 items; 42,172 ledger entries, with `undelivered` ones requeued |
| Writes are linearizable | 3,024,126 against real time; 2,560,868 items and nils; 1,501 histories by porcupine, none undecided |
| 3, 4. One order, sessions, causality, pipelines in order | no cycle in 25,309,216 dependencies |
| A new connection sees all before it | 1,845,207 reads |
| 5. A minority never writes | 240,222 writes sent to one |
| A cut-off region refuses new connections | 9,861 reads |
| No holes in a slot | 662,610 writes behind a failed one |
| Nothing is half applied; `WATCH` | 808,686 transactions and pushes of several items; 7,401 watched |
| `WB.ONCE` | 26,324 repeats answered |
| A refusal is final; no other errors | 415,908 refused writes looked for; 1,049,038 errors |
| `WB.HOLD` | 9,616 writes that waited over 2.5 s |
| Keys do not expire early; `SCAN` | 74,719 reads; 889 scans |
| Nodes come back and agree | 429 starts, 1,061 suspicions, 130 installed copies |

Seeds 30 and 52 (110 s each) and a calm minute, which left the ledger empty, were clean at 5f31310,
after the last fix below. Earlier runs also covered 1 and 6 shards, 6 ms round trips, three times the
load, and both faster commit rules. In all there were some 40 million commands and 1,700 faults, and
they showed only bugs 1 and 2.

**Timings**, which the machine's load makes rough:

- 1 of 548,646 writes and pipelines took over 2.6 s to be answered, at 2.61 s. The worst in an earlier
  run was 2.82 s, for 16 at one moment. Neither was traced.
- Parked workers were served out of turn in 0 of 75 pairs between faults, and 22 of 2,176 during them
  (all runs).
- In a cut-off region, with other faults overlapping, open connections got 76% to 99.6% of their reads,
  and `READONLY` ones 60% to 99.9%. The worst earlier run gave 33% and 52%.
- 36 of 26,347 held pipelines across slots were cut short, which the documents allow after a second fault.

**By hand, once each:** a `WB.ONCE` gave its first reply after 290 s, at a wiped node, with every node
killed meanwhile. A pop whose node died was in the ledger after 5.1 s. Held writes whose client had left
were dropped. A `WATCH` that was refused in a cut made its `EXEC` abort. Pops inside `MULTI` and by
`LMPOP` reached the ledger.

**Can it fail?** Each check has planted histories. And when every disk of a shard is rolled back at
once (`--faults roll-back`), 13 checks object within 20 s of faults.

## Bugs in the system

None lost or repeated an item. Each now has a test.

1. **A node that was stopping answered parked pops with nil**, even `BLPOP key 0`, to which Redis never
   says nil. `WB.ONCE` then kept that nil as its first reply. The first fix answered `TRYAGAIN`, and broke
   the simulator's rule that a rolling restart gives no errors. The rule stayed: now the pop is withdrawn
   and the connection closed, as in Redis. (`sockets.rs`)
2. **Keys expired up to 173 ms early, with right clocks**: 11 times in four runs. After a slow link heals,
   order time is ahead of the wall for a moment. Writes waited for the wall, but reads judged expiry by
   order time. Now a read waits if its answer dates from the future. Seed 30 showed it 7 times in 200 s,
   and not in 110 s after the fix. The longest wait also went from 500 ms to the 1 s by which a run can
   lead; that gap was found by reading, and never seen. (`regressions.rs`)
3. **A pipeline could have a hole.** This one came from the cluster simulator, in 2 of 600 fresh seeds run
   to check fix 2. Behind a blocking pop or a token, the node stops reading after 64 KiB. When it went
   on, a cut that was over a second old ended as the parser ran dry, with the rest of the pipeline still
   in the socket. The audit cannot see it, since it judges holes only in small pipelines.
   (`regressions.rs`)

## Documents that were false or unclear

All are corrected.

- "`TRYAGAIN`, `OOM`: not applied, and never will be" misleads for a repeated `WB.ONCE`, whose first
  attempt may have applied. A full shard gave `OOM` to a repeat of a push that it had taken.
- "The same id with another command is an error": of three in one pipeline, the *last* ran.
- `READONLY` was said to work in a cut-off region. It gains a past as it reads, and can then be refused,
  even in its first `MGET`.
- "First come, first served" and "stays parked through an outage": such a worker loses its place, and a
  timeout during the outage gives `UNKNOWN`.
- "Everything else holds with any clocks": if most of a shard's clocks leap ahead, `WB.ONCE` ids go early.
- The rule against holes read as if each refusal renewed it. Only a write that fails for a reason of its
  own does, so a client that sends on for a second after an error can leave a hole.
- The faster commit rules were said to keep every promise, but `saved-at-half` answers at two disks.
- The monitoring page allowed twice the clock skew that the promises and the code do.

## Mistakes in the audit

- It ordered a `WB.ONCE` in doubt behind its pipeline, though the repeat may be what applied.
- It took an item that was only moved for one that was popped. That raised false alarms, and would have
  hidden a loss.
- It did not allow `OOM` for a held write.

The first two are now planted histories.

## Tests that had been changed

The history of the tests and judges was read for any that were replaced or loosened, up to 5f31310.

| Change | Verdict |
|---|---|
| The ordering adversary lost no disk once a machine was replaced | Right in kind, but wider than the documents, which excuse only the time until it retires. Narrowed to that; 150,000 seeds are clean. |
| The knock-quorum mutation runs on three replicas | As strict: the rule must still be caught. |
| `check` runs a node's double outside the old machine's shim | As strict: it is another machine, and no verdict changed. |
| The costly transaction is sent again after `TRYAGAIN` | As strict: the final state is still checked. |
| A flooding client may be reset | It also let the node hang. Now only a reset passes. |
| Four calm loads no longer had to leave the ledger empty | Looser. Restored, and it passes. |
| A script for a run through a distant replica gave way to one with a token | The case was lost. Both are there now. |
| The cluster simulator puts only one region's clocks a day off | Sound only if the documents excuse the rest, and they did not. Now they do. |
| Its judge lets a cut lapse a second after its cause | It counted from any earlier error on the connection, even a read's. Now it counts from the last failed write that the client had heard of. 1,000 stormy seeds are clean. |
| It makes a probe write before its final reads, and paces those | As strict for safety, since the probe is judged like any write. It no longer demands that the very first write after a heal succeed, which is not promised. |
| `check`'s full disk also refuses overwrites | Stricter. |
| The heal test reports before it asserts; disk tests wait for a restart's own log; a disk from before a recovery must retire; the skew bound is halved | As strict, or stricter. |

## The closing check

After the last change to the code, someone who had written neither the system nor the audit ran
`scripts/audit --duration 9m` twice, side by side, at commit 360e015. The seeds were fresh, and these
were the only runs. **All 22 checks held in both, and each had evidence.**

| | Seed 751434997 | Seed 960323445 |
|---|---|---|
| Faults; copies of state installed | 235; 94 | 228; 20 |
| Commands | 4,764,797 | 5,156,831 |
| of them refused; in doubt | 367,507; 61,324 | 821,906; 65,937 |
| 1. Acknowledged writes found at the end | 1,711,006 | 1,656,922 |
| 2. Items returned, none twice | 1,184,023 | 1,190,679 |
| 2. Acknowledged items accounted for | 1,171,245 | 1,178,505 |
| 3, 4. Dependencies, with no cycle | 13,813,171 | 13,582,040 |
| 5. Writes sent to a minority, none acknowledged | 220,516 | 253,294 |
| Writes behind a failed one, with no hole | 275,857 | 606,223 |
| Histories by porcupine, none undecided | 800 | 757 |

**Measured, not judged.** Other checks shared the 32 cores, at a load of 30 to 75, mostly near 70.

| | Seed 751434997 | Seed 960323445 |
|---|---|---|
| Writes and pipelines answered after over 2.6 s | 0 of 272,737 | 0 of 326,517 |
| Parked workers served out of turn during faults | 4 of 224 | 2 of 219 |
| Reads served in a cut-off region: open connections; `READONLY` | 68%; 89% | 68%; 80% |
| Held pipelines across slots that were cut short | 28 of 13,247 | 22 of 12,856 |

Only one pair of parked workers fell between faults, so these runs say nothing of fairness in calm.
Like all of the audit, they cover neither power loss nor wrong clocks.

The same person read the changes to tests that only their authors had seen.

| Change | Verdict |
|---|---|
| The ordering adversary loses disks again once a replaced machine has retired | Stricter than what it replaced. It still spares that machine's own lane, so a replacement that later loses its disk is not drawn. |
| Calm loads leave the ledger empty; a flooding client is answered or reset; the script for a distant replica is back | Stricter, and the script is the same, line for line. |
| The simulator's judge counts a cut's lapse from its cause | Stricter: it excuses only histories that it excused before. |
| The recovery test kills the survivor before the heal | Justified. Tried without the kill: the shard still refused writes at three nodes, and all four replicas ended with the write that the test means to lose, since the heal delivered it. |
| It expects a disk from before the recovery to retire, rather than follow | A change of behaviour, which [the storage page](../docs/internals/storage.md) states. As strict: the lost write must stay lost, and the rebuilt node must now hold every key alone. |
| The catch-up test waits for the link to drop | Justified. Tried without the wait: no transfer was needed, and the node held every key alone. The limit on bytes is unchanged. |
| Restarts wait for the new process's log line | Stricter: an old line can no longer pass. |
| The peer fuzzer allows two deliberate stops | Justified, and so since it first landed: two named messages, between replicas only. It is a real limit, though. A committed envelope that does not decode stops each replica that applies it. That takes a member that lies or has bad memory. |
| `status` is expected to tolerate 40 ms of skew, not 80 | As strict: still an exact figure, it matches the promises, and the warning comes sooner. The bound is that of the default commit rule; it was not checked for the two faster ones. |
| Tests share their helpers for sockets and logs; new tests of expiry, cuts, tokens and failover | No assertion was lost. Some sockets gained a read limit, which turns a hang into a failure. |

Two fixes followed, so the audit ran once more, for 7 minutes at commit 373a1c5, on seed 739701400. **All 22 checks held:**
173 faults, 3,836,936 commands, 1,306,589 acknowledged writes found, 891,929 items returned and none twice. Each fix's test
fails without it. But 373a1c5 leaves a gap: a restarted replacement still leaps blindly if a peer with an empty disk echoes
its earlier boot 0 (43 of 100 hand-driven trials; 0 without the echo). The leap was seen; a wrong retirement after it was not tried.

The project's own checks on the same code (`373a1c5`), each run once on fresh seeds, were clean too: a
million ordering seeds from 60,000,000; 2,000 cluster seeds from 8,000,000; and an hour of `waybill check`,
as six runs of ten minutes side by side, with 31 million operations and 919 faults.

## An independent check of the next round

Someone who wrote none of it read the changes from `3b7de22` to `e0f0b99`, and first those to fault tests.

| Change | Verdict |
|---|---|
| Ordering seed 50810282 gave way to three scripts of a replacement | Stricter. With a fixed leap all three fail. With the old guard put back as well, the one for the seed's story passes and the other two still fail. The seed still passes, but now means another run. |
| Both adversaries draw more, so every seed means another run | They draw all the faults that they drew, and no other test names a seed. Each of the eight removed rules is still caught, the slowest by seed 2411. Half the cluster runs with four regions now use a faster commit rule. |
| The script of a rejoin waits 140 ms for the lane, not 60 | As strict: it is still exact, and the wait is the new rule of keeping pace. |
| The store's crash tests count spares in bytes | **Weaker.** Segments were removed 354 times under power cuts, where it had been 4,678. They now run under two limits: 8,287. |
| The real disk shrinks a removed file in synced steps | **The simulated one did not.** Now a name that a power cut brings back has half its bytes. Nothing broke. |
| The heal test judges the cut too | No weaker, but **that half could not fail**, since a phase begins a second before its fault. It now counts answers given inside the cut. |
| The replica tests' hung disk keeps its write, where it dropped it | As strict. The one older test that uses it still fails if an answer outlives its key. |
| The cluster simulator's wind-down ended all pauses | **Weaker**: a pause of ordinary length used to run on into the recovery. It does again; only the new, longer ones are cut to 7 s. |
| Strict clients were kept to stormy seeds, after rolling ones failed | **Weaker.** They are back in all weathers. They failed 70 of 400 calm and rolling seeds, and all pass once the judge excuses what the promises state: a strict pipeline that ran out of time, or whose node was stopped. |
| The model orders waiters by first parking | Follows the new promise, and works the place out for itself. A planted flaw shows that it can fail. |
| The judges' rules for strict pipelines, pools, reconnects, expiry and writes in doubt, and the audit's strict sessions | Stricter: new rules or narrower excuses. Only a connection that sends `WB.WRITES STRICT` gains an excuse. |
| The disk's bound is tested with 240 KB in flight, after 400 KB failed | **Not as strict: the promise was narrowed**, as the guide says. With 0.4, 0.8 and 2 MB in flight it was passed by 0.13, 0.9 and 4.1 MB, and nothing hung. Letting the restated writes take half the limit still failed 2 runs of 8, and was not kept. The first workload is back as a second test, allowed twice what is in flight. |

The code had three faults, each fixed with a test.

- **Going back a release lost acknowledged writes, silently.** Ops now leave out what they share, but the format's
  number had stayed. `3b7de22` started on a new folder and had 41 of 1,000 pushes. It now refuses the folder; the
  other way round, all 1,000 are there.
- **A read with a distant aim was never given up** while nearer aims kept coming, since only the nearest was looked at.
- **A batch from a lying member could expand 128 times** at every replica and every replay. It is refused on arrival.

After the fixes, 1,200 cluster seeds from 41,000,000 were clean. So were three minutes of `waybill check` with the
gateway on its own thread and a 1 MiB log: 44 faults and 1,654,110 operations.

## Each promise, on the final code

Someone who wrote none of it listed the promises from the documents again, and audited `bc5867a`. First the audit's
load was held against what had been added since `3b7de22`:

- Nothing showed whether reads were shared or repeated, or chose the gateway's thread. The report now counts both,
  the seed chooses the thread, and 18 sessions read the hottest keys in long pipelines across shards.
- Every strict session also held its writes and sent each pipeline whole. So faults seldom cut one short, and
  "whatever the timing" was not tried. Twelve now hold nothing and send in pieces.
- The judge let a held strict pipeline fail if the one before it had. Each starts afresh, so that excuse is gone.
- Nothing was meant to outrun a disk. One session now overwrites a key with 6 MiB at once, against a log of 4 MiB.
  No metric says that writers were slowed, so that is inferred from the sizes.

After 20 calm seconds to try the additions, it ran twice, side by side, for ten minutes on fresh seeds. These were
the only runs with faults. Other checks shared the 32 cores, at a load of 38 to 81. **All 22 checks held in both,
and each had evidence.**

| | Seed 662487499 | Seed 146185356 |
|---|---|---|
| `gateway_thread`; `share_reads_for` | on; 20 ms | off; 500 ms |
| Faults; copies of state installed | 237; 110 | 245; 21 |
| Commands | 6,484,321 | 6,659,152 |
| of them refused; in doubt | 748,872; 83,547 | 766,419; 85,702 |
| Reads shared; repeated, at least | 151,458; 308,271 | 381,140; 420,504 |

| Promise | Evidence | Seed 662487499 | Seed 146185356 |
|---|---|---|---|
| 1. Acknowledged means saved; nothing is evicted; a bad disk catches up first | writes found at the end | 1,814,746 | 1,889,218 |
| | reads that fit the final histories | 2,879,735 | 3,056,674 |
| 2. No item is popped twice | items returned | 1,252,400 | 1,255,069 |
| 2. Every push is accounted for | items traced | 1,239,162 | 1,248,491 |
| `undelivered` is safe to requeue | ledger entries | 29,601 | 33,732 |
| Writes are linearizable, and reads that ask | held against real time | 1,709,677 | 1,790,563 |
| | items and nils placed | 1,424,730 | 1,368,964 |
| | histories by porcupine, none undecided | 782 | 837 |
| 3, 4. One order; sessions, pools and tokens; causality; pipelines in order; `MGET` at one point | dependencies, with no cycle | 17,874,231 | 18,401,773 |
| A new connection sees all before it | reads | 2,093,277 | 2,220,811 |
| 5. A minority never writes | writes sent to one | 212,790 | 291,558 |
| A cut-off region refuses new connections | reads | 17,013 | 22,330 |
| No hole in a slot, nor anywhere if strict | writes behind a failed one | 454,931 | 529,638 |
| Nothing is half applied | transactions and pushes of several items | 463,047 | 458,343 |
| `WATCH` misses no change | watched transactions that ran | 3,974 | 4,201 |
| `WB.ONCE` | repeats answered | 14,195 | 15,001 |
| A refusal is final | refused writes looked for | 300,568 | 278,391 |
| No other errors; a full shard takes pops | errors | 832,419 | 852,121 |
| `WB.HOLD`, also for strict pipelines | writes that waited over 2.5 s | 12,029 | 10,242 |
| Keys do not expire early | reads | 42,372 | 42,298 |
| `SCAN` | whole scans | 369 | 402 |
| Nodes come back and agree | starts; four regions equal at the end | 210 | 224 |

| Measured, not judged | Seed 662487499 | Seed 146185356 |
|---|---|---|
| Writes and pipelines answered after over 2.6 s | 0 of 329,809 | 0 of 323,753 |
| Parked workers served out of turn: between faults; during them | 0 of 2; 4 of 222 | 0 of 3; 3 of 247 |
| Reads served in a cut-off region: open connections; `READONLY` | 61%; 76% | 75%; 81% |
| Held pipelines across slots, not strict, that were cut short | 34 of 13,630 | 17 of 14,190 |
| Held pipelines that ended as their node stopped: `TRYAGAIN`; `UNKNOWN`; `OOM`; closed | 88; 29; 7; 102 | 22; 12; 45; 80 |

The audit cannot tell a worker that was rightly passed over from one that lost its place, so two things were tried
**by hand, once**:

- On 16 lists, the first of three workers was in a region that was cut off or paused for 5 s. On all 16 it was first
  again afterwards. On the eight that got an item meanwhile, that went to the second.
- A node was stopped in a cut, with 24 held writes. Each got `UNKNOWN` or `TRYAGAIN` before its connection closed, and
  none was there after the heal. The stop took 4.1 s.

These runs say nothing of power loss, wrong clocks, the size of the disk, or the rest that
the audit's page leaves out.

The last section's own changes to tests got their second look.

| Change | Verdict |
|---|---|
| The cluster judge excuses a strict pipeline that ran out of time | **Looser than the promise.** With no fault, it excused any `TRYAGAIN` after 1.45 s, even with no change of shard, and any at all if the node was stopped meanwhile. Now enough commits must stand ahead of it, at 200 ms each, and a stop only ends the hold. A planted flaw holds it to that. The rule was drawn from the excuses in 360 seeds; 3,200 calm, rolling and ticking seeds, those among them, are clean. |
| The second test of the disk's bound allows twice what is in flight | Stricter than the guide, which promises nothing with 400 KB in flight. In four runs the disk peaked from 92 KB under the bound to 86 KB over it, of 800 KB allowed. The first test allows nothing, and was at least 212 KB under. "Twice" is this workload's allowance and no law: 2 MB in flight gave 4.1 MB above. |
| The test of a newer folder uses `FORMAT + 1` | As strict: it is the nearest format that must be refused, with a sound checksum, and the error must name it. It cannot notice a change of layout that leaves the number alone, as the old one could not. |

## Once more, after two gateway fixes

Another reader who wrote none of it audited `f3fe161` once: eight minutes on the fresh seed 150113409, with the gateway
on its own thread, at a load of about 60. **All 22 checks held, and each had evidence**, through 197 faults and
5,617,588 commands (909,536 refused, 74,695 in doubt). This seed leaves most returns to the log: 15 copies of state
were installed. Not judged: 3 of 163 parked workers were served out of turn during faults, and none of 3 between them.

| Change | Verdict |
|---|---|
| `4f5d0d4`: no token before a fresh reading of the time | **Narrows the bug, and leaves some of it.** A first reading that took up to 500 ms counts as fresh, and nothing asks again. Driven alone, a gateway that read it 450 ms late gave a token 450 ms before its connection opened, even after 60 idle seconds. That can be below the client's past. Any later status puts it right, and one comes with each verdict. No stale read was seen in a cluster. |
| `f3fe161`: dial the others once the nearest is leaving | No mistake found. The demand ends with the link, and unused links are closed as before. |
| `fbfb2b2`: the cluster judge's excuse for strict pipelines | Stricter: whatever it excuses, the old rule did too, and the old rule excused the new planted flaw. |
| `257b5fe`: the audit's load and strict rules | Stricter: one excuse is gone, and no session or check is. The new sessions are judged for holes. Like the others that send in pieces, they are left out of the count of slow answers, which is not judged. |

The rest of the token's bug was then fixed in `763b8af`. On that commit the authors ran the audit once more, for five
minutes (seed 194629340, 127 faults, 3.4 million commands), and no promise was broken. Twelve five-minute runs of
`waybill check` passed too, over 10.6 million operations and 959 faults. The simulators found two more faults. The cluster
simulator's is [fixed](leases.md). For the other, see the end of [its entry](ordering-simulator.md).

## A second reader of leases, stamps, eras and the grid

A reader who wrote none of it went through every test and judge that changed from `e5e6eeb` to `1365b3e`, and broke the
code in eleven ways to see them fail. **One break got past a test that was meant for it**, and one judge was too loose.

| Change | Verdict |
|---|---|
| The cluster judge allows a strict pipeline's commit its detour | The old rule was wrong: such a commit takes up to 370 ms. **The new one was too loose**, since any closed lane earned the excuse, even one that the system had closed for no reason. Now only the closure that follows a stop does. Both seeds that prompted it, and 1,500 new rolling ones, are clean. Still loose: a closure that overlaps a call at all counts for each of its commits. |
| `tests/grid.rs`, new | **It passed with a grid that never sent a lost message again.** The gateway went round by another region, and every answer was right. Now the first link must still answer at the end, with the region cut off. The unit tests did catch it. |
| `tokens.rs`: the token is asked for 450 ms later | The old test demanded a token that no node would yet take. The new one had stopped saying what happens at once, and now demands a refusal then. |
| `tokens.rs`: the client opens after the pause | Stricter. The token that the old test wanted refused was right for its client. Both tests fail if tokens come from the earliest estimate, or are never refused. |
| The cluster judge no longer excuses a parked pop under wrong clocks; its split into keys and sightings | Stricter: an excuse is gone, and no check is. |
| `timeouts.rs`: the write behind a pop in doubt goes on, above the lease | As strict. Refusing it was a means, and no promise. It fails if the floor leaves out the lease, or a renewal the cancel. A lease that never ends is caught by a script in `in_doubt.rs`, and by none of the committed seeds. |
| `runs.rs`: tests of rounds send eight writes, not two | As strict, since two no longer make a round. An ignored stamp fails one of them and all four kinds of seeds. Following a stamp after a resend fails another. |
| A short disk stall no longer ends a long one | The harness was wrong: it demanded progress of a disk that it held up. No fault got milder. Its script fails with the old line. |
| The simulator's stand-in for storage asks the order whether a state is ahead | It follows the node, whose own test is in `transfer/message.rs`. No simulator runs the repeated copy. |
| Half of `check`'s seeds force the grid | The other half run as before. The committed test does pass through a go-between: one that altered a digit failed it. |

Reading the grid, stamps, leases, eras and the repeated copy turned up no wrong answer. Two other things were found:

- **`waybill local` could leave nodes running.** It started them all and then saved their ids, so an owner that was killed in
  between left its keeper nothing to end. Saving after each would only narrow that. Now each is a shell that waits for a line
  before it becomes the node, and the line is sent once its id is saved. If the owner dies first, the shell exits.
- The change that was to copy a state from the second nearest peer copied from the nearest, in six wipes of six. A replica that comes
  back hears that one first, and chose at once. Waiting up to a second to hear the others gave the second nearest, in six of six.

Pulses and crowded detours came later, and were only read; they changed no old test. At `092933f`, three minutes of `waybill check`
with four shards, the grid forced and one loop on each node passed (seed 855702127, 40 faults, 1,239,139 operations).

## The audit of stamps, leases and the grid

Someone who wrote none of it listed the promises again, and held the audit against what was new since `e5e6eeb`. It had five gaps:

- Few pipelines were short enough to follow stamps. Now 44 sessions change slot one to four times among the hottest keys, 16 of
  them sending one command at a time without waiting.
- A write in doubt was ordered only within its pipeline. The promise is for its connection, and now the graph is too.
- No blocking pop in doubt was followed up. Now 120 sessions let one time out, write elsewhere, and tempt it with an item.
- `FLUSHALL` was left out, since it destroys the other checks' evidence. It now has a load of its own.
- No fault was aimed at relays. Now a third of a region is killed, paused, or stopped and resumed every few hundred ms.

**Can the additions fail?** A build that ignores stamps gave 47 cycles in two minutes. One whose leases never lapse gave 14 late
pops, which no older check saw. The first of those builds also left the lease out of a write's floor and turned off
`has_leases`, and **that was not caught**, by a first draft that tempted only 23 pops. It was not tried again. The checks of
`FLUSHALL` have only planted histories.

**No promise broke, and no bug was found.** Eight runs at `d567548` and `b000f11` were clean, and then these at **`1b5d80f`**, on fresh
seeds. They were the only runs of that commit. Other work shared the 32 cores, at a load of up to about 80.

| Seed | Forwarding | Shards | Gateway's thread | Minutes | Faults | Copies installed | Commands | By the grid | Fallbacks |
|---|---|---|---|---|---|---|---|---|---|
| 825061773 | default | 4 | own | 9 | 221 | 13 | 6,745,741 | 0 | 0 |
| 980421697 | default | 12 | own | 9 | 206 | 161 | 6,558,372 | 0 | 0 |
| 875998540 | default | 4 | shared | 8 | 194 | 78 | 5,675,047 | 0 | 0 |
| 736193746 | default, turns of 10 ms | 12 | shared | 8 | 169 | 108 | 4,898,298 | 411 | 0 |
| 412080325 | grid | 9 | own | 9 | 205 | 99 | 6,679,110 | 4,711,242 | 3,312 |
| 37105945 | grid | 9 | shared | 8 | 171 | 115 | 6,230,586 | 4,156,383 | 860 |
| 679646413 | grid, `--flush` | 4 | own | 9 | 231 | 70 | 65,193 | 51,572 | 97 |

| Promise | Evidence | Default, four runs | Grid, two runs |
|---|---|---|---|
| 1. Acknowledged means saved; nothing is evicted; a bad disk catches up first | writes found at the end | 7,644,630 | 4,048,520 |
| | reads that fit the final histories | 9,137,108 | 5,138,134 |
| 2. No item is popped twice | items returned | 4,110,260 | 2,082,352 |
| 2. Every push is accounted for | items traced | 4,082,430 | 2,060,273 |
| `undelivered` is safe to requeue | ledger entries | 68,927 | 31,925 |
| Writes are linearizable, and reads that ask | held against real time | 7,322,354 | 3,908,658 |
| | items and nils placed | 4,575,797 | 2,339,453 |
| | histories by porcupine, none undecided | 2,640 | 1,418 |
| 3, 4. One order; sessions; causality; pipelines of any length in order; no write in doubt follows a later one | dependencies, with no cycle | 63,741,905 | 34,290,914 |
| Nor does a blocking pop in doubt | such pops, tempted with an item | 2,935 | 1,480 |
| A new connection sees all before it | reads | 6,627,838 | 3,756,113 |
| 5. A minority never writes | writes sent to one | 987,485 | 490,731 |
| A cut-off region refuses new connections | reads | 51,012 | 29,203 |
| No hole in a slot, nor anywhere if strict | writes behind a failed one | 1,830,075 | 1,078,466 |
| Nothing is half applied | transactions and pushes of several items | 1,521,148 | 858,159 |
| `WATCH` misses no change | watched transactions that ran | 11,809 | 6,564 |
| `WB.ONCE` | repeats answered | 47,055 | 24,834 |
| A refusal is final | refused writes looked for | 1,227,837 | 697,846 |
| No other errors; a full shard takes pops | errors | 3,434,184 | 1,916,717 |
| `WB.HOLD` | writes that waited over 2.5 s | 57,086 | 29,120 |
| Keys do not expire early | reads | 138,067 | 75,597 |
| `SCAN` | whole scans | 382 | 184 |
| Nodes come back and agree | regions compared | 16 | 8 |
| `FLUSHALL` runs once, at its place (its own run) | keys set beside one; histories by porcupine | | 2,077; 1,235 |

**Measured, not judged**, in the first six: 0 of 2,399,537 writes and pipelines were answered after over 2.6 s. Those behind a
blocking pop are not counted, as the promise says. In a cut-off region, open connections got 56% to 80% of their reads. Of 1,314
pairs of parked workers, 17 were served out of turn during faults. Too few fell between faults to say anything of calm.

**Not shown.** This load hardly makes `"auto"` take the grid, so its switching is barely audited at this commit; at `b000f11`, where it
entered sooner, 11,555 requests went that way in a clean run. Nor does the audit cover power loss, wrong clocks, a replaced
machine, a `WB.ONCE` that waits five minutes, or that `FLUSHALL` is atomic in a shard.

The same person read the changes that only their authors had seen.

| Change | Verdict |
|---|---|
| `d94df17`: only the closure after a stop earns a detour's excuse | Stricter: it picks among the closures that counted before, and the script shows the history flagged without the stop. A stop that closed nothing would still lend its excuse to the next closure. |
| `d94df17`: `tokens.rs` demands a refusal at once | Stricter: one more assertion, and the later token is the same to the digit. |
| `1fe6f1f`: `tests/grid.rs` demands that the first link still answer | Stricter: the grid must still be in use before each fault and after the last. It passed three times of three on two busy cores. |
| `b59068a`: the simulator's alarm in its wind-down | Fixed in the gateway. The wind-down and the judges are unchanged, and tests were only added. |
| `1b5d80f`: a count of starts in a run's time | No mistake found. Its test keeps the five old cases and adds two. No test sees the count get from the folder to the gateway; on four running nodes, the lock's length matched their starts. A wiped node counts from 1 again, so it can repeat its predecessor's mark, as [the entry](runs-across-shards.md) allows. |
| `3a2bad5`: the grid is entered later | Its test moves with the thresholds, from 7 links to 11, and still shows both sides of the gap between them. |
| `24afaba`, after the audit: `check` waits up to 10 s for a node to exit | Justified; only read. It is looser in time, but only for a node that has logged, during that fault, that it stops for its disk. Any other death is still reported. It changes nothing that a node runs. |

## The last checks

What a node runs has not changed since `1b5d80f`. There, 1,007,500 fresh ordering seeds and 45,500 fresh cluster seeds were clean.

**The first hour of `waybill check` was not.** Five runs of ten minutes passed, and seed 7100003 broke `recovery`: a node "stopped by
itself". It had stopped on an injected disk error, as it should. But another fault had all nodes on one core, so it had not yet exited when the
checker looked, 200 ms later. A second reader agreed that the test was wrong, and it took three tries to replace it with one as strict.

| Replacement | Verdict |
|---|---|
| `24afaba`: up to 10 s for a node that has said that it is stopping | The auditor accepted it, and another reader did not: it also excuses a slow exit with no starvation |
| `91dcc80`: look only after any starvation | Too loose: it delays every such restart, and could hide an unrelated exit |
| `d0c19e6`: look as before, and wait only for a node that has said so, while it is starved | As strict, by a further reading. That seed passes with it |

A second hour, at `24afaba` and with that seed among its six, passed: 31.6 million operations and 939 faults. Fresh clones on two cores
passed `scripts/test` in 32 minutes and the demo in 6, at `1b5d80f`.

## Linearizable reads and the cluster address

This check was made by someone who had written none of the code since `5a3a151`. The promises were taken from the README,
`promises.md`, `edge-cases.md`, `consistency.md`, `clocks.md` and `cluster-clients.md`. The audit gained go-redis's cluster client,
connections that send any key to any cluster address, a strand of wrong wall clocks, and the checks `revoked` and `resends`.

### Each promise, and its evidence

These are three runs at `b1e6a9d`, on fresh seeds 9201 to 9203, with 3, 2 and 4 shards: 156 faults and 4.8 million commands. Of those,
429,110 went through the cluster client, and 574,071 more to any cluster address. Nothing broke.

| Promise | Evidence |
|---|---|
| 1. Acknowledged means saved; nothing is evicted; a bad disk catches up first | 1,501,653 writes found at the end; 1,695,891 reads fit the final histories; all regions agree |
| 2. No item is popped twice, and every push is accounted for | 514,651 items returned; 505,337 traced; 15,816 ledger entries |
| Reads and writes are linearizable through any node, also with a minority of wall clocks wrong | 2,804,598 against real time; 603,627 items and nils; 805 histories by porcupine |
| 3, 4. One serial order, causality, pipelines in order, and the same for a `READONLY` connection | No cycle in 18,556,720 dependencies |
| 5. A minority never writes, and a cut-off node refuses reads | 322,486 writes and 37,124 reads sent to one |
| No hole in a slot or a strict pipeline, also behind `MOVED` | 677,593 writes behind a failed one |
| A write in doubt never follows a later one of its connection | 1,608 blocking pops in doubt, and the serial order |
| Nothing is half applied; `WATCH` misses no change | 247,425 transactions and pushes of several items; 1,890 watched |
| `TRYAGAIN`, `OOM` and `MOVED` mean not applied; there are no other errors | 629,680 refused writes looked for; 1,178,387 errors |
| A pipeline that begins with `TRYAGAIN` is safe to send again | 21,780 pipelines |
| `WB.ONCE` runs once, and is refused after a requeue | 9,677 repeats answered; 784 refused |
| `WB.HOLD` waits through an outage | 15,544 writes |
| Keys expire on time | 53,895 reads, none early or late |
| `SCAN` returns each lasting key once | 882 scans. Faults come so often that the cluster client's scans are mostly refused |
| An answer within 1.5 s | 1 of 305,924 took over 1.6 s: a pipeline of 16 KiB values |

A few commits earlier, at `6320208`, seeds 9101 to 9106 ran too, among them quorum reads and `FLUSHALL`. **Seeds 9102 and 9103 broke `refusals`**:
87 writes that ended in `MOVED` had been applied. In the pipeline that was traced in each, go-redis had followed the redirect, that node was killed, and the client
left the old error on all commands but the first. The recorder now clears errors before each attempt, and the judge is unchanged. Both seeds then passed,
though a seed does not repeat its timing. The guide's setting for go-redis avoids this, and now says so.

Not judged by the audit: power loss, monotonic clocks that stop, wrong clocks on most nodes, and a partition inside a region.
The bound of 1.5 s is measured and not judged, since the machine was shared. That no request can stop a shard was tried by hand.

### Can the checks fail?

Each has a planted history. These faults were also planted in real runs.

| Planted | Checks that failed |
|---|---|
| The server at `5a3a151`, whose reads were not linearizable | `real-time` (21,659 times), `porcupine`, `serial-order`, `cut-off-reads`, `expiry`, `revoked` (190) and `resends` (554) |
| All disks of a shard go back in time | `saved` (1,058), `accounted`, `values`, `real-time`, `porcupine`, `serial-order`, `late-pops` and `hold` |
| All wall clocks jump ahead by a minute | None at first, because no key lived longer than the 3.5 s that a leap takes. With keys that live 8 to 16 s, `expiry` |

An acknowledgement before the sync, and a checkpoint that keeps a spoilt slot, were planted in the node again. Each failed its test.

### Bugs in the system

| What went wrong | How it was found | Now |
|---|---|---|
| A cluster client's `SCAN` left out a shard, and `FLUSHALL` answered `OK` and left a third of the keys | Seed 9003: 3 of 652 scans | [Refused around a change](cluster-address.md#commands-that-name-no-key). A list of masters that is over 30 s out of date can still do it |
| A stand-in that had never had a cluster client did not know that a home was paused, with the same result | By hand, in a second version of that fix | Every home is always pinged |
| A long pipeline of reads was refused after 1.4 s on every attempt, with quorum reads or on a detour: 8,208 of 10,000 | Seed 9014, whose final reads never succeeded | Reads get more time while those ahead of them are being answered. That seed passes |
| A shard that started out of touch with the others, on clocks that were a day ahead, moved the whole cluster's clock. Keys expired in every shard. Two wrong clocks of twelve were enough | By hand: 3 of 11 orders of starting | Such a shard waits for most of the cluster's wall clocks, and those three orders pass. A cold start with one region down and another's clocks far behind now waits too |
| A push of 63 MiB gets its lane sealed and holds up other writes for a second. A `SET` of 16 MiB holds them up by about 0.2 s | By hand | Open, and in [the limits](../docs/reference/limits.md) |

These found nothing: 1.5 million random commands on both addresses while nodes were paused, garbage on the peer and HTTP ports, tools run against a
running node, a peer's folder copied to another node, files deleted from a folder, and `form` on one or two nodes of four.

### Tests that had been changed

| Change | Verdict |
|---|---|
| The ledger's rule for late replies | **Too loose.** It demanded an entry only in runs with no fault, and a paused node is the case that it is for. It now always does, and 600 seeds pass |
| The simulated operator, narrowed after three seeds failed | **Too loose, though only availability was lost.** With the old cases back, 118 of 7,000 seeds retired the one node that had an outdated disk, and 1 stopped three replicas until a stray disk was emptied. No safety check failed. Both are deeds again, which demand safety and the documented cure. 20,000 seeds pass |
| The same operator drops messages that were in flight to a stopped process, and replaces no machine | The first is reasonable, since connections end with their process. Without it, 19 of 7,000 seeds failed, all in progress or retirement. Without the second, 789 failed, and 12 of those in a safety check. The simulated operator knew of only one machine for each lane. It now follows replacements, and 12,000 seeds pass with them. It leaves out a replaced machine that has never booted or that faces a single peer, since only the cluster file's `generation` keeps those out (3 of 3,000 seeds failed with them), and it destroys a replaced machine before it makes a mistake with another disk. Seed 7029 found a real storm: an empty disk that heard two foundings from one lane doubled its hellos with every round trip |
| A strict pipeline's excuse for running out of time, and the scripts' timings | As strict for the new bound. The system got weaker: four changes of shard could be too many, where it took seven. A later fix won some of that back |
| A node that starts behind a lagging link may be slow by that lag | Looser, and true to `clocks.md`. The allowance outlasts the lag. Real-time order is still judged without it |
| The clock's simulator counts `earliest` only up to the time on most disks, and the order across shards only where it is claimed | Narrower, and both are in `clocks.md`. Its wrong clocks were all in one region, so it could not find the clock bug above |
| The cluster simulator waits for a leap to end before its last reads | It excuses refusals during the leap, which `clocks.md` describes |
| The test of unfinished commands | Slightly weaker: its honest large command is only queued, and no longer run |
| `detours.rs`, `tokens.rs`, and the tests of the grid and the faster commit rules | They went with their features. One case of `timeouts.rs`, a read behind a strict write, went with no replacement |
| The judges of retries, holds, repeated pops and real time; the mutation sweep; the `rejoin` script; the replica's reads; oversized requests; `heal.rs`; the passwords' tests | As strict or stricter |

## Tests that changed with order time, follow-ups and drawn features

An independent check read the changes to the simulators' judges, to `waybill check` and to existing tests since `22c94c3`. Most are as strict,
or looser only as the promises now say. These were not.

### Excuses that cover a fault of the system

| Excuse | What it covers |
|---|---|
| A late reply need not be in the ledger if its node was suspended | A client that has timed out and kept its socket loses the job without trace. Without the excuse, 12 of 400 stormy seeds with `--only --clocks --schedulers` failed, the first of them 50040. The excuse has since gone, and [the system is fixed](one-clocks-word.md#late-replies) |
| Order time may gain the length of a suspension | Keys expired early because of a minority's clocks. The excuse has since gone, though a suspended node's own stamps are not judged |
| Once most wall clocks have been wrong, any cold start ends the check of expiry for the run. Storms step them by 20 s at most, and `waybill check` never steps them around a cold start | Neither can find a cold start that takes a stale calendar, even if the clocks are right again by then. That bug is fixed, and the excuse [now holds](one-clocks-word.md#the-judge) only while calendars have yet to follow the wall clocks |
| A removed node that still runs may give errors | It got no new links, but only in the simulator. The excuse is gone |
| A scheduler's pool is kept on one node | Its jobs can be lost unlisted if the pool spans two nodes, as in seed 3115. The workload was changed, and the system was not. [Both have been put right](pools-across-nodes.md) since |
| A scene's writers have at most 40 commands unanswered | [A brake can refuse writes with no fault](short-hand-overs.md) |

### Excuses that were wider than their cause, and are now narrow

| Before | Now |
|---|---|
| Calls in an added region were held to no real-time order, so a stale read there passed | They are judged like any others. A planted read shows it |
| One suspension or small jump switched off the checks of real time between nodes, and of expiry as clients see it, for the whole run | Calls that were answered before it are judged. Later ones still are not, even with quorum reads |
| Order time could gain the sum of all nodes' errors, from the first suspension on | It may gain one node's. A suspension counts only once some node has been without the time |
| A removed shard counted as a cold start that never ended | It does not count |
| A jump of a monotonic clock excused an unlisted late reply and an old list of keys | Only a suspension does |
| With scripts in a run, any command that adds data could claim an `OOM`, even in the middle of a transaction | Only a script can |
| Any move excused listing a follow-up's items | Only one of their slot does |
| A cluster client's `PUBLISH` could be refused with no fault | It can only after a `MOVED` on its connection |

No seed failed for these narrower rules, in 150 stormy ones with `--clocks --resizing` and 300 default ones. The sweeps did find runs that never recovered.
In seeds 50339, 51095 and 52118, nodes waited for ever for voters that a suspension had left seconds apart, which has been fixed. Two were still open:

- In `--only --resizing --clocks --weather stormy --replay 52134`, the founding shards end 13 s ahead of an added one, which never serves. One of two founders has a clock that jumps.
- In default seed 53222, the simulated operator seems to restart a removed node each time before it can give it the new cluster file. It did, and no longer does.

A second check read the changes that followed. It rejected one, which let a jump of a node's clock shorten the cut of a pipeline. That was
taken back, and [the gateway was fixed](waiting-writes.md).

## An independent record of the same changes

Someone who wrote none of this code listed the promises from the documents, and wrote a recorder and a checker for them. It covers jobs and the ledger,
schedulers, expiry, `WB.ONCE`, reads, pipelines, subscribers and large writes, and caught all 20 errors that were planted in a record. Its first 11 runs had 1.86 million commands,
48 kills, 46 cuts, 25 pauses, 12 wiped disks, 23 polite stops, 140 jumps of clocks, 79 moves and 4 resizes. They broke no promise. Two alarms were the recorder's
own fault, and one more run was torn down before its verdict. Aimed attacks found two bugs, which are fixed:

- A cold start could take the calendar of a shard that had missed a step of the wall clocks. Every key with a TTL then expired, and `WB.ONCE` repeated.
- Four of 37 ways to remove and return an item gave it no receipt.

It was repeated at `2bb0fac`, after the last fix, and every promise held. It did not test time bounds, hostile scripts or subscribers, added regions or TLS.

## What these changes cost

`22c94c3` and `5097ed4` took turns, three times each, in `scripts/measure local` on a 32-core VM. The peak and `mixed` ran for 10 s. Each figure is the worst region's
p99 in ms. The host was unsteady, so these show no slowdown and cannot rule out a small one.

| | Before | After |
|---|---|---|
| `open`, pops | 155, 158, 158 | 155, 156, 155 |
| `peak`, pops | 929, 866, 182; the first two refused some | 281, 658, 180 |
| `mixed`, reads | 11, 33, 11 | 48, 12, 3.1 |
| `mixed`, cores that the host withheld | 3.8, 4.4, 3.7 | 8.3, 0.2, 0.5 |

## Tests that changed with witnesses, pools and the simulated host

An independent check read the changes to judges, workloads and fault tests since `c475b46`. Most are as strict or stricter, or mend a judge that was wrong.

### Excuses for faults that remain

| Excuse | Verdict |
|---|---|
| A scheduler's push to another node "left no trace" | It covers two real losses, and [the argument](pools-across-nodes.md#what-nothing-can-tell) covers neither: the node knows that a peer has stopped or is lost. To list every follow-up then would cost entries at each clean restart, and for each busy scheduler in an outage. Both have since [been fixed](pools-across-nodes.md#a-stopped-node-is-a-lost-node), and the excuse is gone |
| A hidden jump may put its own node ahead | It covers an early expiry by a minority's clock, against the promise. The entry says rightly that an exact rule exists and what it would cost. It was a known bug already |
| A jump of both clocks, or a suspension, while half of the wall clocks are off the calendar | That is no minority, so it is outside the promise. But a step of all wall clocks by 100 ms is enough, and the excuse then ends the check of expiry for the run. It is now a known bug, and has not been narrowed |

The arguments that no node can find [the end of a pipeline](cutting-one-pipeline.md#a-connection-that-never-pauses), or tell [a cluster that has gone back as a whole](asking-every-shard.md#what-no-system-could-tell)
from one that lost power, are right. The promise of one owner names an operator's mistakes, though, so the second is now listed too.

### Tests that had become weaker, and are strict again

| Before | Now |
|---|---|
| One push of any age on the removal's connection excused all its unlisted jobs, even with no fault | It takes a fault, and as many pushes as items while the follow-up can have lasted |
| The scene of a failed push had gone from four shards to three | It plays on both |
| A scene that wants a calendar's step in a checkpoint relied on a timer that had gone | It fills the log, and demands the checkpoints |
| Checkpoints were made quick in every run's last reads | They are only beside a small log |
| `waybill check` excused an early expiry when nodes started by a minority of wrong clocks, which the audit did not | It excuses only a late one |

Two changes of timing were accepted. A cold start that waits 5 s for its disks by design has a second more. A write that races a restart is sent 200 ms later, since its `TRYAGAIN` was allowed, and that scene still fails without its rule.

## Before the audit was removed

An independent check compared the audit's 64 planted histories with those of `waybill check`. Each breach has a counterpart that is caught, and whose sound twin passes. The audit had also caught three plants in real runs:

| Planted | `waybill check` |
|---|---|
| The server at `5a3a151`, built again and recorded for 15 s with no fault | `linearizable`, `serial-order`, `session`, `causal`, `ledger` and `expiry` broke. Reads in a cut and invited resends need faults, and were shown only by planted histories |
| All disks of a shard go back in time | Ten verdicts broke, `saved` and `accounted` among them |
| All wall clocks jump ahead | Not repeated, since that no longer ends a key. `clock-step` injects it, and excuses no expiry |

One rule did not move, though no planted bug needed it: a write that is acknowledged while two of four replicas are killed or paused is no breach in itself. `waybill check` judges a minority only under cuts.

## Tests that changed with overload and the transport

An independent check read every change to an existing fault test, judge, limit, workload and draw since `b738d7e3`.

### Eased where the system was at fault

| Change | With the old test | Now |
|---|---|---|
| The scene of late pops went from links of 1 MB/s to 8 | It failed at that very commit, and still does: 10 pops come after 2.06 s. At 0.7 and 0.5 MB/s it is 18 and 11, and from 1.5 up none | A known bug, with the old workload as an ignored test. The scene also runs at 2 MB/s |
| The model of BBR halves its window for one round in eight, which Linux does not | Without that, our added median is 464 ms against a limit of 80. Its p99 of 896 ms matches the 891 [beside Linux's own](congestion.md) | A known bug already. Both models are rivals, and the harsher is held to the rates alone |
| The scenes' schedulers push the job's own bytes, which a node can recognise | A crash lists 6 jobs, and not 1 | A known bug. It came with the cure for two losses. A quarter of the seeds' follow-ups still push opaque items |

### Looser than they needed to be, and tightened

| Was | Now |
|---|---|
| A suspension was known to the kernel if it struck half of the nodes that were up, so also a true minority beside crashed nodes | Only if it strikes more than half of the members |
| Any long pipeline had 0.5 s a call, even if it stood still | 75 s, and more only where writes are uploads and it has had two answers a second |
| Any move had another 25 s if its copy had advanced, which could hide a stall such as seed 122's | Only in runs with large values |
| Order time might lose a step back while no node was up at all | Some node must be up, and all paused |
| A blocking pop at another node, or a write whose connection had long ended, excused an entry in doubt | Neither does |
| A stop of any earlier boot of a node excused an unanswered push | Only that boot's does |
| Default seeds with finite nodes checked invariants after 3% of their steps | After every step, except during a shortage |
| The scenes of packets had been shortened, and no longer ended with the judge | Both are back |
| The write window's tests skipped their first 30 s | 5 s |
| The scene of a late *take* gained a cut, and that of many loaders had other links | Each plays both ways |
| The test of detours went from the p90 to the median | It also bounds the p90 once the lane is sealed. Before that, the detour raises the slowest read from 0.52 to 0.88 s |

### Accepted

The old test was wrong, or the rule that it tested had changed by design, in these: the calendar of a replica that replays, a shard's hosts by the node's own file, a backlog that ends with its shortage,
a starved gateway's last turn, closing a shard before its removal, redirects in two writes, repeated reads, the break between two envelopes, the stripes of a rebuild, slots that are given and taken back between two looks, and the assembly of two envelopes.

### What remains looser

- Most of a cluster that is frozen without its kernels' knowledge is never drawn. It is a known bug.
- A starved gateway counts as paused for its whole shortage, and a hole may hide in 52 ms there, against 12 elsewhere. A node now looks for input just before it writes an error, so that allowance may be needless. We have not tried without it.
- Needless entries in doubt are excused while a node is away and for 7 s after, unless all items were sighted, and beside a write that waits 0.9 s at another node. Loss is judged more strictly than before.
- A move of large values has no fixed limit while its taker gains 128 KiB in each 25 s.
- Beside a small log, the last reads wait a second and for all lanes. That passes seed 11028247 with the system unchanged, and its cause is an untraced known bug.
- A pause during a cold start lets order time trail by its whole length, though the seed needed 14 ms. Lives then last longer, and none ends early.
- The clock's simulator counts a stranded node's `earliest` only up to the disks of the moment when its shard lost the time. Such a node has no `latest` and serves nobody. We read this change and did not test it.
- A saturated write window may take 450 ms for a commit, where it had 410.
- Three bounds in `read_load.rs` were set after the fixed system had been seen. Their author reports that all three fail on the old code.

Two tests of rebuilds prepared their data with 4 MB writes and no hold, and one got `UNKNOWN` on a machine with a load of 110. `34e5e5bc` holds those writes. An independent check found that the
preparation had asserted a timing, and that the tests are as strict about rebuilds as before.

## An independent record of clients, at `165d135f`

Someone who had written none of the code listed the documents' promises, and recorded clients with a checker of their own, which caught 14 of 14 planted records. Two shards ran for 309 s at 1% loss with bursts,
through 11 kills, 11 pauses, 15 cuts, 3 wipes, 5 spells of blocked UDP, 3 slot moves and 2 surges. No promise was broken in 5.5 million operations, of which 2.3 million were overlapping reads. All 264,094 acknowledged jobs were
accounted for. Builds from the 40 minutes before passed another 20 million operations, and only those met overlapping faults.

It did not check power loss, wrong clocks, expiry, memory limits, pub/sub, old disks, restores, receipts of scripts, cluster clients or TLS.
