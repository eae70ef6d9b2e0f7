# A paused node doubled a held push

**Open: a fix was tried and undone.** Found by an independent check of recorded requests.

**How it shows.** Under `clients.hold`, a node was paused for 7 s. redis-py timed out on a push, hung up, and sent it to the same node again. Both copies ran, for 8 pushes of 8.

**Cause.** The node hears of the hang-up before it has read the push, so it finds nothing held. It then runs the push as a half-closed client's.

**Tried.** We dropped input that might have waited past `late_after`, if its client had hung up and its library awaits each reply.
An independent check of that change found that it lost jobs. Huey's workers, and schedulers that use redis-py's `from_url`, do not send a push again after a timeout, and have no other copy of the job.
Pushes that had waited for just under the timeout still ran twice.

**Decision.** The node cannot tell whether a copy will come, so it runs what it was sent, as 0.2.0 does. `WB.ONCE`, `unique_pushes` or a client that does not re-send prevents the second run.

**Tests.** `a_write_that_its_client_gave_up_while_the_node_was_paused_is_run` and `known_bug_a_push_that_is_sent_twice_to_a_paused_node_runs_twice` in `crates/gateway/tests/pipelines/resends.rs`.
