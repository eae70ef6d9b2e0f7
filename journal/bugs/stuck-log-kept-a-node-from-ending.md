# A log that nobody read kept its node from ending

**Fixed.** Found by an independent review.

**How it showed.** A node's output went to a pipe that was full. At SIGTERM it closed its ports and never exited. A restart or a failed disk would have hung likewise.

**Cause.** The log's library waits only briefly for its last lines. But if its queue is full, it then complains on standard output, which was the same pipe.

**Fix.** That is done on a thread of its own, for which the node waits two seconds at most.

**Cost.** None, unless the log is stuck. Its last lines are then lost, as others already were.

**Test.** `a_node_stops_though_nobody_reads_its_log`.
