# A node that was killed forgot the jobs of a worker that had just died

**Fixed.** Found by an independent check of clients' records.

**How it showed.** A worker closed with 300 replies unread, 0.14 s before all nodes were killed. Its jobs were in no ledger.

**Cause.** The replies had been confirmed, so only the gateway had their items. It kept them in memory until a shard had listed them, and saved them only in a polite stop. That takes a commit, and in a cut it takes until the heal.

**Fix.** The node saves them in the same file as soon as a connection breaks, on a thread of its own, and deletes the file once all are listed. A ledger lists a removal once, so a file that is out of date does no harm.

**What is left.** The node must live for one write to its disk after the reset.

**Cost.** Two syncs for each batch of such deaths, off the serving thread. The file's form is unchanged.

**Test.** `a_node_that_is_killed_before_it_can_report_a_dead_workers_job_lists_it_at_its_next_start`.
