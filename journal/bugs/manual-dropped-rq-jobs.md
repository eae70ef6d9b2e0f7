# The manual had operators drop RQ's jobs from the ledger

**Fixed.** An independent check of queue libraries found it.

**How it showed.** A node was killed as it handed jobs to `rq worker high default`. The manual said that RQ recovers such jobs, so their entries were dropped. All three stayed `queued`, in no list or registry.

**Cause.** RQ moves a job to an intermediate list only if its worker has one queue, as in `scripts/queues`. With several it pops. The ledger was right, and the manual wrong.

**Fix.** The manual says to requeue them.

**Test.** None, since the product has not changed.
