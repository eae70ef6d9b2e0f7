# A graceful restart runs finished Asynq tasks twice

**Open.** Found by an independent check of stock clients.

**How it shows.** Three Asynq servers worked through `waybill restart` of their node, and 3 of 400 tasks ran twice.

**Cause.** Asynq's script moves a task to another list, which begins no follow-up, so the node closes at once. We infer that the worker's report then fails, and that the task's lease runs out.

| Option | Why not |
|---|---|
| Wait after every script that returns something | The node could not tell the next take from the report, which is a script too. It would refuse both, or never stop. |
| The shard tells of a script that has moved an item | It needs a new field in the outcomes. And the node waits 3 s for one item, so a longer task would still end while it is away. |

Neither was built. No task is lost.

**Test.** `known_bug_a_stopping_node_does_not_wait_for_a_job_that_a_script_has_moved`.
