# 56. The judges allow more than the promises do

**Fixed in the simulator.** `waybill check` keeps the allowances that are listed at the end.

**How it showed.** `waybill check` counted answers that broke the 1.5 s, and never failed a run for them. It never suspended a node, and never asked that a late reply is in the ledger.
In a stormy run the simulator accepted any `TRYAGAIN` or `UNKNOWN`, even before the first fault, and its scripted scenes had no witnesses.

**Cause.** Allowances were added after failing runs, where the system should have been fixed.

**Fix.** `waybill check` has the verdict [`answer-time`](../../docs/internals/testing.md#the-verdicts), which takes the kernel's word for how long a node was kept from running. It asks that a late pop's item is in the ledger, and draws
`suspend`, `freeze` and `clock-nudge`. A held write may no longer fail for a bad disk or an overload, on the cluster address, or in a pipeline of one shard. After an earlier failure it may fail only with the error that says so,
and one such refusal no longer excuses the next. No key may go early under `clock-all`.

In the simulator, scenes and drills have witnesses, and a storm excuses nothing before its first fault. Every failed write is held against its hold. A hole counts if any error of its connection is under a second old.
Wrong wall clocks and one suspension no longer end the judging of real time: that takes half of the monotonic clocks.

**Cost.** None for a node. The drills in CI run twice, with witnesses and without. A busy machine blunts `answer-time`: at a load of 245 on 32 cores, nodes were held up for about a fifth of a wait.

**Test.** `crates/check/tests/planted.rs` and `crates/sim/tests/cluster/planted.rs` plant a flaw for each. Real nodes whose monotonic clocks were slowed, so that they answered after 2.1 s, broke `answer-time`.

**An independent check** found three allowances that were wider than they had to be.

- `expiry` excused any late key under `suspend`, `freeze` and `clock-nudge`. The first two no longer lengthen a life, in the simulator or on real processes, and excuse nothing now.
- Before a storm's first fault, one `UNKNOWN` of any repeated `WB.ONCE` excused every later error of its connection. Now only a blocked attempt that is taken over may get one, and only the writes that it cuts off may fail.
- The scenes on narrow links ran without witnesses. They now run both ways, and so do the sound twins of the scenes from which a rule is taken out.

It found no way for `answer-time` or `hold` to fail a sound cluster. At a load of 150 to 300 on 32 cores, no node that was not stopped was silent for 1.5 s in the records that it read.
At a load of 380, short runs failed as `UNTESTED` because no scan had ended. A scan that has begun now goes on after the run, and is judged.

**Later,** each fault came to excuse only what it can have caused. Until then, a storm's first fault excused every later error, wait and dropped subscriber.

- The simulator records when each fault was in force and whom it struck, and [holds errors, waits, hand-overs and dropped subscribers against that](../../docs/internals/testing.md#the-judge). A sound node with a sound majority may refuse nothing.
- A life may be put off, or end late under wrong clocks, only by the time that faults have lasted. A calendar may be only as far ahead as half of the wall clocks have been in the last minute.
- In `waybill check`, a failed reply gives the writes behind it no more time. Its clients stopped watching a key 0.5 s after its time, so no later end could be seen. So the limit of 0.5 s under `clock-nudge` could never be broken. They now watch until it goes, and that limit holds, apart from outages. A key whose slot has moved too, or that lives under `clock-all`, gets the 2 s of a leap.

`crates/sim/tests/cluster/excuses.rs` plants a flaw for each rule of the simulator, with faults that do and do not explain it. The calendar's is in `timekeeping.rs`.
The stricter judge found two things that the documents did not say, and no wrong answer. A jump of a node's monotonic clock drops its subscribers at once. For some seconds after a fault, a hand-over can take 0.6 s, which is [an open bug](57-errors-and-stalls.md#what-is-open).

**An independent check** of that found two mistakes in the simulator's new rules, and mended both. Two kinds of refusal were excused even before a run's first fault, which was wider than before.
And a life could not be put off for a fault that the envelope before its write had waited out too (seed 17500222).

**A stale `READONLY` read** was accepted at any time in a run with any fault. It now needs a fault in the last 3 s, or a lane that one has closed and that has not opened again.
See `a_stale_read_long_after_the_last_fault_is_named`.

**Six false alarms** came from rules that were wrong. In each the system was right, and each new rule has a test with a flaw that it must still name.

| Seed | What happened | The rule now |
|---|---|---|
| 17600598 at `73ade058` | A watched key expired between `WATCH` and the `GET` behind it | An abort may be for an expiry if the `WATCH` was sent before the key ended. With no fault, it must have been sent before the key's time was up |
| 17600079 at `73ade058`, 18000263 at `aef93c37` | Half of a shard's wall clocks overstated an outage, and a late write's life got that time back | A put-off may include what those clocks gained during a fault, since the write was last vouched for. An earlier attempt allowed all that they had ever gained, and hid a planted flaw |
| Stormy 18100021 at `aef93c37`, with `--only --clocks --pubsub` | A shard took 3.1 s to start after a power loss, so a write came 3.2 s late | For a put-off, a fault lasts until the lanes that it closed in that shard are open |
| Stormy 2107, in [bug 17](17-lives-ended-early.md) | A lone node was joined as it started, with every wall clock 2 s ahead | Its lanes' first readings are held against the date of its last envelope, as the shard holds them |
| 18000253 at `aef93c37`, and calm 16 at `73ade058` with `--only --moves --redirects` | An `EXEC` could not tell whether a watched key had changed, and a job that its connection had just taken was put in doubt | That error counts as a failed write, of its own connection alone |
| 18000603 at `aef93c37` | A node of three restarted while another was out of reach, and refused a read 3.1 s later | A restarted node counts as away while [too few peers](../../docs/reference/recovery.md#restarting-while-a-region-is-down) are in its reach for it to start. Seeds 18100001 and 18100292 showed that a stalled peer is out of reach too |

**Short runs of `waybill check` ended as `UNTESTED` on busy machines**, and so failed tests now and then. They lacked a commit under `WATCH`, a read of a deleted key, or 50 writes in a region.
The clients now [go on until they have the evidence](../../docs/internals/testing.md#the-verdicts), and no verdict needs less. A cut in which no `READONLY` read is answered still leaves a run untested. That was seen once, at a load of 260 on 32 cores.

**An independent check** reviewed each of these changes, and the others that were made to fault tests with them. It tightened four.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| An abort for an expiry | Yes | Not at first: any earlier fault excused an abort for a key that was due and not yet removed. That now takes wrong clocks, or a fault during the key's life |
| A put-off lasts until lanes open | Yes | Not at first: a lane that opened however late excused as long a put-off. It now adds 3 s at most. One that never opens adds nothing, and errors are not excused this way at all |
| A put-off by overstated time, and a lone node's first readings | Yes | Yes. Both apply only once half of the clocks have been wrong, and by the amount that they were |
| An undecided `EXEC` | Yes | Yes. It is as narrow as the error |
| A node that lacks the peers to start | Yes | Yes. The excuse rests on the simulator's own cuts, crashes and stalls, and ends with them. A node that was kept from starting by a cause that the rule did not know was named |
| Stale reads | It was too lax | It is stricter |
| A put-off of a slot that is given and taken back | It had to follow the system | Yes. Answers are still compared exactly |
| The clients of `waybill check` go on | Yes, it asserted a speed | For every breach, yes. But a cluster that is merely far too slow no longer ends as `UNTESTED`, and the extra evidence is gathered with no fault |
| `disks::` asks again after a refused read | Yes, a starved node must refuse | Not at first: it retried any `TRYAGAIN`. Now it retries only a read that nobody could vouch for. Every value is still compared |
| `disks::` holds some writes, and waits for an eighth of a copy | Yes. It ignored an `UNKNOWN`, and assumed a rate | Yes. A copy that starts over still fails |
| A patient client waits for 90 s | Only for six writes of 4 MB, before any fault | No, it would have hidden a stall of 30 to 60 s in any such test. Only those six writes keep the 90 s |
| The bulk load of bug 57 is tried at twelve moments | Yes, it rested on one | It is stricter |
| `EXECABORT` after a shard has been down | No. The system changed, to [miss no change](new-needless-abort-drops-a-job.md) | For answers, yes. The error is excused a little widely: whenever two replicas of any shard were restarting at once |
| Refusals behind a redirect may last until the connection is idle | No. The system changed, to close a [hole](13-hole-in-a-pipeline.md) | **No.** A busy connection may be refused for 41 s with no fault, where 1.25 s was the limit. That is the cost of that fix. After a polite stop the limit is 1.25 s again |

## The simulator's last allowances

| It allowed | Now | Test |
|---|---|---|
| A stale `READONLY` read during a fault anywhere | The fault must be among the replicas of a shard that has owned one of its keys | `a_stale_read_is_named_if_the_only_fault_has_struck_another_shard` |
| Any refusal or wait in a run with tiny outboxes | Only at a node whose outbox is full. An idle node's stays full until its next batch. | `a_tiny_outbox_excuses_only_the_node_that_has_filled_it` |
| Any refusal or wait while a node or lane was out, once half of the clocks had been wrong | A node with no usable time counts as struck, and the usual rule about majorities applies | `clocks_that_were_once_wrong_excuse_nothing_at_a_node_that_knows_the_time` |
| Any calendar until the end of the run, once order time may have leapt | Calendars are judged again as soon as all are right | `calendars_are_judged_again_once_they_have_made_up_for_a_leap` |
| No judged fault lasted as long as a `WB.ONCE` id or the longest hold | A scene has a cut of over 30 minutes. Seeds still draw none, since one costs as much as a whole seed. | `a_cut_that_outlasts_the_longest_hold_breaks_no_promise` |
| Any time for a read with no fault, and 41 s of refusals after a heal | [Limits that follow from the plan](../judging-answer-times.md) | `answer_times.rs` |

We had thought that the first needed a record of which replica answered. Any replica of the key's shard may answer, so the shard is enough.
The long cut found one mistake, in the judge: it forgot that a node's oscillator may be 90 ppm slow, which is 162 ms in a hold of 30 minutes.

## What is open

- `waybill check` does not ask which fault explains an error, or the disconnection of a subscriber. It cannot see a slow disk on a shared machine, so such a rule would fail sound runs there.
- `waybill check` lets a key that is set during a `clock-nudge` go 0.5 s late, or 2 s if its slot has moved, which is [bug 17](17-lives-ended-early.md). Any other key that a hand-over makes late breaks `expiry`, as it should.
  Three runs with moves at a load of 160 on 32 cores broke it so, or would have with the lower limit.
