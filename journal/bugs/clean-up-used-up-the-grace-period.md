# A graceful restart lost jobs after another program's clean-up

**Fixed.** Found by an independent check of stock clients.

**How it showed.** BullMQ's `clean()` removed 150 finished jobs, and `waybill restart` followed. It took over 60 s. Celery and Sidekiq workers on that host lost the jobs that they had just popped, and the finished jobs were listed as in doubt.

**Cause.** A clean-up looks like a scheduler's take, which gets a second for each item while its host writes. A stopping node refused pops only once no such follow-up was open.
So the workers kept the host writing, and popped until the grace period ended. Their next writes then met a node that was gone.

**Fix.** A node also refuses pops in the last 15 s of its grace period, and waits for the clients that have just popped. A host of workers then falls quiet, which ends the clean-up's follow-up with no doubt.

**Not chosen.** To refuse pops from the start would idle every worker of the node for as long as any scheduler takes.

**Cost.** Workers are turned away for up to 15 s. So is a scheduler that still holds jobs after 45 s, and pops on the same connection.

**Still open.** A host that goes on writing, as Celery's and Huey's did, still gets the finished jobs listed: `limit_a_stop_lists_the_items_of_a_clean_up_whose_node_goes_on_taking_writes`. It sends what a slow scheduler does.

**Test.** `a_long_follow_up_leaves_workers_the_end_of_the_grace_period`.
