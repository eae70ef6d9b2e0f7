# A take answered nil beside a due job whose booking then failed

**Fixed.** Found in a review of [jobs in one commit](../parallel-commit.md).

**How it showed.** A lease had ended, and its worker booked the job late. The worker's node died before the hash's part was saved. A take in between answered nil, though the job had been due all along.

**Cause.** A job in doubt is postponed, so that takes go on with the others. Nothing told an empty queue from one whose only due job was postponed.

**Fix.** No nil is given while a job in doubt is due. That covers a take in the log, in a transaction or a script, one that is tried as a read, and the timeout of one that is parked.
The postponement is now longer than any delay, so one look at the stream's line finds the first such job. A take that can get another job or park does so at once.

To refuse a late booking its intent would not do. A job also falls due while it is in doubt, and every booking of a short lease would take two commits.

**Cost.** Such a take waits for a commit. While the shard of that job's hash is down, it gets `TRYAGAIN` where it got nil. Any take beside jobs in doubt makes one more look-up.

**Tests.** `a_take_gets_a_due_job_whose_booking_then_fails` in the simulator, and `no_take_answers_nil_while_a_job_in_doubt_is_due` in `crates/machine`.
Two older tests there demanded the nil. One now shows that the take gets another job, and the other that it is put off.
