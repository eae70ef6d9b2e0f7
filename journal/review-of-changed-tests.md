# An independent check of the tests that changed since `da9cfe78`

The redesigns of expiry, pipelines and the ledger retired many tests. An independent check read the changes to tests and judges, checked the arguments for what cannot be fixed,
and tried ordinary operations on real processes. It found no lost or repeated job. It found three judges that had become too lenient, one test that depended on the date,
and [four things that are now weaker](#what-is-weaker-than-it-was).

It compared the names and bodies of all 1,669 Rust tests of `da9cfe78` with their successors, and did not rely on the authors' lists. Those lists missed only one change of note:
a cluster client that never pauses sends 800 commands and not 7,500, which is right now that refusals do not last for 21 s.

## What was tightened

| Check | What was wrong | Now |
|---|---|---|
| `waybill check`, pipelines that come in pieces | A hole was excused if the answer took 250 ms. Every error now waits that long, so nearly all were | One that left within 100 ms is judged |
| The simulator's answer time | A line at any shard gave every write of its node more time | Only a shard for which the connection waits does |
| The simulator's judge of `waybill lost` | One job that could not be traced excused any number. A gap in any shard excused an old take in every shard | Unnamed jobs are counted, and the take's own record must be gone |
| `disks::upgrade` | All three tests failed with the clock 400 days back, since dates follow the calendar. One also waited at most 90 s for another's fixed ports | They pass on two cores with the date a day or 400 days back, or 400 ahead. Each fixed range has one test, and lies below the ports that others draw |
| A leap of order time that one replica saw | Its successor allowed an end 25 ms early, and so passed while the bug showed | Longer leaps get the usual 5 ms. The short one is a known bug again |
| The two limits on late replies | They did not show that the job is in the history | They do |
| Holes on the cluster address | Their tests went with `MOVED` | `cuts::so_is_that_of_a_cluster_client` |

The judge's allowance for a removed shard is otherwise right: `waybill lost` says from when its verdict holds. But that shard's history is gone, so run the command before `remove-shards`.

Three checks were loosened after they had failed, and were accepted.

- On machines of limited speed, a life may be put off with no fault if its write truly took that long. It then still ends within its length of its reply.
- A long request has only the bound of 1.5 s, and on such machines it holds others up as a large value does.
- `overload::each_limit_binds` measures seconds 6 to 8, and not second 2. It tests the simulator's capacities and no promise. Why its rate now settles more slowly is not traced.

The rule `GapsStopReads` has no test that takes it out.

## The known bugs of `da9cfe78` about a lost job or a wrong answer

| Bug | Tests | Outcome |
|---|---|---|
| 2 | 4 | Both about consumers pass. The flood is `the_entries_of_level_1_all_outlast_it`. The copied job must now be named by `waybill lost`, in `a_job_that_is_dropped_where_its_node_cannot_see_it_raises_no_alarm` |
| 11, 22, 45, 56 | 4 | They pass |
| 13, holes | 3 | They pass under `STRICT`, with the same bytes and pauses, as do the other tests of holes in `cuts.rs` and the simulator's two of clock jumps |
| 13, refusals | 1 | `fences::a_write_is_refused_if_and_only_if_it_comes_before_the_error_leaves` |
| 13, a go-redis too old to greet | 1 | Retired, since that version repeats no pipeline |
| 13 and two without a number, behind a redirect | 8 | Retired with `MOVED`, which every judge now rejects |
| 15 | 2 | They were about refusals that are gone. `shares.rs` and `cluster_address.rs` demand whole scans |
| 16 | 2 | One passes, and one is the limit |
| 17 | 19 | 13 pass, and two are limits. Three that fed grants have successors with the same claims. The short leap is still open below 25 ms |
| 19, 21 | 4 | Limits, as below |

The others, of bugs 20, 46, 54 and 57 and one about a hold, concern errors, delays, or jobs that are in the ledger.

## Reproductions that looked in the ledger

Eleven reproductions lost a scheduler's job on real processes, by a dead or cut-off node, `max_clients`, a dead pooled connection, a stalled thread, a blocked or rejected push, or a flood.
The check ran each with its fault unchanged, and demanded that `waybill lost` name the lost jobs. It did in all eleven. The two reproductions of holes pass with `WB.WRITES STRICT` as their only change.
Two more, of a twin, have no successor as strict.

## What is weaker than it was

- **A twin hides a lost job.** If another producer pushes a byte-identical job, `waybill lost` takes it for the delivery, where the ledger used to list the take. The shards get the same commands
  from a scheduler that pushes on another connection, so no verdict can be exact. The take is in the history, and ids avoid it. The test is `limit_an_equal_job_from_another_producer_passes_for_the_lost_one_unless_jobs_have_ids`.
- **`DBSIZE` and `FLUSHALL` over an old list of masters** left out a missing master, where they used to be refused. They are refused again where a node sees [a sign of the old list](keepers.md). Without one they act as in Redis Cluster.
- **Three lives end later**, by an outage or a restart, and one ends earlier: a lone node now counts its wall clock's gain at once, where it could be put right until the first write. Each is within a limit of bug 17.
- **With four regions, a disk at a new address waits for all three peers**, as do two new machines at once. So a cluster that moves to new addresses while a region is missing needs `take-over`.

## The arguments for what cannot be fixed

| Case | Verdict |
|---|---|
| A local read in a region that was frozen whole | Sound. A lease cannot help, as the clocks that would end it stood still |
| A late reply when every clock stood still | Sound |
| The same when a majority stood still and the rest were down | The same case: every clock that was running stood still. To wait for the absent ones would list every pop of every outage |
| A freeze that undoes a jump | Sound, but **another case**, since the other nodes' clocks ran. It is a request that was delayed before it reached its node's kernel, as a paused VM's are. No node sees that, and TCP's back-off leaves no time after a pause beyond which pops would be safe. It needs its own line among the assumptions |
| Half of the wall clocks gain across an outage | Sound if the machines rebooted. **If only the processes restarted there is a way out:** the kernel's boot id and `CLOCK_BOOTTIME` outlive them, and would measure the outage. That is not built |
| The date of a key that one surviving disk had in time | Sound. The two runs are both tests, and the life errs on the long side |
| Every shard in reach is put back | Sound |
| A former holder in a shard of two | Sound, and narrower than stated. On real processes a job was popped twice only if the node that lost its disk also got the old cluster file back. With the current file it refuses the former holder |
| A copy of the whole shard | Sound. By the same refusal, it needs the old file on the node with the old disk |
| Two machines with one address and generation | A price and no limit: every empty disk could bid, and then none could be mended while a region is down. A Kubernetes pod keeps its name, so one that is force-deleted and given a new volume is this case unless its generation is raised |

## Operations that were tried

**Machines and disks.** With three, four and five regions: replacing a dead and a running machine, at the old address too, with the generation forgotten, with `form` run by mistake, with kills during the start, and across a power cut;
moving one disk or all to new addresses; and `recover` onto new machines. With four and five, lost disks and `take-over` while a region was down. With four, two lost disks, and an upgrade after replacements. Every list stayed whole,
and the only waits were those named above. With three and five regions, a former holder beside a lost disk and an old file served nothing. With four, a `take-over` on a false word popped a job twice, as its warning says, and again only with the old file.
A node is known by the text of its peer address, so a container or pod whose name resolves to a new IP address is not a new machine.

Two new machines that waited for each other were each told to bring the other back. The advice now names that case.

**The upgrade.** Eleven folders of `waybill local` and `waybill serve` ran the released program under short TTLs, locks, scripts, blocked pops and `WB.ONCE`, with entries in the ledger. Nine were killed and two stopped.
Some had a region cut off or far behind, and two moved to other ports. The new program was killed three times as it started, and then ran. No job was lost or popped twice, no lock ended early or more than a millisecond late,
every `WB.ONCE` repeated its reply, and the scripts and the ledger were whole.

# A second check, after returns, pairs and the settling of lives

Another independent check read every change to an existing test, judge, seed or limit from `3cf0a347` to `52405c3a`, but for the frozen replies and most unit tests beside the code. It went by the diff and by the names of the tests that had gone, and not by the authors' lists.
It also read four changes for ways to lose a job. It ran only the tests and seeds that bear on what it tightened, so the other verdicts rest on reading.

## What it found

| Where | What was wrong | Now |
|---|---|---|
| Runs of pops | They gave every receipt the left end, so the undelivered item of an `RPOP` went back behind the whole queue. Runs and returns were written side by side, and the simulator's clients pop only on the left | `returning::so_do_those_that_a_run_of_pops_took` showed it, and passes |
| The same | A run could follow a push that had woken a waiter, and the history would name that waiter's node for its pops. That needs a waiter which leaves the list in place, such as `BLMOVE q q` | No run follows a waking. It has no test |
| `lives::nor_do_three_fast_nodes_of_twelve` | It had begun to fail, and was marked as a known bug. Three nodes of twelve are a minority, which the promises cover | The stopwatch is mended, and the scene passes unchanged |
| The judge of lives | It accepted a put-off with no fault on every plan, and of any length if the write was not in its model | Only with limited machines or links, large values or a long batch interval. With unlimited machines, an unknown write's is bounded too. A planted test shows the first |
| The ordering judge | It took an envelope's own word that two disks may save it, so pairs that came on by mistake under a majority's rule would have passed | Such an envelope is a breach there. The cluster simulator has no such check |
| `short_life_follows_a_freeze` | Its two lone writes had become one transaction, since `EXISTS` could not tell a missing life from a missing mark | It runs both forms, and reads with `MGET` |

## What is looser, and was accepted

| Change | Why it holds, and what it costs |
|---|---|
| The 1.5 s of a long script count from its last deferral, for up to 10 s | **This is a changed promise.** Each deferral is a commit, so a script whose shard stops is still answered in 1.5 s. The judge goes by the node and not the call, which is exact enough while one client sends such scripts |
| A life may count from its settling, if too few replicas are left that had its write | It is the stated limit, and under pairs one absent replica is enough. A replica that is 500 ms behind counts as absent. It excuses only a late end |
| Dates may move forward by 51 ms and the spread of the wall clocks, near a fault | The price of ending no life 25 ms early. The bound is for each envelope, and only the 3 s on late ends bounds their sum |
| A put-off may include what order time has gained, once most clocks have overstated | It holds for the rest of that run, and excuses only a late end |
| A presumed life is not held against an early end until its put-off | Such a life no longer ends by the age. Real lives are judged as before, so that rule now rests on them and on its scenes |
| `Scene::end` waits 500 ms | It was raised twice after failures. But the test was wrong: it closed hundreds of connections, and timed a call in that instant as calm. Recovery from load is timed in each scene's own spans. A stall of under 500 ms just after the load is no longer seen |
| A start that is tied to a dead or stray peer may wait | The judges take the replica's word for the tie, and one tie excuses every waiting machine of that step. `sim/tests/pairs.rs` bounds ties from outside, but only in its scenes |
| 105 ms for ap under pairs, where it was 104 | No fault test. The tick costs 2 ms there under either rule, and the target is 110 |
| The judges of returned items | The simulator's is exact. `waybill check` and the audit allow one return for each unanswered pop, which is all that a client can know. Those of a pop with no reply never lapse |
| A pending entry accounts for a job, in the trial of libraries | It must still be in its stream. The trial does not wait for it to be claimed. Docket passes only with a longer block than its default, which its page says |
| A new machine counts as away while it lacks one of its three peers | The manual already said that it waits for them. It holds only for a raised generation on a disk that has never started |
| The resizing tests fill their keys through a strict pipeline | That is their set-up, and their faults and checks are unchanged. The overlapped pipeline got `TRYAGAIN` in 2 runs of 30 on a busy machine, as a sealed lane allows. **Whether one thread makes such seals likelier is not known** |
| The comparisons with Redis 7.0 leave out what level 2 adds | They are made with 8.8, but only where that is installed. Elsewhere those tests pass with a notice |
| Twice the load no longer refuses pops | The new sign of overload is as good, but other scenes must now cover those refusals |

These are as strict as before, or stricter: the simulator's dial, which now has the node's own timeouts; the scenes of a failing write; the reads of a cut-off region in `heal.rs`, which now go by their sending too; the tests of suspensions, rationing, recalls and repayments;
`writer_outruns_the_copy`; and the listing of a recalled item after a restart, which only adds a test. The tests of gossip and of the proposer went with their mechanisms.
The dates of `disks::upgrade` keep their bounds on a machine whose date is after the archives'. On an earlier one, a life could be ten minutes short unnoticed.

## The other three changes

Reading found no way to lose a job or to pop one twice in these.

- **Returns.** An entry returns only if its gateway never began to send the reply, and one op removes it and pushes its item. A taker ignores a late entry that it has had, so a repeated step brings no second return.
- **The last word** is renewed before its envelope can be polled, the filler that names partners included. Taking it closes the page in one step.
- **Witnesses and one thread.** The trip that is added to a far witness's time assumes what the clocks do already: each direction takes half of the least RTT. A wrong trip matters only beside an unnoticed jump.
  A gateway notes a poll of its clients only when it makes one, so input that gathers is not taken for silence. A part changes threads only under its own lock. The simulator does not run that loop.

## What that check left out

These were read afterwards, and not independently.

- The frozen logs of level 1 are unchanged. Those of level 2, which is unreleased, were recorded again where their scenes or rules changed. Their replies were only sampled.
- The three tests of recalls that left `listing.rs` are in `recalling.rs`, with more cases.
- `state_machine.rs` now runs at this build's level in place of level 1. It no longer asserts that a move which has moved an item is not blocked, since that field is gone.
- In the unit tests of lives, one expected life went from 8,028 to 7,998 ms with the new settling.
- `may_lack_second_witness` counts no replica as gone where it finds more than there are regions. That overflowed before, and none gone is its strictest case.

# A third check, after eviction, tracking and requests across shards

An independent check read the changes to existing tests and judges from `090aba2f` to `c371b5d7`. It ran nothing. Level 1's frozen files are unchanged.

## Looser, with no changed promise to allow it

| Change | What it now lets pass |
|---|---|
| `contract`, `service` | A write to held keys, or any `FLUSHALL`, has up to 10 s more than 1.5 s. Any deferral at its node counts, even another client's. Held keys may wait for their deciding shard, but this is a wait for rivals, which the audit still reports under P26 |
| `latency`, a half-closed connection | 500 ms more behind a pop, added after seed 51000099 failed. The wait is deliberate, and now in the manual |
| `latency`, others | Every watched transaction has 500 ms and a commit more, rival or not. Every lone pop or `SET NX` has a read more, though a busy list is never tried. A call behind `FLUSHALL` counts from its reply |
| `lives::may_queue_writes` | With local reads or two nodes, a life may be put off with no fault, up to its commit |
| `admission::at_twice_its_load…` | After it failed, checkpoints were moved out of the span that times recovery. That they were the cause is inferred |
| `scripts/check-proxy` | Without the drop-in, a swallowed job need no longer reach the ledger. That takes 15 minutes, a known issue. A slow reader must now be spared |
| `recalling`, a removal older than every mark | It must be listed, so a settled job can be listed again, against "each once". That is a known issue, and the test no longer has that case |
| `holds::and_as_any_floor…` | The same error may take 350 ms, and not 100. No promise is at stake |

## Looser, as a changed promise allows

| Change | Remark |
|---|---|
| The simulator's `messages`, and `audit/pubsub.go` | A shard that is down. **Both go further than that.** Neither asks whether the message's own shard was out. The audit drops every check of order near a fault of a second at the subscriber's node, even within one shard |
| `latency` and `pipelines` for held keys; `guarantees::collections_in…`; `audit/twins.go` | Requests across slots. The new workload sends plain writes to held keys singly, since a pipeline of them can be cut with no fault |
| The model's evictions | Only named strings, and no lock |

## As strict, or stricter

- **Writes that change nothing**, in the simulator, `waybill check` and the audit. They are judged as reads that may never be stale, and so have a read's second after a cut.
- **Lives.** `check_starts` is new, so `gap_at` loosens nothing older. The allowances of 50 and 25 ms are gone. The unit tests and frozen replies of an unsettled life follow the new rule, and `timed_lives` guards against early ends.
- **Tests that were wrong.** `nearest` wrote while two of four were down. The audit's cluster clients could send nothing in another database.
- **Mutations**, in `mutations.rs`, `freezes`, `pipelines` and `overtaken_fetch`. The scripted intact runs remain. But `assert_clients_notice` plays its control without local reads, so it no longer isolates three more of its flaws.
- The tests of lists of masters, `history::lost`, likenesses, `catch_up`, imports, footprints, late reads, layers, leases, the examples, the simulator's other workloads, and the examples of commands that are lacking.
- The comparisons with Redis leave out only new commands and options, and a `BITCOUNT` with no end inside `MULTI`, which `refusing.rs` covers. `guarantees` orders its waiters by `INCR`, since `DEL` may now be a read. `read_load` was loosened, and `ba15ce22` put it back.

## Caveats that the promises gained without such a ground

- The 1.5 s does not hold for a write that "is taking turns with others at held keys".
- A TTL can be 25 ms short if a node and its witness freeze together.
- A read inside `MULTI` is safe from such a freeze only on a connection that does not track keys.

`clients.unique_pushes` and `notify-keyspace-events` are off by default. Their code does not say why, when to turn them on, or which entry here explains them.

Not read: the frozen binary files, the frozen replies of `tables` and of nine families of commands, and most new tests and judges.

# A fourth check, before release 0.2

An independent check read the changes to existing tests, judges and frozen replies from `048ccc53` to `dd9d8d11`. It ran nothing. Level 1's frozen files are unchanged, and no change that it read hides a lost or repeated job.

## Looser, with no changed promise to allow it

| Change | What it now lets pass |
|---|---|
| Level 2's `request-limits` | Its 129 integers are now packed, so that scene no longer pins `one_page_members`. `full-shard` had likewise lost every `OOM`, which `6ac5eac0` mended |
| `lives::may_lack_second_witness` | A replica that hears but cannot send counts as gone, though its disk survives. So does a new machine while the old one runs. Both followed failures, and excuse only a late end |
| `lives`, put-offs with no fault | Those of batching and jitter on short links, of injected delays, of uneven shards, and of an empty envelope in a gap. None excuses an early end |
| `admission::it_does_so_too…` | It times recovery from a checkpoint's end, and its overload was changed twice. That checkpoint now lasts under 0.4 s, so no test covers a long one. The slow pops are a known issue |
| `latency` | A write to another slot behind a watched transaction counts from that one's reply |
| `compatibility` | It now runs only under a hold, so it cannot see a needless `TRYAGAIN` that the hold absorbs |

## Looser, as a changed promise allows

- **Ids by slot:** `guarantees::once_runs…`, `once_superseded`, and the test of a late load, which went with bindings.
- **A shard that is down:** `check_drops`, `owners::a_restart_does_without…`, and a refusal that moved from `regrouping` to `disks::owners`.
- **Held keys:** "two commits" is no longer asserted of a family's first request.
- **Returned items:** the slow nil in `waybill check`, where each missed item still needs an unanswered pop, and the order in `a_job_for_a_waiter…`.

The rest are as strict or stricter, or mend a test that was wrong, as with `raises_no_fence`, the upgrader, and the archive's samples from replicas that did not serve.

## Caveats that the promises gained

- **Two owners** used to need every shard in reach to have been put back. One is now enough, if the others in reach missed the move and the rest are wrongly excused. The earlier rule prevented this, so it is a price and no limit. No `limit_` test has it.
- **A late TTL** may now follow a cut too. The argument holds, but the case is wider than that of one surviving disk.
- A replaced machine's old disk counts as the shard's bad one. The design foresaw that.

## The third check's complaints

| Outcome | Complaints |
|---|---|
| Mended | `may_queue_writes`; the blanket allowances for watched transactions and tried pops; both judges of messages; the control of `assert_clients_notice`; pipelines at held keys; the caveats on 25 ms and on tracking; the note on `unique_pushes` |
| In part | `contract` and `service` now need a rival on the same key, but have lost their cap of 10 s. `admission` is above |
| Not | The caveat on turns at held keys, which went and came back; half-closed connections and `FLUSHALL` in `latency`; `check-proxy`; `recalling`; `and_as_any_floor…`; the note on `notify-keyspace-events` |

## Bugs in the new code

It also read the rule for silent shards, `apply`, tokens, the news, and the archive's pruning and restore. It found no way to two owners without a wrong excuse, and none to prune a kept point.
`ed2f60a0` has these fixes, and no test for any of them.

| Bug | Now |
|---|---|
| A banned key could name another node in its hello, and then read or replace the cluster file | Fixed |
| For a date that had been pruned, a restore silently took another cluster's archive in the same store | Fixed, unless the cluster has none there |
| `restore-keys` took the store's address from `/news`, which has no TLS | Fixed |
| `excuse` missed the seats that spares hold | Fixed |
| Any user could read an archive in an existing open folder | Fixed |
| A host whose share is not mounted archives to its own disk | A known issue |

Not read: the frozen binary files, the costs and digests in the frozen replies, and most new tests and judges.

## After release 0.2.0

An independent check, by reading, covered the changes to existing tests, judges, workloads and scripts from `1ab4c37c` to `814b478f`. It ran nothing.
The frozen files of levels 1 and 2 are unchanged, and so is `crates/check`. It found no change that hides a known lost job or wrong answer.

| Change | Verdict | Reason |
|---|---|---|
| `databases::waiters_ids_and_ledgers…` sets `late_after = '1m'` | Weaker, and wrong | Its pop, held for some 3 s, is no longer late, so the ledger entry that it awaits cannot come |
| `splitters`: `part#` became `piece#` | Weaker | The workload was changed after a failure. `part` shares a family with `lock`, so pipelines of locks met its notices, and now they do not. The wait is by design, but the user's manual names only keys with the same first word |
| `bench/remains.rs` reads again after a duplicate | Weaker | Its argument covers a job that is booked and leased. The code also reads again for one that is listed twice, or listed and leased, which a take can erase |
| `messages::check_drops` | Weaker | The new cause of a drop is decided. But a message excuses it even if it was sent after the drop, or outside the subscription |
| `crossings::may_await_release` | Weaker | A flush has no limit of calm time in any plan with eviction, even with one shard, where nothing is held |
| `main_job` | Weaker | A stall may rightly fill the ledger. But a link silent for 1 s excuses any number of entries, and so does a job that only waited 2 s in its list |
| `mutations`: `fence-durability` is sought with `excuses` | Weaker | The control is as strict. But it shows that the usual seeds no longer reach that case, and the intact system runs only a few chosen seeds with `excuses` |
| `admission::it_does_so_too…` | Weaker, by a known issue | Its limits are the same, but recovery is no longer judged beside staggered checkpoints. Slow pops during a checkpoint are a known issue, which no test shows |
| Starts with a region missing, in `pairs`, `replacing`, `former_holders`, `nearest`, `disks`, `lives`, `timekeeping`, the scripts, the adversary and the operator | Follows a decided change | [A start now waits](old-disks.md), so they excuse, take over or keep the missing node. The adversary may now spoil two disks. `has_lost_writes` is off by default |
| `dead_shards`, and the controls of succession | Follows a decided change | An owner outbids an abandoned claim, fewer shards can be excused, and empty disks bid. "One owner" is still judged |
| `feeds`, `shares`, `fences`, `contract::check_errors`, a flush's turn behind writes of cache keys | Follows a decided change | Each demands the new behaviour |
| `long_gaps`, `suspensions`, `in_doubt`, the machine's waits, `compatibility` | Follows a decided change | Ids last a sixth minute, a retry is as old as its first try, and a held push is answered within `late_after` |
| `LCS` in `differential` and `refusing`, `idling`, `recalling`, the widths in `dumps` and in exports | Follows a decided change | Level 3's limits and formats. No stream of 16,378 bytes suits both kinds of server |
| `splits`, `audit/spreads.go`, the order of messages, the cap of 10 s on turns | As strict | Each lost an excuse |
| The archive's judge and tests | As strict | The excuse for unsettled lives is gone. Both sides now share `Playback::finish`, which a new check bounds |
| `lives::check_starts` | As strict | It skips only an envelope in a gap that has no write and began no life |
| `spares::the_log_appoints…` | As strict | The old scene still runs with the rule. Only the control has a new pause |
| `examples-resending.py` | As strict | It forces the lost replies that it used to hope for, and asserts the same |

Not read: level 3's frozen files, and most new tests.

Six of the eight weaker changes were then mended as that check proposed. `splitters` [got its names back later](bugs/checks-sent-few-writes-across-shards.md).
`admission` has no check of recovery beside staggered checkpoints: a test that was meant to show the known issue there passed.

A second check by reading took `ce91e144`, `023e1568` and `c5b99332`. The last two are as strict or stricter. The first is weaker in two places, which are not yet mended.
`judge/jobs.rs` lets an item stay listed if its key had a short TTL, whether or not that has ended. `judge/model.rs` takes `OOM` for a possible retry without asking whether the shard was full.

## What was restored after release 0.2.0

Both of those are mended, and so is `admission`. [That entry](bugs/judges-excused-too-much.md) has the new rules. No independent check has read them yet.

To see which allowances are needed, we judged about 400 default seeds from 61000190 again without each one.

| Allowance or gap | Outcome |
|---|---|
| No cap on the wait at held keys | Restored: 10 s |
| Lives: a replica that is mute, new or behind counts as gone | Kept. 10 seeds need it, 2 of them for a mute one. [Trusting the stamp](ending-on-time.md#what-it-costs-and-what-is-left) could end a life early |
| Lives: put-offs with no fault | Kept. 44 seeds need it, and each life must still begin before its commit |
| Lives: 3 s with wrong clocks | Kept, since a leap of order time lengthens lives. No seed needed more than 60 ms of it, so it is wider than it must be |
| `latency`: 500 ms for a half-closed client, and 8 s of settling | Kept. One seed needs each. The first guards a popped job, and the second is a lane's back-off |
| `latency`: counting from the reply of a flush or a watched transaction | Kept, since the gateway holds those calls so that a pipeline has no hole. No seed needed it |
| `admission`, and the 500 ms of `Scene::end` | Restored. Slow pops beside checkpoints now have a `known_bug_` test. No test has a checkpoint of many seconds |
| `each_limit_binds` | Kept. It tests the simulator's capacities, and no promise |
| `compatibility` under a hold, and the strict fill in `resizing` | Kept. A starved node must refuse. Calm seeds allow no `TRYAGAIN`, but send fewer kinds of command. The overlapped fill is `known_bug_57_a_bulk_load…` |
| `check-proxy` without the drop-in | Not restored. It is a known issue, whose test would take 15 minutes |
| "Each once" in `recalling` | See [its bug](bugs/settled-job-was-listed-again.md) |
| 350 ms in `and_as_any_floor…` | Kept. Every error now waits up to 250 ms for the rest of its pipeline |
| `one_page_members` at level 2 | Restored, as `a_scan_of_up_to_128_members_has_one_page_at_every_level`. The frozen binaries are still unread |
| Fixes with no test | [Five](bugs/five-fixes-had-no-test.md) have theirs. So have seeds 53000064 and 53000226, and the run of pops after a waking. `b7091b46` and two cases of `DoubtfulMoveNeedsAll` still have none |
| What the adversary leaves out | It now spoils two disks. The rest is unchanged: no hellos or folders, no spares beside replacement by hand, and no fault of minutes |
| Narrow links, `OOM`, a held `WB.ONCE`, a fault anywhere, and order under wrong clocks | Restored |
| 3 s of aftermath | Kept. A dial takes that long to fail, and `service` demands 1 s after cuts and stalls |
| `waybill check` | Kept. It cannot see a slow disk on a shared machine, nor tell which unanswered pop took an item. Its allowances under nudges were not tried again |

Four rules of the judge were wrong, and now allow more.

| Seed | What the system rightly did | The rule now |
|---|---|---|
| 61000592 | A shard's only replica applied an envelope 32 ms early after a jump, and its witness held the replies | For 0.6 s after such a jump, an envelope counts from its first reply |
| 62000259, 265, 387 | A write was refused late, behind one that had waited its turn at held keys. No reply can pass another | It has until that one's deadline |
| 62000439 | Two of five replicas restarted while a third was paused, and waited for it | A start that [must hear all peers](old-disks.md) counts as away until it can |
| Calm seed 1 of `--only --tracking --notifications`, at `ce9e7ef1` | A read across shards waited behind a watched transaction, as a write does, and held up the write behind it | That write too counts from the transaction's reply |

## From `20217757` to `fdf57671`

An independent check, by reading, covered the tests, judges, models and checkers that lost or changed lines. It ran nothing.
The frozen files of levels 1 and 2 are unchanged, and so is `audit/`. No test is newly ignored.

| Change | Verdict | Reason |
|---|---|---|
| `lost::an_equal_item_proves_a_delivery…` | Weaker, by [a decision](bugs/equal-job-hid-a-lost-one.md) | It demanded exit 3 for any job that only an equal item vouches for, and now demands 0 if no node was away. So a dead scheduler's job is hidden by a twin again. That needs a `known_bug_` test and a known issue |
| `packets::a_node_that_is_short_of_cores…` | Weaker | It wanted a repair from 2 s of loss under load, and now waits up to 90 s for one on idle links. A node that repairs nothing under load passes. Assert too that the sum of all links' repairs grows during the load |
| `growing::a_late_spare_does_not_remove…` | Stricter in its outcome, but a guard has lost its test | The spare's file is now dropped before it is judged. A node that takes up news which removes its only, serving shard would pass. Send it such a file from after the restoration, and await the refusal |
| `ledger::the_keys_past_a_shards_first_thousand…` | Stricter for the listing, but two cases are untested | It no longer runs `--requeue --through`, which showed the bug. And nothing here reaches `ensure_all_named`, so a cut listing of a shard that cannot be searched may exit with 0 |
| `lives::shown_at` | Weaker, for a sound reason | After a jump or suspension, a shard's only replica may end a life up to 600 ms early if no reply shows it. `serial` and `events` still judge what clients see. It also covers a lone node, which has no witness: add `plan.nodes() > 1`. No planted flaw tests it |
| `messages::check_drops` | Weaker than the decided change needs | Any open `UNSUBSCRIBE` in an outage excuses a drop, though the manual allows that only for an older subscription. One scene in `feeds` still demands the confirmation of a newer one |
| `jobs`, and the models of returned items | Stricter, with a gap | A key's end must have passed, and a new life must match to 1 ms. No TTL after a flush is decided. But the end at the pop still excuses an item after a `PERSIST`, and `outlived` is not cleared by a later pop |
| `pipelines::follows_oom` | Stricter than at `20217757`, but wider than its case | It was added for an `OOM` behind a refused write across shards. But each `OOM` that it excuses can excuse the next, so a fence that never lifts passes. So does an `OOM` for a pop. The cause should itself have met a full shard |
| `contract::check_waits`, on `turns` | Weaker, for a sound reason | No reply can pass another, and the cap of 10 s stays. The promise got its words on the commands behind a turn only in these commits |
| `latency::reads_beyond` | Weaker than its case needs | A write behind a read of another slot now counts from a watched transaction's reply. The rule goes by slot, but the gateway waits only for another shard. So a needless wait behind a read of the same shard passes |
| `troubles::lacks_peers_to_start` | Follows a decided change | It excuses more time, but only while a start [must hear all peers](old-disks.md) and cannot |
| `resends`, `groups`, `a_limit_cuts_any_pipeline…` | Follows a decided change | A copy now waits for the first one's outcome, lapsed ids stay for 31 minutes, and a limit cuts any pipeline. Each demands that. Increments got an early `UNKNOWN` and lost it again, and their known bug is back |
| `contract`, `model` on `OOM`, `real_time`, `streams`, `splits`, the owed messages, `planted`, `full_shards`, `scene` | Stricter | Each [lost an excuse](bugs/judges-excused-too-much.md). This mends the two weaker places of `ce91e144` |
| `model`, on a retried script behind a fence | Weaker, in step with the fence | Such a script may get `OOM` though it adds no data. Its shard must still have been full |
| `admission` | Stricter | Recovery is judged beside staggered checkpoints too, and a test shows the slow pops |
| `crossers`, `splitters`, `crossing_oracle`, `crates/check`, `heal` | Stricter | They send more kinds of request, with the same limits. Seeds with requests across shards now take other paths. The search of small keys was only moved |
| `returns::they_go_back_after_an_outage…`, `returning`, `events`, `word`, `followers` | Stricter | The move now happens, and the others assert more |
| `copies`, `exported_to`, the order of `LTRIM`'s records, the flood in `recalling` | Follows a decided change | Each demands the new behaviour |
| `known_bug_` tests that became ordinary ones | As strict | Each keeps its claim. Those of `UNSUBSCRIBE` and of emptied spares leave a narrower known bug |
| Level 3's frozen replies | Follows a decided change | Only costs, digests, two stamps and two new limits differ, and no printed reply |
| `late_replies`, `field_lives`, `holding`, the machine's `lives`, `hearing`, `news`, `foundings`, `rig`, `layers`, `healing` | As strict | They follow new signatures and modules, or share a scene |

It also read these earlier changes, from `1ab4c37c` to `20217757`.

| Change | Verdict | Reason |
|---|---|---|
| `bad_input::a_transaction_cannot_keep…` | Weaker in time only | The old test was wrong, since a write may never apply after `UNKNOWN`. But the retry adds a wait of 90 s to a test that is about minutes. Give the retry and the read one deadline of 90 s |
| `migrating/redis.rs`, `seats/applying.rs` | As strict | A relay was moved, and some items became public |
| `disks/upgrade/make.rs` | Stricter | It adds level 2's data and an archive. Its workers now die only after their pops have run, and it asserts the same |
| The scripts `rejoin`, `start_copies_peers` and `start_cancels_old_votes` | Follows a decided change | An empty disk bids for its lane, so `rejoin` starts 41 ms later. Each still records every step, no replica starts before it has its peers' envelope, and the controls remain |

Not read: level 3's binary files, and most new tests.

Since that check, the test of a node that is short of cores demands repairs under load again, and `shown_at` excuses no lone node. The known issues name the twin that hides a lost job.

### What was then restored

Each of the first four has a planted flaw, which the judge passed before and now names. Nothing that was restored has shown a bug of the product.

| Check | Now | What it still allows |
|---|---|---|
| `latency`, behind a watched transaction | Only a read or write that the gateway may have meant for another shard counts from that one's reply | |
| `messages::check_drops` | An open `UNSUBSCRIBE` excuses no drop if most of the shard's replicas were away from 3 s before the subscription | Any, if the shard is cut off or slow. The judge cannot tell a cut from a lossy path, through which the node may have heard it |
| `follows_oom` | Its cause must have met a full shard. A pop outside a script never gets `OOM` | |
| `outlived` | It has only items of unanswered pops, until they leave the ledger. The end at the pop counts only if the TTL has not changed since. Only the last has a planted flaw | That end after a flush, which erases the later one |
| `growing` | `news_does_not_remove_the_only_shard_that_serves` sends the file after the restoration, and awaits each node's refusal | |
| `ledger`, with 1,001 keys | It runs `--requeue --through`. Behind a relay that drops searches, a cut listing must exit with 1 | |
| `bad_input` | The retry and the read share 90 s | |
| Oversized writes | The cases inside `MULTI` are back, also for strict pipelines, and so is the mistyped transaction | |
| The audit's `bystander` and its four siblings | No write may fail, where one in 20 could. `aside` and `aside-restarted` pass so | One in 20, if the recorder itself stood still during each |

The audit's `restored` takes "no such key" for an empty log. That is as strict, since every write that was acknowledged before the moment must then be in it.

**Two tests pass only at their own moment.** They are deterministic, but any change of timing can fail them. Both are unchanged, and each has a new sibling that holds with room to spare.

| Test | At other moments | Its sibling |
|---|---|---|
| `a_region_that_heals_is_hardly_felt…`, at 20 MB a second | [6 of 10 fail](bugs/heal-overfilled-narrow-links.md) | The same limits at 30 MB a second, at three moments |
| `pops_pass_a_flood_of_reads_at_their_gateway` | 1 of 5 fails, by [the flood's start](bugs/new-readers-delay-pops.md). The delays were 196 to 423 ms, and 325 are allowed | The same limit from 0.7 s into the flood, at five moments. The delays were 0 to 108 ms |

**Not done.** The audit's `deadline` still allows 2.5 s, and it misses the builds that its page names. The simulator still has no hellos or folders, no spares beside replacement by hand, and no fault of minutes.
`scripts/test` has not run on two cores.

**Seeds that were left untraced** now take other courses, so a pass says little about their old failures. 39300087, 39300363 and 39300392 pass at `2ef793f1`. One of the 56 with streamed reads shows [a known bug](bugs/streamed-quorum-reads-are-slow.md).
In 52000353 a `FLUSHALL` took 2.7 s at that commit, and it passes at `a44dfc97`. Seed 0 of `--only --moves --crossings --pubsub` fails at both: a `FLUSHALL` has no answer 1.8 s after the reply ahead of it, while most lanes are sealed.
In seeds 31 and 39 of those features, at `2ef793f1`, a write to held keys took 2.7 and 2.0 s. None of these is traced further.

### A last independent reading

It covered the tests that changed just before 0.2.1. Four places had become less strict, and are mended.

| Check | What it had lost | Now |
|---|---|---|
| The audit's `bystander` | Its first tightening left out every write during a lag of the recorder | Those keep the old limit |
| The judge, on `TRYAGAIN` behind an `OOM` | Any command could get it | Only a `WB.ONCE` or `XADD IDMP` that is no pop |
| `retries_behind_an_oom_go_to_their_shard…` | It did not demand that they do | It does |
| The three tests of spreading news | Every machine had a seat | They also run with none |

Nine `known_bug_` tests could have failed as expected for another reason. Each now first checks a control, or which call went wrong.
Three tests of real clusters sent a write with no hold, which a busy machine could refuse. They now hold it.
`take_unread` still waits for 30 commits, and not for a sign that the reply is confirmed.

## After 0.2.1, up to `93323f62`

This reading covered each hunk that removed or changed a line of a test or of the simulator. Of the deleted tests of re-sends it read only the names. It ran nothing, so a figure in a test's comment is its author's.

**As strict, or stricter.** The `known_bug_` tests that became plain ones keep their assertions. The tests of `trust-disk`, of two spares that race and of recovery beside checkpoints now pass under every jitter.
`held_writes_wait_unread…` heeds backpressure, and also bounds the bytes read. The crowded node of `catch_up` must serve with no excuse. `strand`, `sockets.rs` and `lost.rs` check more replies than they did.
`excuses.rs` cuts the power where it killed, since a killed replica no longer needs an excuse. The ordering adversary counts on slack in fewer cases.

**Less strict, with ground.**

| Check | What it now allows | Ground |
|---|---|---|
| The judge of follow-ups | An entry in doubt is excused by a failed write of any client of that node, and not only of the same host. | The gateway no longer guesses which connections are one program's. The cost is needless entries, and no job is lost by it. |
| `run_at_twice_the_load` | Recovery is judged once the backlog has drained, which may take 10 s. It was judged from 5 s on. | The disks cannot drain it sooner. The test now demands 90% of their speed meanwhile. |
| `needs`, in `spares.rs` | A rule counts as needed if some jitter shows that. | One draw proved no more. The scene with the rule is unchanged. |
| `deadly::has_died` | Any failed allocation counts as the script's. | The test still needs the log to name that call. |
| The tests of guesses under a hold | They are deleted, and three `limit_` tests take their place. | The promises that they checked are withdrawn. |

**Limits.** A re-send with no id has the bytes of a new write. An id that comes after its five minutes may be a new use. A dead worker behind a proxy sends what a busy one does.
A shard with three of five disks emptied cannot tell that from lost writes. One twin of a job without an id looks like its delivery. In each case two pasts leave the nodes in one state, so each is a limit.

**A gap.** `after_a_restart_the_longest_queues_are_shown…` calls the search itself, so it would pass if no replica did.
