# A stale booking stopped a strict worker

**Fixed.**

- **Who found it.** An independent test that followed the manual.
- **How it showed.** The manual tells a worker that gets `STALE` to take the next job. On a strict connection every later take got `TRYAGAIN` if the stale `WB.DONE` was in a transaction, though not if it stood alone.
- **Cause.** In a transaction the error begins with `EXECABORT`, and every such error ended a strict pipeline.
- **Fix.** A stale token is the transaction's own condition, as a `WATCH` is, and ends nothing. Below level 4 the shard still voids the writes that are on their way behind it, and the node sends those again.
- **Cost.** A write that must happen only if the booking does has to be inside its transaction, on a strict connection too.
- **Test.** `a_stale_booking_stops_no_later_write_of_a_strict_worker`, in the simulator's `parallel_commits`.
