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

**What is left.** If the scheduler itself dies while all nodes run, the cluster gets exactly what a healthy one sends, so no verdict can differ: `known_bug_without_an_id_an_equal_job_hides_a_lost_one_if_no_node_was_away`. A replica of release 0.2 tells of no outages.

**Test.** `an_equal_item_proves_a_delivery_unless_a_node_was_away_and_the_job_has_no_id`.
