# `status` omitted delayed jobs until a worker had asked

**Fixed.**

- **Found by** an independent test of leased and delayed jobs.
- **How it showed.** 500 delayed jobs were due, and `status` showed no queue. It also showed no leases of a queue whose takes were in a script.
- **Cause.** Leases were found only through a `WB.TAKE` that named their list.
- **Fix.** Leases whose list is not known are shown under the name of their stream.
- **Test.** `delayed_jobs_are_shown_before_any_worker_has_asked_and_then_with_their_list` in `machine`.
