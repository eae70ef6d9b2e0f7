# A producer's next job was taken for a copy

**Fixed, and never released.** Found by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, a producer opened a connection for each job, and sent `INCR enqueued` and a push. In a cut, the first job got its early `UNKNOWN`. The second job's `INCR` was refused as a copy, and its push with it.

**Cause.** Writes with an early reply counted as given up at any close, unless the client had sent more.

**Fix.** An early reply is a reply. Its writes count as given up only if the client is owed another reply of that pipeline.

**Wrong guess.** We first took a reset to show that the reply was unread. But Jedis always closes with one, and an independent check saw its next equal push dropped.

**Cost.** A client that times out just as its early reply leaves, and sends the push again, doubles it. Keep `late_after` below the client's timeout.

**Test.** `a_client_that_has_read_its_early_replies_has_given_nothing_up` in `crates/gateway/tests/pipelines/resends.rs`.
