# A move under many waiting workers handed over again and again

**Fixed in part.** Found by an independent check under stress. With 5,000 workers on 20 lists each, a move took at least four hand-overs.

**Cause.** The time allowed from *give* to *take* was judged by the earlier passes. Only the last dismisses the waiters and carries their places, here about 1 MB. So *take* came too late until the slack had doubled often enough.

**Fix.** *Give* allows 10 µs more for each place, which is about twice what they took on a busy machine. If the taker fails just then, the slots are without an owner for that much longer.
From level 3, lists that have the same waiters send their places once, which is a twentieth here.

**What remains.** A hand-over that lasts over a second still gives the workers `TRYAGAIN`, as on an overloaded machine. A scene with 3,500 waiters had not ended after six minutes in the simulator, so that has no test.

**Tests.** `late_takes::one_hand_over_carries_the_places_of_many_waiters`, and `equal_lines_are_sent_once_and_arrive_whole`.
