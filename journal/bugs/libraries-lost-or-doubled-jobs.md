# Six libraries lost or doubled jobs with the manual's settings

**Found by** independent tests of the clients and of the job libraries.

**How it showed.** When a node was killed, Lettuce, redis-rs and Redisson pushed jobs twice and reported no error. RQ lost a job in 5 of 48 warm shutdowns. Dramatiq deleted
failed messages at a restart, and stranded delayed ones. Celery lost 2 of 525 tasks behind HAProxy.

**Cause.** The first three re-send by default, and the manual's advice was wrong or absent. The others drop a job if one write fails, or if a signal comes during it.

**Fix.** Each has a set-up in its page and in `examples/`. [The design](../library-set-ups.md) has the options.

**Cost.** Users of the three Python libraries copy a file or two. Celery makes one more write for each task, Dramatiq's commands each leave an id of `WB.ONCE`, and an idle RQ worker takes up to 7 s to stop.

**Test.** `scripts/resends` and `scripts/queues setups`.
