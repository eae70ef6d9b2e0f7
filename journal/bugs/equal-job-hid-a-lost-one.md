# An equal job hid a lost one

**Fixed where the cluster has any sign of it.** Found by an independent check of schedulers.

**How it showed.** A scheduler's push failed at a dead node, and another producer pushed an equal job. `waybill lost` said "0 lost" and exited with 0, and an alarm stayed silent.

**Cause.** Without an id, any equal item counted as the delivery. A scheduler with a pool of connections sends the same commands.

**Fix.** What differs is that a node was away. Each replica remembers when it has missed a peer for 2 s or more, and a take at such a time is unproven unless its job has an id.
The command shows it, exits with 3, and does not put it back. An alarm warns for an hour.
At first a replica that had restarted vouched for the time before, and so for its own death. An independent check of the fix found that. Such time now counts as an outage.

| Other rule | Why not |
|---|---|
| Every take without `--id` is unproven | Our first fix. A healthy cluster gave 3, which broke the scripts that followed 0.2's manual. |
| A job with a long number has an id | An account's number passes for one. We go by the name of the field. |
| A job is unproven if it has arrived more often than it was taken | Here it arrived once. And a healthy job that passes through two queues arrives twice. |

**Cost.** Jobs without an id that were taken during a restart, or before one of the replica that answers, give 3, until `--since` leaves them out.

**A scheduler that dies while all nodes run.** We held that the cluster then gets what a healthy one sends. That is true only of the shard: the gateway sees the connection end, or fall silent, after its take.
It now remembers that, and the command and the alarm ask the node that the record names. To log the fact would spare that question, but cost a commit for every worker with a long job. We did not build that.
To demand the push on the take's own connection would leave no gap, but would give 3 for every healthy scheduler with a pool, so at first we did not.

**A scheduler that drops a job and goes on.** Beside exactly one equal job, it sends the bytes of a healthy one with two connections. We first let both pass, and counted any later write as the push, even a heartbeat.
Now we do demand the push on the take's own connection: the gateway keeps a fingerprint of each taken item until that connection stores it. So a healthy scheduler with a pool and no ids gets 3, which is the truth.
That replaced the rules about silence and about a second copy. A connection that owes 1,024 items is a worker's, and is followed no further, so a steady worker pays nothing.

**What is left.** The gateway does not know the route. A scheduler that stores the very job in some other collection, or passes it to a script that drops it, counts as having pushed it.

**Test.** `a_single_twin_hides_no_job_whatever_else_its_scheduler_goes_on_to_write`, `an_equal_item_proves_a_delivery_unless_a_node_was_away_and_the_job_has_no_id`, `an_equal_job_proves_nothing_if_the_scheduler_has_ended_or_fallen_silent`, and the one after it.
