# One waiting booking sent all others by holds

**Fixed.** It was never released.

- **How it showed.** With 5,000 workers that took ten jobs at a time, flat out, the rate sometimes fell from 61,000 jobs a second to 11,000 or 22,000, and stayed there.
  A build that counted each refused part caught it three times, always while CPU was short. Those runs had 4,325 to 12,574 refusals for a line at the stream of leases, and the healthy runs had none.
- **Cause.** A booking that was turned away at its hash took a place in the lines of all its keys, the stream's too. A line bars new intents, so every worker's next booking was refused, and went by holds.
  Those cost the queue's thread much more, so more of them lapsed and asked for their turns, which kept the line alive.
- **Fix.** From level 4, a `WB.DONE` takes no place at its stream unless that is held. Any other command on the stream still does, and so still gets its turn.
- **Figures.** On ten cores, where the load wants eighteen, three runs in turn did 46,600, 11,300 and 21,900 jobs a second before, and 42,100, 22,800 and 39,700 after. No part was refused for a line after the fix.
  In its slow run, bookings went by holds since their connections still had other requests in flight, which [was only a symptom](../cheaper-jobs.md#the-slow-runs-with-count-10). An overloaded queue still refuses some requests.
- **Test.** `a_booking_that_waits_for_its_hash_sends_no_other_booking_by_holds`, in `machine`.
