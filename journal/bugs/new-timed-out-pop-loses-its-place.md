# A blocked pop that times out just after its slot has moved can be passed by a later one

**Open.** Nothing is lost, and no job is given twice. No time was left to land a fix, which changes what a log means.

**How it showed.** At `46de2afb`, `waybill-sim cluster --weather calm --replay 6 --only --moves --redirects` had a `BLPOP` that parked at 3.83 s get the second job of its list. One that parked at 4.42 s got the first.
The judge was right to object. That seed passes now. At `10c3d409`, seeds 177, 218, 221 and 228 of the first 270 have the same verdict.

**Cause.** For 0.7 s after a hand-over, jobs are kept for the pops that have yet to come back. A pop whose timeout passes behind such a place can neither take a job nor be told nil.
So `cancel_waiter` withdraws it, and its gateway sends it again. It is out of the line for a commit each time, and if the kept place lapses then, the pop behind it is served first.

**What was tried.** With such a pop left parked until a renewal repeats its cancel, the test and those four seeds pass. That change has had no faults drawn against it, and no independent check.

**Test.** `kept_places::known_bug_a_pop_that_times_out_behind_a_kept_place_is_not_passed`, in the simulator, is expected to fail.
