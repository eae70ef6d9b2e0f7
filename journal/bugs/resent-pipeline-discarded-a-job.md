# A re-sent pipeline's library discarded a popped job

**Fixed in the main, and never released.** Independent checks of held writes found it.

**How it showed.** Under `clients.hold`, redis-py sent `RPUSH done` and `LPOP jobs` again. It raised the push's `UNKNOWN`, and the pop's job was in no list or ledger.

**Cause.** The node refused the copies of some writes, and ran the rest.

**Fix.** A pipeline that may take something runs whole again. [The entry on lost tails](resent-pipeline-lost-its-tail.md) has the first attempt, the cost, what remains and the tests.

An early `UNKNOWN` did the same to a pop that another shard had answered, with no re-send. A push behind such a pop now waits: `a_push_behind_an_answered_take_gets_no_early_reply`.
A script or transaction that has been answered does not count as a take, since a lone one's copy must still be refused. That is open, and has no test.
