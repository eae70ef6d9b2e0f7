# A request that was in doubt when events were turned on had none

**Fixed.** No release had it.

- **Who found it.** An independent test of the core.
- **How it showed.** A client subscribed, turned keyspace events on, and read a hash, which was absent. A bundle of enqueues from a far region then made the hash, and no event came.
- **Cause.** An intent is settled in silence, so none is taken while events are on. But a firm decision did not look at that, and committed the intents from before.
- **Fix.** No decision is taken while events are on. The request then comes again by holds.
- **Cost.** Two more commits for the requests that are under way at that moment.
- **Test.** `a_hash_that_changes_after_events_were_turned_on_has_its_event`, in the simulator's `parallel_commits`.
