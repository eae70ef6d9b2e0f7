# Finding the jobs that a scheduler has lost

**The problem.** The gateway used to guess which writes were a scheduler's pushes. With [the history](history-of-removals.md), the operator says which way jobs are meant to go, and `waybill lost` must name exactly those that did not.

## Lost

A job is lost if it left the schedule, has left no key of the route since, and is in none now.

- **Recording pushes too** would spare the look at the live queues. It would also double the history, and fill it with every `SADD` of a cache. So each replica looks through a snapshot instead.
- **A difference of two sets**, as in the trial, is wrong for Huey, whose jobs pass through the queue *before* they are scheduled. Traces are compared by order time, which all shards share.
- **Equal jobs** that were taken together first counted as each other's return to the schedule. A test of three twins showed that.
- **Slots move** between two shards' answers, so a look begins again unless every shard owns the same slots in both of its rounds.

## In flight

Huey takes all due jobs at once and pushes them one by one, so 300 take 40 s across regions. No fixed grace period suits both that and Sidekiq. So jobs that were taken together are in flight while any of them still arrives.
A job that waits in a queue has no time of arrival, only the queue's last change. If that is recent, the command looks a second time.

Real Huey 3.6 (300 jobs) and Sidekiq 6.4 (200) ran on two shards, and their node was killed three times. There were five runs.

| | Huey | Sidekiq |
|---|---|---|
| Named while it was at work, before any kill (two runs read) | 0, with 144 in flight | 0 |
| In the ledger for the schedule afterwards (the same two) | 300 | 6 or 7 |
| Named as lost | 140 to 142 | 0 or 1 |
| Named, though it had run (checked in the last three) | 0 | 0 |
| Not run and not named | 1 | 0 or 1 |

Each job of the last row, in the runs that checked it, had reached its queue and was in that queue's ledger: a worker's pop was in doubt. The first two runs went on with `--put-back`, given twice, and no job ran twice.

One job of an early run seemed to be on no record, and that run had not read the queue's ledger. Seven more runs of Huey did, each with 300 jobs and three kills.
Every job had run, was named as lost (193 to 283), or was in the queue's ledger (1 or 2). None was named that had run, and a mistyped `--into` was refused each time.

## An outage is no loss

An independent check cut Huey's region off for 9 s while it held 367 jobs, and ran `--put-back`. All 367 were named and put back, though Huey went on to push them.

| Option | Result |
|---|---|
| Add the longest hold to the grace period | Not built. The guides advise ten minutes, and a scheduler whose push fails goes on to the next job, so no time is enough. |
| Spare the jobs of a node that is silent, or is cut off and has a hold | Right with a hold. Without one, Huey was still failing its way through the batch when the cut healed, and 75 jobs ran twice. |
| **Spare the jobs of any node that is silent or cut off** | Chosen. The command says that it cannot tell, and an explicit `--grace` overrules that. |

A node that refuses connections has no push waiting, so its jobs are named. The alarm asks no node, and may ring during an outage.

## Cannot tell

A missing record would make a finished job look lost, and putting that back runs it twice. So a take is not judged if any later part of the history is missing. A flush and a restore count as such parts.

Our first version let any shard's gap count. One list with 25,000 pops a second then left an operator nine minutes to name a job, anywhere in the cluster. Two changes followed.
A shard's gaps do not count if it has owned none of the route's slots since. And the alarm, which reads each record while it is fresh, passes its verdicts on to the command.

## Only once

A table of settled records would be replicated state with a bound of its own. Instead a put-back is a `WB.ONCE` under an id that names the record, and the history notes it.
`WB.ONCE` stops two attempts within five minutes, and the search that comes first shows any earlier one. An item that the ledger has too goes back by `WB.REQUEUE`, which the history also notes.

That left two ways to put an item back twice. A `WB.REQUEUE` between the search and the reading of the ledger showed in neither, and a race over 3,000 jobs doubled 9. The ledger is now read first.
And an item could be listed *after* its put-back, as when its hung worker was then killed. So a shard does keep [a mark](one-entry-for-a-removal.md) for each put-back after all, and lists none of those.

## Wrong options

A mistyped `--into`, or no `--id` for a scheduler that changes its jobs, made every job look lost, and `--put-back` then ran them all twice. A warning was printed, after the fact.

| Option | Outcome |
|---|---|
| Refuse if no job has arrived | Kept, but not enough. `--into` may lack one queue of five. |
| Refuse above some share of lost jobs | Not built. Huey really loses half of a batch, and a small queue is far below any share. |
| **Look for the lost jobs in every key and its history** | Chosen. It names the key to add. A log of copies looks like a queue, so the operator has to say which it is. |
| **Also compare their random-looking words** | Chosen, since a wrong `--id` hides a job from the first search. Words that several jobs share are ignored. |

That still passed a job that went to a stream, a hash or another database, and one with only a numeric id that was changed on its way. The search now covers every type and database, and keys' names.
A job without random words is known by each of its numbers with the word before it, as in `id 17`. Two jobs can share that, which only makes the command refuse. A stream has no history, so one that has dropped entries since is an objection too.

What is left leaves no trace: a scheduler that runs the job itself, or keeps it in a string or hash that is gone, sends the cluster nothing that a dead one's cache would not.

## What stays open

A job that someone deletes on purpose looks lost, and an equal job from another producer passes for a lost one. The shard gets the same commands in both cases.

Only the node that took a job is asked about an outage. A pool may have its push waiting at another.
