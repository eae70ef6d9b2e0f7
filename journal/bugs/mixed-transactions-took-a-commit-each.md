# Jobs in `MULTI` among plain ones took their own commits

**Fixed where one shard has the queues.** Found by an independent test of pipelines.

**How it showed.** Sixty jobs, of which every other was in `MULTI`, took 11 s. Either kind alone took 0.5 s.

**Cause.** A transaction across shards ended a [convoy](../whole-jobs.md), and a plain command ended the overlap of transactions.

**Fix.** Such a transaction is already what a convoy makes of a save: a request that the queue's shard decides. So it can be a member. It may be turned away from its queue, so that nothing may pass it in another shard.
A convoy with one therefore ends at the first member that another shard would decide. If a guest goes home after all, the transactions behind it wait for its outcome.
At first a transaction counted as one of the four jobs that make a convoy worthwhile. Under one jitter the last three came in a later read and went one by one, which took over 1.5 s beside a cut. It now counts as two.
Transactions alone form no convoy, since they overlap as they are. We first counted only those across shards, so one whose hash was in the queue's shard made ten take three commits and not two. `many_enqueues_in_a_pipeline_take_two_commits…` showed that.

**What is left.** With queues in several shards, or reads of other shards between the jobs, each job still takes its commits. So do transactions alone, for queues in several shards.

**Cost.** The gateway parses a pipeline's transactions once more. The plain jobs' keys are held, as in any convoy.

**Tests.** `a_pipeline_that_mixes_transactions_with_plain_jobs_takes_a_few_commits` and `no_push_outlives_a_save_in_a_convoy_with_transactions`, in the simulator.
