# A take outlived the failed booking ahead of it

**Fixed.** No release had it.

- **Who found it.** A review that held the promises against those of release 0.2.1. The simulator had shown it earlier, and it had been written into the promises as an exception.
- **How it showed.** A worker pipelined a booking and its next `WB.TAKE`. If the hash's shard stalled, or another client wrote the hash just then, the booking failed and the take got a job.
  Both write to the queue's slot, and 0.2.1 promises that no write outlives a failed one of its slot.
- **Cause.** The take [followed the booking's decision](../bundles.md#the-take-behind-a-booking) before the other parts had their pledges. Five guesses decided when that was likely to go well.
- **Fix.** Nothing passes a request that is in doubt. A booking that meets a rival now comes again, where it used to get `TRYAGAIN`. The judge of bookings has lost its excuse for that error.
- **Options that fail.** To hand the jobs back afterwards would leave the take applied, with a try counted. To send the booking again behind the take would break the order.
- **Cost.** A booking and the take behind it have a commit each, as when the worker awaits the booking. That rate was 15,600 to 15,900 jobs a second, against 21,800 to 22,500 with the take passing.
  A job still takes two commits from its enqueue to its booking, if a worker is waiting for it.
- **Tests.** `no_take_outlives_the_booking_ahead_of_it` and `a_booking_that_meets_a_rival_comes_again_ahead_of_its_take`, in the simulator's `parallel_commits`.
