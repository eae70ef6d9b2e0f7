# A clock that was found on slow answers lengthened all lives

**Fixed in part.** Found by the simulator: `cluster --only --log-only --replay 4`, in which every date moved by 181 ms.

**How it showed.** A replica restarted while only a bare majority of an odd shard was in touch, so its debt was a quorum's. It found the time 207 ms behind, and its clock was then put right.

**Cause.** Its stopwatch had timed the lives rightly. But a stopwatch saves up no more than 25 ms beyond its own clock, so it gave the rest away, and took the correction for a leap.

**Fix.** From finding the time until its bounds have come within 25 ms of its clock, a replica keeps what it has timed up to `latest`. This raises no stopwatch, and only throws less away. A sound one still vouches only for what it has timed.
The seed passes. In a scene with two replicas, one of which restarts with its wall clock 5 s ahead, lags of 200 and 400 ms had lengthened lives by 155 and 355 ms, and now by nothing.

**Cost.** The limit of 25 ms also guards against a stopwatch that has gained. For a replica that has just found the time, that guard is now as wide as its bounds, which is 3 s at most. A quorum includes a sound one, so no promise rested on it.
We had [feared a wider change](../log-only-replica.md#what-is-left). Replicas that have been running keep the limit, for want of which [a leap once went unseen](../settling-in-one-step.md).

**What is open.** An envelope that comes late while the clock is behind sets the stopwatch back to that clock, since its lives are timed only from then. There is one stopwatch for all lives. With the wall clock 300 ms behind, a lag of 200 ms lengthens lives by 163 ms, where the wall clock alone costs 61.
The same scene with right wall clocks lengthened none.

**An attempt failed.** We set the stopwatch back only to `latest` there, and the 163 ms became 59. But a sound replica would then vouch for up to the width of its bounds of a new life, which it has not timed, so a leap could end that life early. We took it out.

**Tests.** `no_life_is_longer_for_a_clock_that_was_found_on_slow_answers`, and `known_bug_lives_are_longer_if_envelopes_come_while_that_clock_is_behind`.
