# A needless abort of `WATCH` makes arq drop a job

**Open.** An independent check found it, and no fix has been tried. The abort is as frequent at `3a93944a`.

**How it showed.** In each of three runs of `scripts/queues faults` with arq, one to three of its 854 plain jobs never ran. In the two runs that were traced, nothing of them was in the store.
With no fault, and other clients deleting keys of the same database, 28 of 1,286 calls of `enqueue_job` returned `None` and queued nothing.

**Cause.** arq watches the absent key of a new job, and takes an abort to mean that the job is already queued. An absent key has no stamp of its own, so its `WATCH` also fails when another key of its slot is deleted or expires.
arq's workers delete keys for every job. The example does not look at what `enqueue_job` returns, and on Redis it would not need to.

**Test.** `watches::known_bug_a_watch_of_an_absent_key_outlasts_the_deletion_of_another`, in the simulator, is expected to fail.
