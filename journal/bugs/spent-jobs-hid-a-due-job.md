# Spent jobs hid a due job, and a later pair got its turn

**Found by** an independent test of the new forms of `WB.TAKE`.

**How it showed.** Behind 60,000 jobs that had had all their tries, `WB.TAKE … OR` passed over a due job of its first pair. It gave the second pair's job, and then nil.

**Cause.** A take walked past spent jobs one by one, and gave up at half of its work. It then treated the pair as empty.

**Fix.** The group of leases also keeps its line by the number of tries, so from level 4 a take leaps to the first job that has tries left. Only entries that someone has deleted can still make it give up. It then clears some and answers nil, and no later pair gets a turn. To do only that would have kept the order, but answered nil while jobs waited.

**Cost.** Each leased or delayed job has 40 more bytes in a second tree, which is not saved, and for which its weight and prices were not raised. The time that this adds to a take and a booking was not measured. [A job on its first try has since left that tree](../cheaper-jobs.md).

**Test.** `any_number_of_spent_jobs_hide_no_due_job_of_their_own_pair_or_a_later_one` and `a_later_pair_gets_no_turn_while_deleted_entries_hide_a_due_job`.
