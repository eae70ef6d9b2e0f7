# A re-sent pipeline lost its later pushes

**Fixed, and never released.** Found by an independent check of recorded requests.

**How it showed.** Under `clients.hold`, redis-py timed out on a pipeline whose head had been answered, and sent it again. The head's copies got `UNKNOWN`, and the later pushes `TRYAGAIN`. The library raised only the first error, so two jobs of three were in no list.

**Cause.** A refused copy raised a fence, as a failed write does. But its first had run, so there was no hole to prevent.

**Fix.** A copy raises a fence only if the first failed, or its outcome is lost (`node/retries.rs`). Nor does it keep a void write ahead of it from being sent again. A strict pipeline still ends at any copy.

**A second mistake.** An independent check of this fix sent `INCR n`, `SET stock 100` and `DECRBY stock 5` twice, and found 100. The copy of a store always ran, and only the fence had stopped it.
Now a store counts as given up too if a script, or a write to its key that counts so, follows it in its pipeline (`front/client/giving_up.rs`). Its copy then runs only if the first did not.

**A third.** The next check had workers send `RPUSH done` and `LPOP jobs` together. The pop's copy took a job, and redis-py discarded it as it raised the push's `UNKNOWN`. Twelve workers lost seven jobs in one cut.
We first had a refused copy fence the takes behind it (`3e182c9b`). One more check found three new faults in that, two of which lost jobs, and a pop ahead of the copy was still lost.
No choice of commands to leave out suits every such pipeline. So one with a take now runs whole again, as in 0.2.0. A last check showed that scripts, transactions and `LTRIM` must count as takes too. The test is `a_pipeline_with_a_take_runs_whole_if_it_is_sent_again`.

**Cost.** Such a store's copy gets `UNKNOWN` in place of its reply.

**What remains.** That doubles its pushes: `known_bug_the_push_of_a_pipeline_with_a_take_runs_again`.
Such a pipeline can also have a write that equals one which another client has given up. That is refused before the node has parsed the take: `known_bug_a_pipeline_with_a_take_fails_in_part…`. 0.2.0 has no such loss.

**Tests.** `a_copy_stops_the_writes_behind_it_only_if_the_first_has_failed` and the one that follows it, and `such_a_copy_does_not_undo_a_later_write_whose_own_copy_is_refused`, in `crates/gateway/tests/pipelines/resends.rs`.
