# A stale booking stopped a strict worker

**Fixed.**

- **Who found it.** An independent test that followed the manual.
- **How it showed.** The manual tells a worker that gets `STALE` to take the next job. On a strict connection every later take got `TRYAGAIN` if the stale `WB.DONE` was in a transaction, though not if it stood alone.
- **Cause.** In a transaction the error begins with `EXECABORT`, and every such error ended a strict pipeline.
- **Fix.** Behind a stale booking, takes go on, and so does whatever needs a good token of its own. Any other write is refused as before, and ends the strict pipeline.
- **Wrong guess.** The first fix let every write on, as behind a lost `WATCH`. A review found that two workers could then both queue a follow-up that they had pipelined behind their bookings, which release 0.2.1 prevents.
- **Cost.** None. The shard still voids what is on its way behind the booking, and the node sends again what may go on.
- **Tests.** `a_stale_booking_stops_no_later_take_or_booking_of_a_strict_worker` and `a_stale_booking_stops_the_other_writes_of_a_strict_worker`, in the simulator's `parallel_commits`.
