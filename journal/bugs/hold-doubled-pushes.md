# The cluster file's hold doubled pushes

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** With `clients.hold`, a cut of 10 s made stock redis-py queue jobs twice, and its callers saw no error.

**Cause.** A push that was on its way as the cut began was applied by the other regions, and then waited for its answer with the unsent ones. Its client timed out and sent it again.

**Fix.** There are two rules, for the file's hold only.

- A push that has been sent gets `UNKNOWN` within `late_after`, if its library may re-send. That holds wherever the copy would have gone.
- A node notes each write in doubt whose client hangs up after a long wait, and gives its host's next copy `UNKNOWN` (`gateway/src/node/retries.rs`).
  That covers counters, scripts, any timeout, and a write that leaves at the heal just before its client gives up.

The plan was `UNKNOWN` for every write in doubt. But the hold is there because the workers of Celery, RQ and arq exit on errors, and most of a worker's writes only keep books.

**Cost.** Producers see errors as a cut begins. The first rule [lost workers' retries](early-unknown-lost-a-retry.md), and the second [missed some copies](held-copy-went-unnoticed.md).

**Test.** The first three tests of `crates/gateway/tests/pipelines/resends.rs`. Its `known_bug_` tests show what is open.

**Libraries.** In `scripts/queues faults`, one job of Sidekiq's was pushed again and ran twice before the fix, and none after it. No worker exited. Dramatiq's example keeps redis-py's timeout of 5 s, against its page's advice,
and left up to three delayed jobs unrun in one run of three before, and in two of three after.
