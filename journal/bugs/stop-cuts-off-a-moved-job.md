# A graceful restart runs finished Asynq tasks twice

**Open. Redis does the same.** Found by an independent check of stock clients.

**How it shows.** Three Asynq servers worked through `waybill restart` of their node, and 3 of 400 tasks ran twice. No task is lost.

**Cause.** Asynq's script moves a task to another list, which begins no follow-up, so the node closes at once. The worker's report meets a refused connection, and the task's lease runs out.
Asynq 0.26.0 means to send the report again, but `markAsDone` has cancelled the context that its retries use.

**Redis.** Redis 8 with `appendfsync always` got SIGTERM under the same servers. Down for 1 or 3 s, it made 1, 2, 0 and 2 tasks run twice. Started again at once, it made none in two runs.

**Tried.** A script that may write and returns a string counted as a pop. A stopping node refused its repeats, and waited up to 3 s for its host.

| On a local cluster of two shards | Without | With |
|---|---|---|
| Tasks that ran twice, in two runs | 3 and 3 | 0 and 0 |
| The restart under Asynq | 4.0 s | 6.3 and 6.9 s |
| The restart under a script of `EXPIRE` and `GET`, beside an idle connection (three runs) | 3.9 to 4.2 s | 5.5 to 5.6 s |
| How long that script got no answer | 1.0 s | 2.7 to 2.8 s |

It was not kept, since it turns away programs that take no jobs. A task of over 3 s could also still end while the node is away.

| Not built | Why |
|---|---|
| Look for a move in the script's text | A gateway keeps no texts, and may see only `EVALSHA`. |
| The shard tells of a script that has moved an item | It needs a new field in the outcomes. This is the next thing to try: it would confine the wait above to takers. |

**Test.** `known_bug_a_stopping_node_does_not_wait_for_a_job_that_a_script_has_moved`.
