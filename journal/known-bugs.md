# Known bugs

[The manual](../docs/known-issues.md) lists what is wrong today, and [bugs/](bugs/README.md) has an entry for each numbered bug. This page has the simulator's failures.
A seed replays with `waybill-sim cluster --replay SEED`, on the commit that is named.

## Reproductions on real processes, before release 0.3.0

Independent tests of 0.2.1 had left 106 scripts, each for a bug or for what a fix might break. Each ran once on the product of `4705a04c`, on a busy machine. These 17 still show. A script that needs a race may have passed by luck.

| What shows | State |
|---|---|
| Lettuce's and redis-rs's cluster clients push twice, RQ loses a job at a warm shutdown, and Celery one behind HAProxy | These four scripts have the former set-ups. With [the new ones](library-set-ups.md), `scripts/resends` and `scripts/queues setups` show none of it |
| [A corrected wall clock moves a date](bugs/wall-clock-moves-a-given-date.md) | Open, with a test |
| Large writes evict each other. Replies behind a held read and slow readers outgrow the node. Spent jobs stop their queue. `add-shards` takes a joined holder's name. A stuck log pipe keeps a node from exiting | Fixed since |
| Searches of a backlog stop their shard | Fixed since, in the simulator. The script has not run again |
| A full ledger outgrows the node. Restored spares take no seats. Replacing every machine locks the tools out | Fixed since |
| Workers on many queues fill their shard | Open, with no test yet |
| A region and one more node of four replicas are out | Outside the promises |

Another 15 scripts pair jobs in one commit, or several gateways, with the other features. All held, and the nine for jobs held with three gateways in each node too.
Four of those for gateways at first saw only one, since their flood ended each batch with `PING`, and such a connection is never lent. They held with a read in its place.

A loaded cluster of 0.2.1 rolled to that build and back, with every job accounted for. Its folders, backups and archives opened whole.

All 478 scripts, those of fixed bugs too, then ran on `904fae48`, on four busy cores. None showed a loss that the manual does not state.

| What showed | State |
|---|---|
| Lettuce, redis-rs, RQ, Celery and Dramatiq | They have the former set-ups. With the present ones the last four pass. Lettuce's client then did not start in that script |
| A corrected wall clock, workers on many queues, a region and one more node, a frozen region, a client that re-sends under a hold, and the traffic of small writes | As the manual says |
| A lone `RENAME` of a list is refused where regions are 200 ms apart | Open. 0.2.1 does the same |
| When 500,000 keys expire together, a subscriber gets no `expired` event | It showed in three runs on starved cores, and not in one of 0.2.1 there. In the one that we looked into, the replicas lost touch for seconds and the subscriber was disconnected. At a lower load the event came after 1.0 s, and with 0.2.1 after 0.8 |
| Outages are not counted | The script moves only the wall clocks, and the kernel now times a stop. With the other clocks moved too, it passes |
| A large read between writes | It passed when it ran alone. Two more scripts found the machine too busy |

Seed 7420004, with `--only --whole-jobs --weather calm`, gave a `FLUSHALL` an `UNKNOWN` on `9ebec88d`, and passes on `c9ae3623`. [A write had passed it](bugs/write-passed-a-flush.md).

## Default seeds before release 0.3.0

The goal was 2,000 new seeds. On a busy machine 1,091 ended, and 16 failed. No judge reported a lost or repeated job, a wrong value or a crash. One found lives that ended early, in a case that the promises assume away.
None of these builds is the release's. A seed took 19 s of CPU on average. About 20 were stopped with no verdict as the sweeps ended, and those are mostly large ones.

| Build | From | Seeds | Failed |
|---|---|---|---|
| `904fae48` | 74000000 and 74100000 | 655 | 9 |
| `30f4582c` with `6a735a39` | 74200000 and 74300000 | 226 | 2 |
| `aa27498d` with the five commits up to `540d05d3` | 74400000 and 74500000 | 210 | 5 |

These were dealt with.

