# A mass of spent jobs stopped their queue

**Fixed** from level 4.

- **Who found it.** An independent test of the limits.
- **How it showed.** 500,000 leased jobs that had had all their tries fell due together, beside 2,000 workers and many fresh jobs. In the next 20 s, 1,263 takes got a job and 25,170 got `TRYAGAIN`.
- **Cause.** Each take buried all that it could afford, though it wanted one job. So all takes were costly and of one kind, and the shard put them off for their debt.
  A take that waited was also woken again and again within one request, which was charged for all that it buried.
- **Fix.** While over 256 jobs are due, a take buries three more than its `COUNT`, and leaps over the rest. Only the chores wake a take again that has done nothing but bury. In the same test 58,613 takes got a job, and none failed.
- **Cost.** The mass is buried half as fast: 254,000 in that time, against 496,000. With no waiting worker, it goes only as fast as takes come. Until it has gone, a job that falls due reaches a waiting worker up to 100 ms late.
- **Test.** `a_mass_of_spent_jobs_makes_no_take_or_push_costly_and_is_buried_all_the_same`, in `machine`. It fails without either half of the fix.
