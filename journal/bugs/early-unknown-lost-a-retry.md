# An early `UNKNOWN` lost a worker's retry

**Fixed, and never released.** Found by an independent check of clients and connectors.

**How it showed.** Under `clients.hold`, a cut of 3 s lost acknowledged tasks of Huey and Celery.

**Cause.** A worker pushes a task back to retry it. [A push in doubt got `UNKNOWN`](hold-doubled-pushes.md) after 2 s and was withdrawn, and the worker only logged the error.
Likewise, the copy of a timed-out `ZADD` or `HSET` was refused, though the first had been withdrawn.

**Fix.** The client hears `UNKNOWN` early, but the write stays in its pipeline with its hold (`pipeline/forewarning.rs`). Its session applies it once at the heal. The copy of an unanswered write that only stores is run.
Celery's messages, which are known by their form, get no early reply: it has no timeout, and after an error it either drops the task or publishes a second one.

**Wrong guess.** The first version dropped the write if its client closed right after the error. Celery still lost 7 tasks of 30.

**A second mistake.** An independent check of this fix saw a confirmed `SET` overwritten by its own thread's earlier one, after the library had reconnected. So the host's later writes to those slots now wait too (`node/unordered.rs`). Those at other nodes do not. That in turn lets a shard that is down stall another's queue, which is [mended in part](down-shard-held-up-a-healthy-queue.md). We tried withdrawing pipelines that span shards, and undid that, since a cut of 3 s then dropped 8 pushes of 30.

**Cost.** A program that sends such a push again after `UNKNOWN`, against the manual, now always doubles it. The connection's later commands wait for the heal. Pipelines that also read or take were [mended later](early-unknown-dropped-a-push.md).

**Tests.** `one_that_has_got_unknown_is_still_applied_at_the_heal` and `the_copy_of_a_write_in_doubt_runs_if_it_only_stores` in `crates/gateway/tests/pipelines/resends.rs`.
