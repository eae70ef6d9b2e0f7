# `waybill lost` could not tell of a job that its node's alarm had named

**Fixed.** Found when `a_line_in_the_cluster_file_raises_the_alarm_until_the_job_is_put_back` failed in one run of CI.

**How it showed.** Three nodes raised the alarm, and a flood then pushed the queue's records out of the history. Through one of those nodes, `waybill lost` said that it could not tell, and exited with 3.
All three copied the same 18 kB of history from the fourth, again and again.

**Cause.** There were two.

- A full series asked its peers for older records if two segments of the usual size would fit. A segment with one large block leaves more room than that when it gives way. So the replica asked for it, pushed it out again, and never ceased to await its peers.
- While replicas await their peers, a search asks them all and takes the answer with most history. That was the fourth node's, whose alarm had looked too late to know of the job. What the other alarms knew went with their answers.

**Fix.** A series remembers the size of the segment that last gave way, and asks for older records only if that would fit. A search keeps the known losses of every replica that it has asked, and goes by the latest look.

**Cost.** None. After a restart, a replica may copy such a segment once in vain.

**Not changed.** A search that ends at the nearest replica has only that node's alarm. If that looked too late, the answer is still that it cannot tell, and `--node` with the name in the warning gets the verdict.

**Tests.** `a_large_segment_that_was_pushed_out_is_not_copied_again_until_it_fits` and `a_loss_that_one_alarm_knows_is_named_though_another_replica_has_more_history`.
