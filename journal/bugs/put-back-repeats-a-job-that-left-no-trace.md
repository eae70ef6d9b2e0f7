# `lost --put-back` repeats a job that left no trace

**Fixed.** Found by an independent check of schedulers.

**How it shows.** A scheduler takes a job and runs it itself, or passes it on in a string or hash that is then deleted. The job counts as lost, and runs again if it is put back.

**A job that the scheduler ran itself cannot be told.** Take two schedulers that each remove a job and are killed a second later. One has run the job, and the other was about to push it.
Both have sent the same bytes, so the command must do the same for both. To spare the first is to leave the second, and any job whose push met a dead node looks like the second.
The command already refuses if no job of the route has arrived, which covers a scheduler that runs all its jobs.

**A string or hash could be told, at a price.** None of these was built.

| Option | Why not |
|---|---|
| Record each string and field that is deleted, overwritten, expired or evicted | Nearly every write of a cache is one. The history would reach back minutes, and no older job could be put back. |
| Refuse if any such value has gone since the take | Sidekiq's and Celery's own heartbeats do that every few seconds, so nothing would ever go back. |
| Record only the values that match a recent take | The take is often in another shard, and only the operator's later `--id` says what matches. |
| Have the operator name those keys | That is a new option, and the default would be as it is. |

**Fix.** The command no longer decides. `--put-back` takes the ids of the jobs that the operator knows not to have run, and still makes its checks for those.
With no id it only reports, and exits with 1. A usage error would have hidden the report from scripts that still pass the bare option.

**Test.** `only_the_lost_jobs_that_are_named_go_back`.
