# A script that was sent again crashed a stopping node

**Fixed.** Found by an independent test of the limits, in release 0.2.1.

**How it showed.** Under a hold, a worker gave up a script and sent it again while its node was stopping. The node panicked before it had saved the jobs of 200 dead workers, which were then in no ledger.

**Cause.** The node took the script for a copy, and noted it under a number that it never queued.

**Fix.** It went with the guesses at re-sends. A node now also [saves such jobs as soon as it learns of them](killed-node-forgot-a-dead-workers-jobs.md), so no crash in a stop can lose them.

**Cost.** None.

**Test.** `a_request_that_is_sent_again_to_a_stopping_node_costs_no_job_in_doubt`.