| Seed | Cause |
|---|---|
| 74100135 | [A replica that needed a checkpoint kept its gateways](bugs/stranded-replica-took-writes.md) |
| 74100187 | [The memory of a slow commit refused a pop](bugs/old-slow-commit-refused-a-pop.md) |
| 74100083 | [Writes waited for a flush in a cluster of one shard](bugs/write-passed-a-flush.md#in-a-cluster-of-one-shard) |
| 74500032 | `425a3519` gave a write that had been sent more time for each commit of an overloaded shard, so its `UNKNOWN` came after 2.4 s. That wait has been taken back |
| 74500072 | Probably the same. Its shard committed earlier batches 1.1 s after the write had left, and no `UNKNOWN` had come when its gateway stalled 0.6 s later |

These are open.

| Seeds | What happened | Test |
|---|---|---|
| 74000083 | An error came 3 s after the connection's last success. By reading, a node in a crowd parses only what the next turns can take, and times the rest from when it is parsed. So each portion waits 1.4 s for a shard that has stopped | `known_bug_long_pipelines_in_a_crowd…` |
| 74100255; 73000080 on `90fc345c` | A `TRYAGAIN` came 0.5 ms after its 1.5 s. While a node is behind with a socket, an error may wait 50 ms past its deadline, or past the error before it. Two did so in turn. That wait keeps holes out of pipelines, so it was left alone | None. Two scenes did not show it |
| 74000027, 74000151 | A streamed read across shards was 5 and 17 ms late. Only the reads that have been answered are repeated together, so those behind them take a third round. In the first, a flush had dropped the old versions. In the second, the shards were 100 ms away | `known_bug_streamed_quorum_reads…` has the same symptom |
| 74200109 | With no fault, a pipelined pop got `TRYAGAIN`. Its shard kept crossing its limit of memory, and gave a `WB.ONCE` an `OOM`. The next write was left out for that, and with it all behind it. Later writes had run in another shard, so the pop could not come again | None. Three scenes did not show it |
| 74100250 | A drain never began, since another seat of its shard was changing. That one's node also hosts an added shard that had never started. We infer that it kept the first shard's turn while it waited for the second's. Meanwhile lanes of shard 0 were sealed as silent every few seconds, with no fault, and we did not find why | None |
| 74300016 | A pipeline of 60 writes, many in scripts, took 4 s after a storm. It seems to have taken [a commit for each script](../docs/reference/clients.md#jobs-in-a-pipeline) behind a save in another shard. The judge of service allows for no such wait | None |
| 74500033 | Lives ended 17 s early. All wall clocks were set 20 s ahead while the shard had no majority of working disks, and it then lost power. [The promises assume that away](../docs/promises.md#assumptions). The judge goes by the clocks that replicas have read, and not by those that they have saved | None |
| 74000249 | An `UNKNOWN` came 66 ms late, on a connection that had just been stalled. Its time began 165 ms after it was sent, and we did not find why | None |
| 74400057 | After all nodes had restarted, a write was answered 2.6 s after the lanes had opened. Nodes had only 8 KiB for commands. Not traced | None |
| 74500078 | With no fault, a `DEL` of cache keys in several shards got `TRYAGAIN` for held keys after 1.15 s. It had been sent in three attempts, and a hand-over fell among them. Not traced further | None |

On the release's code, `fb48e98d`, 74500032 and 74500072 pass. Only 62 new seeds ran there, from 74600000, and three failed. None of those is traced, or has a test.

| Seed | What happened |
|---|---|
| 74600020 | With no fault, a node stopped in its turn while another replica of its shard was not serving. It also fails on `904fae48` |
| 74600030 | A `TRYAGAIN` came 0.5 ms after its 1.5 s, as in 74100255 |
| 74600064 | Lives were put off by 1 ms. It also fails on `904fae48` |

An earlier sweep of about 140 seeds on `90fc345c` had four failures. They were replayed there. All four pass on `904fae48`, where they take other courses.

| Seed | What happened |
|---|---|
| 73000029 | An `XADD` got `TRYAGAIN` in a rolling restart. One of three replicas was starting, and the second took the third for silent. That one was answering its gateways, and had overlapping reservations from regions 150 ms away. Those probably kept its promises still |
| 73000080 | See above |
| 73000133 | A transaction with a push was 3 ms late. It rightly waited for a save in another shard, and then left only 35 ms after that one's answer. We did not find why |
| 73000134 | An `MSET` across shards took 1.7 s. It came again nine times among rivals at held keys, for which 10 s are promised |
| 13, with `--only --leases --large-values --streamed-reads --packets --notifications` | An answer was 1 ms slower than a calm cluster allows, on a build with [credit](credit.md). It passes on `90fc345c`, and on the third build above |

Stormy seed 48 passes on that third build. Stormy seed 41 draws 21 features in five regions, and was stopped after over five minutes of CPU. Whether it ends is not known.

### Scenes under other jitters

Of the 186 scenes that were new between `404e9df3` and `904fae48`, 64 ran with all 16 jitters, one with ten, one with two and 60 with jitter 1 alone. The other 60 did not run.
The 64 include 14 of the 17 that are newer than `90fc345c`. The other three are of `healing`, and one run of those takes 90 s.

| Scene | Jitters | Cause |
|---|---|---|
| `a_script_reads_the_time_at_once_in_an_idle_shard` | 5 of 16 | The test was wrong. In a cut-off region two shards' times stop a millisecond apart, so one order of two stale scripts is rightly refused. It now tries both orders, and passes all 16 |
| `no_take_outlives_the_booking_ahead_of_it` | 8 | The booking got `TRYAGAIN`, where the test expects `UNKNOWN`. Not traced, and unchanged |
| `brief_maps_keep_one_owner…` | 1, the only one tried | A `KEYS` at a node 100 ms from most shards got `TRYAGAIN`. Each try takes two rounds, a hand-over voided the first try, and a paused replica cost the second a third round. Unchanged |

Two scenes of `admission` pass only by their dice. On `1a4acf09`, `loaders_in_every_region_keep_their_pace_where_syncs_are_slow` failed 2 of 16 jitters, with 60 writes a second in its slowest region.
`loaders_that_begin_together_at_every_gateway_are_slowed_and_not_refused` failed 1 of 6, with refusals and `UNKNOWN`s. Both also failed without jitter on `53bc7c9e`. Neither is traced, and `90fc345c` was not run under jitters.

## Leads of independent tests

Each was seen once or only read, and is not traced.

- After all nodes were killed behind a drain, with a fifth voter, one round took 67 s in place of 10, and gave 120 `UNKNOWN`s. Another 114 rounds did not.
- Held writes drained beside live ones, and the returning lane was sealed a second time, which refused 5 and 17% of them in two runs of five.
- A pipelined `WB.ONCE` with no rival was put off, with no fault. BullMQ at a concurrency of 100 ran 27 jobs twice on an overloaded machine.
- Past the bound for replies, a prompt reader is closed for a write's reply of 2 MB.
- `rebalance` once cancelled itself just after `add-shards` and a restart.

## Default seeds after release 0.2.0

The goal was 2,000 new seeds. On a busy machine 935 ran, and 26 failed. Just before release 0.2.1, 612 more ran, and 6 failed. No judge reported a lost or repeated job, a wrong value or a crash.

| Commit | From | Seeds | Failed |
|---|---|---|---|
| `b53518ac` and `20217757`, which have the same product | 61000000 | 600, of which the first 190 ran in a sweep that was stopped without a count | 11 |
| `5dbdc541` | 62000000 | 445 | 15 |
| `19bd59aa` with `fcd7bb91` | 62000445 | 226 | 4 |
| `3f020745` with `39fb18fb`, whose seeds also draw `MSET` and `RENAME` | 62000671 | 264 | 7 |
| `3e182c9b` | 63000000 | 612 | 6 |

These are open.

| Seeds | What happened | Test |
|---|---|---|
| 61000124, 172, 400, 420, 424, 559; 62000146, 147, 154, 170, 172, 513, 540, 681, 776, 908; 63000128, 408, 532 | [A write at held keys was answered late under faults](bugs/writes-at-held-keys-are-late-under-faults.md). They are grouped by their symptom, and most were not traced singly | `known_bug_a_write_at_held_keys…` |
| 61000142; 62000196, 626, 873 | A retried `WB.ONCE` got a final error, after [a jump in the clock of a node that had yet to hear the time](bugs/new-jump-ends-a-hold.md). We first blamed the moment at which a retry's age is taken, and a cure for that changed nothing | `known_bug_a_jump_before_a_new_node…` |
| 62000163 | All five replicas of a shard were suspended again and again, and no lane opened for 7 s after the heal. In the test's scene no lane is closed at all. The replicas have no upper bound on the time for 3.4 s, probably while the votes of their moved clocks cover both times | `known_bug_a_shard_whose_replicas_were_all_suspended…` |
| 63000100 | A `WATCH` of a contended key got `TRYAGAIN` amid polite restarts. Not traced | None |
| 63000568 | A held `WB.ONCE` was answered 15 s after a storm had ended. Not traced | None |
| 62000005 | A long script ran out of time after long requests had had their share, as [the limits](../docs/reference/limits.md#work) allow. Its error said that the shard has no majority, which [is fixed](bugs/long-script-was-told-of-no-majority.md) | `long_scripts_that_wait…` |
| 62000430 | Under `reads = "quorum"`, a streamed read was late. A new connection has 16 reads in flight, and twice as many after each round. Each round crosses regions, and this read was in the third | `known_bug_a_new_connections_pipeline…` |
| 18 of `--only --crossings --weather calm`, just before `91a3241b` | A pipeline took a commit more than the judge allows. It probably waited for [a notice](waiting-at-held-keys.md), since one of its keys has no letter, like the last key of the workload's `DEL` across shards | None |

These were dealt with.

| Seeds | Cause |
|---|---|
| 61000486, 507; 62000059 | [Merged arrivals](bugs/merged-arrivals-ended-lives-late.md) |
| 61000592; 62000259, 265, 387, 439 | [The judge](review-of-changed-tests.md#what-was-restored-after-release-020). On a later build, 265 has a late `FLUSHALL` at held keys |
| 62000562, 932 | The new rule for `OOM` did not yet allow one behind a refused write across shards |
| 62000763 | [A jump ended the hold of an unparsed command](bugs/jump-ended-the-hold-of-unparsed-commands.md) |
| 63000437 | Probably [a moment without a removed shard](bugs/archive-offered-a-moment-without-a-removed-shard.md), which a scripted scene shows. The seed itself was not traced |
| 61000467; 62000862 | Probably [flushes that overlapped](bugs/overlapping-flushes-got-unknown.md). At `b97496cc` neither has that failure, and 62000862 lists a delivered job as in doubt, which [is fixed](bugs/returning-replica-made-pops-late.md) |

About 470 seeds with few features found two more bugs: [an exiting node took a connection](bugs/exiting-node-took-a-connection.md), and [commands behind an interrupted pop were refused](bugs/writes-behind-an-ended-wait-were-refused.md).

## Tests that have failed on an overloaded machine

Each failed once, at a load of 100 or more on 32 cores.

| Test | Cause |
|---|---|
| `check::so_it_does_under_five_kinds_of_fault` | A shard lost its majority just after a `PUBLISH`, and `UNSUBSCRIBE` did not wait for that message. [Fixed](bugs/unsubscribe-passed-a-lost-shards-messages.md) |
| The same, on a quiet machine | A shard lost its majority just after a `PUBLISH` again. The subscriber got later messages from the other shard, and was then disconnected, as [the manual says](../docs/reference/pubsub.md#what-is-promised). The judge allowed no gap even so. It now does for a disconnected subscriber, if two faults struck one shard within a second of that `PUBLISH` |
| `packets::a_node_that_is_short_of_cores…` | No packet was repaired on one link in 2 s of loss. It now counts all twelve |
| `history::lost::a_line_in_the_cluster_file…` | `waybill lost` kept exiting with 3, though the alarm had named the job. That replica copied the same part of its full history again and again. [Fixed](bugs/full-history-hid-an-alarms-loss.md) |
| `sockets::a_pop_is_in_doubt_exactly…` | At `404e9df3` and a load of 230, its list was empty. By reading, its unchecked push of 8 MiB had failed. Its writes now have a hold, and their replies are checked |
| `history::ledger::the_keys_past_a_shards_first_thousand…` | At `2c20aed9` and a load of 190, not all its pops were listed. By reading, `strand` hung up once any replica had the pops, so replies that were not yet sent went back by themselves. It now waits until all have reached its socket |
| `disks::bound::writers_that_outrun…` | At a load of about 500, the disk passed its bound by 32 kB. Not traced |
| Six others, at that load | Four got `TRYAGAIN` or `UNKNOWN` for a large write, and two waited in vain for `status` to be healthy |
| `redis-benchmark` in `scripts/examples` | A pipelined `INCR` got `TRYAGAIN`. Not traced. It did not recur in 228 runs under load, nor in 240 of 0.2.0 |
| `bad_input::a_transaction_cannot_keep…` | By reading, it waited for a write that had got `UNKNOWN`. It now repeats that write until the answer is sure |
| `bad_input::a_small_request_cannot_ask…` | At a load of 330, its `MGET` across shards got `TRYAGAIN` for 90 s. It is a long request, and a try took the replicas up to 1.5 s. So the retries used up the long requests' tenth of the time, and each ran out of its own. Under load, 0.2.0 refuses about as many such tries |

## Disks from an abandoned future

**[The rules for old disks](old-disks.md) have since addressed this.** Seed 53000742, on a later build than the sweep below, breaks `accounted` in the scene `restorer/outages.rs`. The judge is right.

Slots moved from shard 3 to shard 1. Every shard was then put back to before that, and shard 3 acknowledged pushes in those slots. Then shard 0 got disks from after the move.
Old disks keep their old epochs, so the abandoned move [had the higher one](../docs/internals/owners.md#the-rules). Shard 3 gave the slots up as soon as it heard shard 0, and the scene's operator adopted them empty.

It needs no silent shard. The same steps on real processes, with three shards of one replica, end alike at `048ccc53` and after `af755b4b`: commands on the slot get `TRYAGAIN`, and `waybill export --set-aside` has the acknowledged job.
`status` calls those keys older than what was forgotten, though here they are the latest.

An epoch cannot tell which of two pasts the cluster went on with. A cure must add that to the claims, and so changes what the log means. None has been tried.

## After spares and the archive

Of 773 default seeds from 53000000, 726 passed and 46 failed. One ran out of its 200 s, and passed when it was run again without that limit. No judge reported a lost or repeated job, an early end or a crash.
Each seed ran once, on a build near the commit that is named, so it may take another course there. No sweep has had `f185b9c8`.

| About | From | Seeds | Failed |
|---|---|---|---|
| `048ccc53`, with `0e4b35a4` and `7255d532` | 53000000 | 255 | 10 |
| `ff8ba7a1` | 53000255 | 62 | 2 |
| `90400100` | 53000317 | 89 | 5 |
| `73f272e7` | 53000406 | 29 | 1 |
| `6153a2d5` | 53000435 | 12 | 2 |
| `61f976a8` | 53000447 | 149 | 16 |
| `aa901ffd` | 53000596 | 97 | 5 |
| `8442a00f` | 53000693 | 40 | 2 |
| `875cf1ae` | 53000734 | 40 | 3 |

These are open.

| Seed 53000... | What happened |
|---|---|
| 137, 217, 735 | **Lives began 22, 3 and 3 ms later than the judge allows**, which is 10 ms after a write was first applied. Two are in shards of two replicas. [Merged arrivals](ending-on-time.md) are the likely cause, but that was not confirmed |
| 236, 251, 290, 362, 400, 742 | Under faults, a request across shards was answered late or not at all. Only 742 ran after `d3b8db6d`, which changed how they wait |
| 258, 570; 208 | With no fault, such a request got `TRYAGAIN` after 10 s; a `FLUSHALL` got `UNKNOWN`. They were not replayed after `d3b8db6d` |
| 042 | A rehearsed script was put off for 1.1 s and then refused, probably since long scripts had had their share |
| 537 | A hand-over took 11 s after a power loss everywhere, among replacements. Not traced |
| 544 | A write was refused only after 4.6 s. Not traced |
| 606 | A seat stayed vacant. Not traced |
| 681 | A shard served only 5.2 s after four of its five replicas had woken from a suspension |

These were dealt with.

| Seed 53000... | What happened |
|---|---|
| 20 seeds, such as 441, 523 and 568 | The archive gave another state, lacked a moment, or had a log that did not follow. Eight were run again at `875cf1ae`, after two fixes, and passed |
| 747 | A cure of that day [added 5 s to all lives](ending-on-time.md#a-fast-node-that-half-of-its-region-follows) after a pause. Fixed |
| 064 | After a step of the wall clocks, a replica held a run whose time was reserved, until its lane was sealed. It now takes that at once. This has no test of its own |
| 182 | A watched transaction was put off for its turn, and a later write to another shard had passed it. That write now waits |
| 226 | A tiny upload was refused after 1.15 s, probably for being passed over beside a large one. It now needs no turn. This has no test of its own |
| 111 | Lives began late after a one-way cut. That is probably a [mute replica](ending-on-time.md#what-it-costs-and-what-is-left), which cannot be fixed |
| 318, 343, 390; 421 | The judge did not allow for the put-offs that delayed runs cause; or for that of an envelope in a gap |

## After transactions across shards, eviction and field expiry

Of 441 default seeds from 52000000, at about `abc1de3c`, 427 passed, 9 failed and 5 ran out of time on a busy machine. None lost or repeated a job, or ended a life early. They were traced at `048ccc53`.

| Seed | What happened |
|---|---|
| 52000094 | Lives began 0.56 s late. [Fixed](ending-on-time.md) |
| 52000026, 345 | Lives began 151 and 472 ms late, beside a replica that could hear but not send |
| 52000083 | The simulator's operator wrote to a new shard before its lanes had opened |
| 52000098; 294 | As 53000064; as 53000226 |
| 52000119, 378 | A request across shards, and a `FLUSHALL`, waited too long at held keys |
| 52000353 | It passed at `048ccc53`, and was not traced |
| 310, `--only --scripts --leases --notifications --eviction` | No breach. Its pipeline was sent 0.3 ms before an earlier error left, and only its first write was refused. The judge allowed that only if the refusal was read |
| 309, with the same features | No notification was skipped. A shard's only replica had restarted without its last messages, and subscribers then hear nothing until they are disconnected after 10 s |
| 7, at `767541bf` | As 53000208 |

## After the tick, groups and leases

These were seen in partial sweeps on busy machines. None lost a job or popped one twice.

| Seed | Commit | What happened |
|---|---|---|
| 43104, `--only --moves --scripts --weather stormy`, with four regions forced | `e2bf87dd` | Ten seconds of long lags moved all clocks 0.5 s ahead, and dates with them |
| 42100005 | `e2bf87dd` | Writes were refused 10 s after repeated jumps of one region's clocks |
| 42100035, 42100045 | about `e2bf87dd` | An expiry seemed put off by three days. The judge probably counted the leap that ends a run, and was mended. They were not replayed on the same course |
| 39800437 | about `65395cdf` | Lives were put off by 26 ms. Not traced |
| 6 to 9 of 56 with `--only --weather calm --streamed-reads` | `3cf0a347` and after the tick | Not traced. The first 40 passed at `bda17041` |
| 41 | all | It does not finish in 200 s |

## After the redesigns of expiry, pipelines and the ledger

Most of these have since been fixed or explained: [the double entries](one-entry-for-a-removal.md), [the hole](fences.md), [the long requests](long-requests.md),
[the lives](settling-in-one-step.md), [the held `WB.ONCE`](bugs/new-jump-ends-a-hold.md), and [021 and 170](bugs/57-errors-and-stalls.md). The slow hand-over of 39800168 has not.

At `c9ae6485`, 904 default seeds from 39600000 finished, and 15 failed. None lost or repeated a job, or ended a life early. About 20 more were still running when the sweep was stopped.
[Two fixes to repayments](repayments-under-jitter.md) came later. The causes below are inferred from traces, and no cure has been tried.

| Seed 39600... | What happened | Cause |
|---|---|---|
| 128 | A taker rejected every batch for 25 s, so a move did not end | Settling stood still, and the shard kept its gap. Why is not known |
| 184 | Lives ended 4.7 s late | Only one surviving disk had the write in time. The judge does not know that limit |
| 238, 379 | Lives ended 5 and 9 s late | A shard of two had both disks wiped in turn, so none had the write in time |
| 196 | Lives were put off by 21 s | All wall clocks gained 18 s across a power loss, before the envelope from which the judge counts |
| 414 | Dates moved by 60 ms | Three old disks with drifts of 30 ms |
| 634 | A needless entry in doubt | The calendar followed a step of the wall clocks 2.2 s late |
| 669, 753, 805, 869 | Lives were put off, by 26 ms to 20 s | Not traced |
| 717, 747, 813, 913 | A slow answer, or a refusal just after a heal | Not traced |

At `73f40035`, whose seeds also draw long requests, the first 870 from 39800000 to finish had 76 failures. No job was lost or popped twice. Only 749 has been looked into.

| Seed 39800... | What happened |
|---|---|
| 443, 749 | **An item of a blocking pop is in the ledger twice.** [The audit](audit-runs.md) saw one such job too. In 749 the worker died while its gateway's settlement could not commit. The item got one entry, apparently as its receipt lapsed, and a second with the recall, which does not ask whether the receipt has been listed |
| 454 | **A hole** behind a refused `WB.ONCE SPOP` |
| 457, 891; 437, 493, 876 | Lives ended 5 and 9 s late; or were put off by 27 to 60 ms |
| 49 seeds, such as 000 and 249 | A long request got an error with no fault. Most are on finite nodes |
| 11 seeds, such as 298 and 456 | Another command was refused with no fault. The six that were looked at draw long requests |
| 168 | A hand-over took 12 s |
| 085, 447 | A held `WB.ONCE` was refused |
| 5 seeds, such as 021 and 170 | A slow answer, or a refusal just after a heal |

On earlier builds, seeds 41 and 39500083 did not finish in 19 and 8 minutes. The first makes slow progress through constant checkpoints of a 16 KiB log.

The rest of this page is the state at `da9cfe78`.

## Seeds that fail

These ran at `159fef5f`, after the last change to the program. None was reported for a lost job, a job that was popped twice, a life that ended early, or a crash.

| Sweep | Seeds | Failed |
|---|---|---|
| `order` | 100,000 from 18200000 | 0 |
| `cluster --only --clocks --pubsub --weather stormy` | 3,000 from 18120000 | 21 |
| `cluster` | 500 from 18030000. No time was left for the 20,000 that were planned | 6 |

| What happened | Seeds | Cause |
|---|---|---|
| A life ended 3.4 s late | 18030147 | Probably [bug 17](bugs/17-lives-ended-early.md), after an older or empty disk. Earlier sweeps had that in about 3 seeds of 1,000 |
| A write was applied 83 ms before the wall clock reached its stamp | 18030063 | Not established. The bounds had been wide for 10 s, and the cluster's clock then went 0.75 s ahead, which the calendar took up. [That is allowed](../docs/internals/clocks.md#when-clocks-do-not-meet), but the judge does not expect it with right clocks |
| A held `WB.ONCE` was refused | Nine stormy ones, such as 18120288 | [A jump as its node starts](bugs/new-jump-ends-a-hold.md). For two, that is only inferred |
| Lanes kept closing | 18121374 | [Slow checkpoints beside a log of 16 KiB](bugs/57-errors-and-stalls.md#what-is-open) |
| A write was refused in a polite stop | 18030223 | [Bug 13](bugs/13-hole-in-a-pipeline.md) |
| A read was refused just over 3 s after a power loss | 18120143, 18120295 | A dial to a peer that is still down takes 3 s to fail. This has no test |
| Other refusals and waits, over 3 s after a storm | The other 12 | Four followed jumps of clocks, as in bug 57. The rest are not explained, and have no test. In 18122608 a shard took 7.4 s to start |

At `19573452`, calm seed 18020540 had a lane sealed and a write refused just after one step of every wall clock. That is not traced either.

At `3a93944a`, seeds 13009653 and 13013841 fail because a clock is slow, by 158 ms after a jump under lag, and by 10.3 ms after a cold start on starved nodes.
No promise bounds that, but the judge does, and its bound has not changed, so [it may object again](bugs/57-errors-and-stalls.md#the-old-seeds).

Seeds from 17600000 ran at `73ade058` until about 17600800, and four failed. Three were the judge's fault, and [are mended](bugs/56-gaps-in-the-judges.md). 17600761 has [a held `WB.ONCE` refused](bugs/new-jump-ends-a-hold.md) after a jump just as its node starts.

One expiry's date differed by 12 ms after moves, a backup and a restore, on a machine with a load average of 250. That run was not kept, but [a cause of just such a difference is fixed](bugs/17-lives-ended-early.md).

## A job can be lost without a ledger entry

- **A late reply is missed if both clocks of every node stood still, or of a majority that is out of touch with the rest**, which [nothing can show](bugs/21-one-machines-clock.md).
  It is also missed if a freeze undoes a jump at once, and the request waits it out in the network.
- **A batch consumer whose address also writes, or uses several nodes, has its items put in doubt while a node is away**, which raises the alarm and can fill a small shard. See [bug 2](bugs/02-silence-cleared-a-receipt.md).
- **A copy of a job on its scheduler's own connection can be taken for the push**, and an `unseen` entry gives way in the end. See [bug 2](bugs/02-silence-cleared-a-receipt.md).

## Wrong answers

- **A read is stale, or `UNSUBSCRIBE` skips messages, if a node and its witness were frozen together with both their clocks**, as a whole region may be. [No read that stays in its region](bugs/21-one-machines-clock.md#what-has-no-fix) can avoid that, and `reads = "quorum"` does.
- **A script in a pipeline across shards, or a move in a long one, that comes just before its destination expires** [can bring it a job that was pushed just after](bugs/17-lives-ended-early.md), with no fault.
- **A write that a frozen machine stamps as it wakes can still have its life cut short**, if [that machine restarts and a peer dies just afterwards](bugs/17-lives-ended-early.md). So it can if its clocks then catch up, or if it restarts after a short freeze or that of a second machine.
- **A key that was written just before a power loss** [can outlast its time by the outage](bugs/17-lives-ended-early.md), if its only other holder returns with an older or empty disk.
- **A power loss just after a slow commit** [can move the date of that write's expiry](bugs/17-lives-ended-early.md) by about as long as it took.
- **After a jump of both clocks of a node, lives on busy machines** [can be about 0.5 s longer](bugs/17-lives-ended-early.md), if their slot moves or more nodes jump.
- **Half of a shard's replicas whose clocks keep gaining alike** [can end its lives early](bugs/17-lives-ended-early.md) by nearly all that they gain, though they are a minority of the nodes.
- **An excused start whose wall clocks are all ahead** [ends lives by them](bugs/17-lives-ended-early.md).
- **A leap of under 0.3 s that fewer than half of a shard's replicas have seen** [ends lives early](bugs/new-more-ends-of-lives.md).
- **A slot can have two owners** while its true owner runs out of reach, if an operator gives the former owner old disks and excuses the true one, or puts every earlier shard and its cluster file back to before that was added.
  [That entry](bugs/16-two-owners.md) says why the shards that start cannot tell.
- **`undo-restore` with no options can undo a rightful restore** of the last day, if a shard that was restored with this one has since been restored by mistake, [out of the reach of all running shards](bugs/11-undo-of-a-repeated-restore.md).
- **A pipeline that is not strict can have a hole** if its client pauses for 10 s, or sends for 20 s, without reading its error, or if it has only ever sent one write at a time.
  [No node can tell](bugs/13-hole-in-a-pipeline.md) those from a client that has read its error and goes on.
  Half a second after a `MOVED`, a command that cannot be redirected can pass it. Behind a write that is refused for a `MOVED`, a pause of half a second is enough for a hole. With ioredis, node-redis and Lettuce, so is one of 20 ms once half a second has passed.
  go-redis 8 can apply a pipeline's tail twice on a connection that has sent only `Do` with names in capitals.
- **A cluster client's `SCAN` or `KEYS` can leave out a shard** if it [keeps an old list of masters](bugs/15-short-scans-and-early-nil.md) after `CLUSTERDOWN`, or another client at its address got that error in its place.
  One that stays connected through a restart can have them refused until it asks each other node for the slots, though its list is whole.

## Errors with no fault, and stalls

What only costs time is on [the page on performance](results-of-0.1.md#other-things-that-are-slow).

- [A bulk load](results-of-0.1.md#sixteen-vms-with-ordinary-packets) across shards gets refusals on full machines, when a lane is sealed.
- A rebuild failed 3 to 6% of the pops elsewhere on full four-core VMs. [Three causes of such failures are fixed](giving-way.md#when-giving-way-gave-up), but those VMs have not been tried again.
- A node that is slow only under load gets its gateways back whenever its lane opens again, and can then [fail its region's writes](one-slow-replica.md#what-remains) (`waybill-sim overload --replay 4`).
- A new shard [may never start](bugs/45-two-foundings.md) if `form` or `restore` is run again on a disk just as its replicas first meet, and links fail then too. With `form`, that takes five replicas, or one that stays down.
- A cluster client gets `TRYAGAIN` for half a second [behind a `MOVED`](cutting-one-pipeline.md#a-polite-restart) if it then sends that node what cannot be redirected, or if the home stops just then.
  To serve that command could change its pipeline's order. If it is a write, and the connection is never silent for half a second, its slot is then [refused there for up to 41 s](bugs/13-hole-in-a-pipeline.md).
- A pipeline across shards that is not strict can be [refused](cutting-one-pipeline.md#costly-commands) if one of its own commands is costly, and shares a commit with 36 ms of others.
  It can also be refused under a move's [brake](short-hand-overs.md#what-is-still-weak), on links so slow that one value makes a pass long.
- A move is [refused](bugs/17-lives-ended-early.md) if one of its keys is due at every attempt.
- Writes can be refused for over 3 s after most of a shard's clocks have jumped. A `log_size` of a few KiB keeps closing lanes.
- A hand-over can take [over its 500 ms](bugs/57-errors-and-stalls.md#what-is-open) if a replica fails in each shard, though both can commit. The simulator has shown 0.6 s, and accepts 1.5 s after a fault.
- A `FLUSHALL` that one shard runs late can get a [needless `UNKNOWN`](tracing-a-sweep.md#the-fourth-sweep) if that shard gains or loses slots twice just afterwards, and its answer is slower than the news of that.
- A polite restart can put [needless entries in doubt](pools-across-nodes.md#a-stopped-node-is-a-lost-node) for a script that only consumes, and for a scheduler whose pushes its node cannot recognise.
  A crash of that scheduler's own node also lists jobs that it has just pushed: [six in one scene](audit.md#tests-that-changed-with-overload-and-the-transport), where one was due.
- A write that its links cannot carry in the time of one try is [refused once or more](bugs/51-large-writes-refused.md), and each retry goes on from the last.
- On links that are narrower than the load, clients that pipeline can [see no pop for 5 to 11 s](bugs/46-lossy-udp-and-narrow-links.md). Links that lose a tenth of all packets still fail some writes.
- A path that drops packets of 1,280 bytes without saying so [acts like a cut](quic-in-the-node.md#a-path-that-shrinks) that comes and goes.
- On links of about 250 kB/s or less, the first pipelines of large pushes and pops can [strand jobs](bugs/54-late-pops-on-narrow-links.md): pops time out and are listed, where they should be refused.
- Overload [still strands jobs](admission.md#what-is-left) at six times a shard's load, when a link suddenly narrows, or when a gateway's own thread is seconds behind. Loaders across shards are refused when a lane is sealed, or their gateway stalls for 180 ms in a round.

## How often default seeds fail

No sweep of 20,000 has passed. Fixes landed between these, and the judge of clocks became stricter.

| Commit | Seeds | Failed | |
|---|---|---|---|
| `c61e7a3` | 4,000 from 1000000 | 8 | One lost a job after an undone restore, and one gave a stale read after a cold start. Both are fixed |
| `82b572e` | 3,000 from 3000000 | 7 | All drew clock faults. Four could end lives early, and three of those are fixed. Two refused a read, and one stalled a lane |
| `2bb0fac` | About 1,150 from 4000000 | 3 | All are fixed. One was the simulator's fault, and ended the sweep |
| `c475b46` | 16,000 from 5000000 | 25 | [All are traced](tracing-a-sweep.md). Four were the judge's fault |
| `a3349f07` | 7,860 from 7000000 | 31 | [Most came from two new changes](tracing-a-sweep.md#the-next-sweep), and are fixed |
| `cfe8f316` | 7,674 from 8000000 | 8 | [All are traced](tracing-a-sweep.md#the-third-sweep). Two left a hole in a pipeline, and two missed a late reply |
| `63760e48` | 12,000 from 9000000 | 12 | [Two lost a job](tracing-a-sweep.md#the-fourth-sweep), three missed a late reply, and three ended a life early |
| `b6b00b0b` | About 7,900 from 10000000 | 7 | One stopped a node, one left a hole, and one ended a life early. [Three were harmless](tracing-a-sweep.md#the-fifth-sweep) |
| `da6deb88` | About 7,700 from 11000000 | 8 | One left a hole, and one ended a life early. [Both are fixed](tracing-a-sweep.md#the-sixth-sweep) |
| `6b06d6e5` | About 19,800 from 12000000 | 18 | One lost a job (`37b7a1f4`), and one missed a late reply (`94d387c5`). Seven probably came from RTTs of zero (`4242029c`). The judges had just been tightened |
| `4f6026b4` | About 19,500 from 13000000 | 28 | Their causes are in [the index of bugs](bugs/README.md) |

## Default seeds from 73,000,000, at `90fc345c`

These four are open. Each is a late answer or a true error.

| Seed | What the trace shows |
|---|---|
| 73000029 | In a rolling restart on slow machines, a second lane of the shard was suspected as silent and sealed while one replica was starting. A write that had a successor in another shard could not be sent again, and got `TRYAGAIN`. Why that lane fell silent was not traced |
| 73000134 | An `MSET` across shards took 1.7 s, in which its node sent holds for its keys again and again. That looks like turns among rivals, for which 10 s are promised |
| 73000080, 73000133 | An answer was 0.6 ms late, and one 2.7 ms. Not traced |
