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
