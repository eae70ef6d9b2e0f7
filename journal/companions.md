# A pop shares the fate of its pipeline

**Decision.** A pop is in doubt if the node fails, or never answers, a command that was unanswered together with it. Where the job has probably been used all the same, the doubt is *weak*, and a shard lists it only while its ledger is under an eighth full.

## The problem

A library that raises a pipeline's first error [discards the jobs in its other replies](bugs/refused-command-discarded-a-job.md). The protocol does not mark pipelines. On a shared connection the same bytes come from callers that have nothing to do with each other.
If all their pops were listed, the ledger would fill and stop the queue. One shard's outage would then stop another's workers, and a full shard could not be drained.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse the pop too | It is usually answered before the other command fails. |
| Tell shared connections from pipelines by their traffic | Callers that wait for replies in order fall into bursts, which look like pipelines. |
| List nothing for a shared connection, or for `OOM` | node-redis, GLIDE and redis-rs share their connection and drop whole pipelines too. |
| Give each connection a ration of entries | Many connections still fill the ledger, and a real loser goes unlisted once its ration is spent. |
| Keep a copy, and recall it at the failure | The copy dies with its node, and the node's death fails the pipeline too. |
| **Keep the receipt open, and let the shard pass over weak doubts** | Chosen. The bound holds by construction, for any number of nodes and connections. |

A doubt is weak for an `OOM`, for a library that shares its connection, and for a connection that has sent more while it was being answered. A worker with a connection of its own does lose each such job, so its doubts are firm. If they fill the ledger, its pops stop, which is right.

A suspicion does not close the receipt. Otherwise a weak doubt, which the shard may drop, would take the place of the report that the reply was late or never sent.

## The price

A worker that reads its job, and closes while a later command is unanswered, now has that job listed. Its node sees just what it sees of a pipeline that has timed out.
A test of the simulator demanded an empty ledger there. It now demands exactly that one entry, and none if the worker has awaited the later reply.
The former test also showed that replies behind a pop are delayed for a client that is leaving. A unit test now does. We tried a scene with `QUIT` for that, but its reply leaves together with the job, as it did in 0.2.1.
A client that closes with that `+OK` unread has its job listed, in 20 tries of 20 on either release.

## What is left

- Once the ledger is an eighth full, a pipeline that is dropped on a shared connection or for an `OOM` has its job only in the history.
  Any finite ledger has such a bound. A worker that pipelines a pop with a write drops a job for each `OOM`, without end. To list them all, the shard must in the end refuse pops, and then nothing can drain it.
  A second reader checked this argument and found it sound.
- A cluster client splits a pipeline among nodes. The pop's node sees a lone pop with a timely reply, and the other sees only a read, so neither can list the job. `known_bug_a_job_is_listed_if_another_part_of_a_cluster_clients_pipeline_fails` shows that.
  If that other node dies, the pop's node sees exactly what it sees of a worker that pops alone. So it could only list every pop on the cluster address while any node or shard is away, or has just failed a command.
  [We built that](#doubting-pops-beside-an-unwell-node), and took it out.
- Below level 4 a shard lists every weak doubt.
- A pipeline whose pop is answered before its failing command has arrived counts as two.

## Doubting pops beside an unwell node

[The trial](trials/doubt-pops-beside-an-unwell-node.patch) puts a pop in weak doubt if it came to the cluster address, cannot block, and is confirmed while any master of the region takes no writes.
Forty workers used redis-py 8.2 on two shards. Half pipelined `LPOP` with a `GET` for the other node, and half popped alone, as the manual says. Each row is one run on real processes.

| Fault | Jobs dropped | Listed before | Listed by the trial | Delivered jobs that it listed | Of those, lone pops |
|---|---|---|---|---|---|
| The other shard has no majority for 30 s | 140 | 0 | 136 | 1,103 | 1,083 |
| The same for 4 s, three times | 20, or none in the run before | | 20 | 653 | 547 |
| The other node is paused for 30 s | 20 | 0 | 20 | 1,963 | 1,170 |

So it finds nearly all, among 8 to 98 times as many needless entries. It lists three quarters of the jobs of workers that did nothing wrong, and nothing tells their entries from the others.
An operator who requeues them runs them twice, and at 36,000 pops a second they soon fill the eighth, after which the trial and every other weak doubt list nothing. We judge that to be the worse bug.

It could not be complete either. A master that is well can still answer `OOM`, or refuse for load, and in a large region an idle gateway pings each master only every 15 s.
Having the failing node tell its region would cover those, but not a dead one. It would also let one client's refused commands put every other's pops in doubt. That was not built.
No rule can spare the lone pops, since their node gets the same bytes at the same times in both cases.
