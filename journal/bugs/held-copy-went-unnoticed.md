# The copy of a held write went unnoticed

**Fixed at one node.** Found by an independent check of [the hold's guards](hold-doubled-pushes.md).

**How it showed.** Under `clients.hold`, stock redis-py still queued some jobs twice in a cut of 10 s: often in a pipeline, and now and then alone.

**Cause.** A trace of each client's sends caught three doubled pushes in twelve cuts of 100 producers. Each was sent again 35 ms after a timeout that fell just behind the heal.
The node noted only the writes that were unanswered when it read the end of their connection. That missed four cases, which were found by reading:

- The reply reached the socket between the client's timeout and its close.
- A busy node read the new connection first, since it reads by priority.
- A push was answered while a later command of its pipeline was held.
- A write that was still unparsed got fresh time after its client had left.

**Fix.** A connection keeps the names of its answered writes until its client sends something new (`connection/exchange.rs`). They count as given up if it hangs up on a held command, or resets the connection behind a late reply.
A push counts after an orderly close too, since a proxy hides the reset. A hang-up is reported as soon as the poll shows it.

**Rejected.** Giving the copy the first reply: if it were a new write after all, it would be lost in silence. An early `UNKNOWN` for scripts: workers fetch their jobs with those.
One for increments was built and taken out again: Huey's workers need the count, and lost tasks.

**Cost.** A program that opens a connection for each push, and pushes the same item twice at a heal, gets one needless `UNKNOWN`.

**What remains.** A node knows nothing of what was given up at another. So a write in doubt that is no push, or any that leaves at the heal within one commit of its client's timeout, runs again if its copy goes to another node.
Only the shard could know, if it kept a name for every write of such clients until its reply was read. That was not built.

**Tests.** `crates/gateway/tests/pipelines/resends.rs`, from `a_push_that_is_answered_ahead_of_a_held_command_does_not_run_again_with_its_pipeline` on. Its two `known_bug_` tests that end in `at_another_node` show what remains.
