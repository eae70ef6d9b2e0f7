# A re-sent pipeline's library discarded a popped job

**Fixed in the main, and never released.** Independent checks of held writes found it.

**How it showed.** Under `clients.hold`, redis-py sent `RPUSH done` and `LPOP jobs` again. It raised the push's `UNKNOWN`, and the pop's job was in no list or ledger.

**Cause.** The node refused the copies of some writes, and ran the rest.

**Fix.** A pipeline that may take something runs whole again. [The entry on lost tails](resent-pipeline-lost-its-tail.md) has the first attempt, the cost, what remains and the tests.
