# 53. After a suspension a lane was closed again for no reason

**Fixed.**

**How it showed.** Default seeds 13002147, 13003079 and 13019629 ended with a home that was not advertised.

**Cause.** An RTT that is measured across a suspension is too short: 3 ms for 140. The second shortest of 16 windows counted as the route's, so two such windows shrank the head start for 16 s, and the lane was found to be late.

**Fix.** The median of the windows counts.

**Cost.** A queue that stands for 8 s is taken for a longer route, where that took 16 s.

**Test.** `a_few_windows_that_were_measured_across_suspensions_do_not_shorten_the_route`, in `order/liveness/link_stats.rs`.
