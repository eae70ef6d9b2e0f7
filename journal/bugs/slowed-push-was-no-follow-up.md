# A push that waited for its user's share was no follow-up

**Fixed.** An independent test of the clients found these with stock Huey, as a user with a `work_share`. No release had shares.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A scheduler took 100 tasks with a script, and its next push was slowed. A stop or a kill 3 s later left up to 89 in no key and no ledger | A slowed command stays in the input, and only the pipeline's writes stopped the beats. So the node was quiet, and the receipts ended | A slowed command of any kind stops the count for its user's takers. If it is dropped, their items are in doubt. A stopping node slows nobody | `a_job_whose_push_is_slowed…`, `a_stopping_node_runs_a_push…` |
| `lost --put-back` returned 87 jobs whose push only waited, and they ran twice | The node's report of waiting writes also looked only at pipelines | It counts each command that the node itself has put off | `a_node_says_that_a_slowed_write_waits` |
| 150 slowed writes of 8 MiB took 1.2 GiB | A deferred command was in no count | A large one counts as unfinished, which has a limit | `a_large_command_counts_while_it_is_deferred` |
| With no hold, Huey popped and dropped a quarter of its queue | Pops pass a share. The worker's next command got `TRYAGAIN`, and it dropped the task in hand | A file must give a hold to each user that can write and has a share | `a_user_that_can_pop_has_a_share_only_with_a_hold` |

**Options that we turned down**, by reasoning:

- To count a slowed command as any waiting write would stop the beats of all users for up to a minute each. One team could then fill the ledger with the open receipts of another. `a_slowed_team_keeps_no_receipt_of_another_open` guards that.
- To slow pops too only makes the loss rarer, since the share can close between a pop and the next command.
- Never to refuse for a share is a hold that nobody has asked for. A client with a short timeout would then send its writes twice.

**Cost.** A team is not limited at a node that is stopping, which takes a minute at most. `lost --put-back` waits while a team is being slowed. A connection that sends `WB.HOLD 0` can still be refused while it holds a job.
