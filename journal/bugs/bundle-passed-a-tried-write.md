# A bundle passed a write that was tried as a read

**Fixed.** No release had it.

- **Who found it.** An independent test of the core.
- **How it showed.** With no fault, a pipeline of jobs began with `SET … NX`. That got `TRYAGAIN`, its `EXPIRE` ran, and its job was queued with no data, in 8 of 8 tries. A saving script did the same on some of its calls.
- **Cause.** Such a write [first leaves as a read](../idle-writes.md), so no logged command was in flight, and the bundle behind it began. The write then went to the log behind the bundle's parts, whose intent turned it away.
  The decision did not wait for it, since an exception that was meant for a vouched push covered every decision.
- **Fix.** No bundle begins while a write ahead of it is unanswered, and only a vouched push has that exception.
- **Cost.** Such a pipeline's bundle begins one commit later.
- **Test.** `no_bundle_passes_a_save_that_is_tried_as_a_read`, in the simulator's `parallel_commits`.
