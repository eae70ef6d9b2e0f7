# The trial of faults stopped before it had counted three libraries' jobs

**Fixed.** The causes were in the trial and the examples. [arq's lost jobs](new-needless-abort-drops-a-job.md) were the system's.

**How it showed.** `scripts/queues faults` stopped with "no job ran in REGION" for RQ, Dramatiq and Celery. When it was made to go on, it called 559 of RQ's 828 jobs missing.

**Cause.**

- An RQ worker takes 2.7 s for a job. In a window of 7.5 s it got two in a row that are meant to fail their first attempt, and the trial took that for idleness.
  Four workers also run under 2 jobs a second, and are given 8. The missing jobs were still in the queue.
- Celery's worker in the region that had been cut off stood still for 41 s after it reconnected, until the load ended. That is [the race for its shared record](../../docs/libraries/celery.md#settings), and the example lacked the setting against it.
- Dramatiq's workers poll, and an idle one backs off to about a second while a busy one polls at once. A healthy worker got no job for 7.5 s. This cause comes from Dramatiq's code and the workers' shares; the runs that stopped were not traced.

**Fix.** A planned failure counts as work. A library is still counted 100 s after the last job, unless its workers have not paused for 10 s since then, and it is then counted at their first such pause.
The load, the faults and the windows are as they were. Celery's example has its setting, and Dramatiq's workers poll every 50 ms.

**Cost.** The trial takes a quarter of an hour with RQ.

**Test.** `scripts/queues faults`, whose [counts](../../docs/libraries/README.md#once-twice-or-never) have no job missing. In a second run, one of arq's 854 jobs had not run at the count.
That run's store was not kept, but an independent check reproduced it. Twelve kills of a worker with its region left five of 1,176 jobs that the trial would have called missing.
Each was whole in the queue, the killed worker had claimed it without yet having read it, and it ran when that claim ended after 310 s. The trial now looks for such jobs in the store, and counts them apart.
