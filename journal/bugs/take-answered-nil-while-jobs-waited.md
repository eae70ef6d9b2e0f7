# A take answered nil while jobs waited

**Fixed.** Found by an independent check of job queues.

**How it showed.** With some 370 due jobs that had had all their tries, `WB.TAKE` gave nil though its list had a job. So did `XREADGROUP CLAIM` behind deleted entries. And `WB.DONE` refused the ids that `XRANGE` shows.

**Cause.** Entries that were only passed over used up the command's page.

**Fix.** From level 3 a page that has given nothing has room for one more. A take also looks past the dead jobs that it cannot afford to bury. A token may end in `-0`.

**Cost.** That search was bounded, so a job that was due behind tens of thousands of dead ones waited for later takes. [Level 4 ended that](spent-jobs-hid-a-due-job.md).

**Test.** `a_take_finds_a_job_behind_more_dead_ones_than_it_can_bury` and the two after it, in `crates/machine/src/state/tests/leasing.rs`.
