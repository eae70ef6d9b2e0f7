# The history lacked delayed and dead jobs

**Fixed.**

- **Found by** an independent test of leased and delayed jobs.
- **How it showed.** Of a delayed job that had run, `waybill history` said "no such item" and exited with 0. Of a dead job it said only that it had been leased.
- **Cause.** Only a take from the list was recorded.
- **Fix.** From level 4, a delayed job's first take and a move to the dead list are recorded too. They wait for the level since records are numbered alike on all replicas. `--put-back` refuses them, as their key is a stream.
- **Cost.** One record for each such job. A job that is pushed, leased and booked costs what it did.
- **Test.** `a_delayed_jobs_first_take_and_a_move_to_the_dead_list_are_recorded` in `machine`.
