# Wide bounds on the clock voided every copy of a batch

**Fixed**, though the wide bounds are open. Stormy seed 48 of the simulator found it, once other changes had drawn that seed anew. A pop got `TRYAGAIN` 3.7 s after the last fault, while the same pop at two other nodes succeeded.

**Cause.** Two nodes had started while links lagged, so their votes on the time were 0.9 s wide. A vote's upper end comes down by only a tenth of a second each second, which the proofs rely on.
A replica stamps a batch at `latest`, but raised its clock to that only when a batch came. Its status told the older clock, from which the gateway works out the deadline of a re-sent copy, 0.7 s ahead.
So each copy was void on arrival, and it took a commit of 0.8 s to learn that. After three such rounds the gateway expected no commit in time, and refused the pop.

**Fix.** A replica with an open lane keeps its clock within 350 ms of `latest`. Narrower bounds change nothing.

**Wrong guess.** We first blamed the pop's try as a read, since it was never sent. A cure for that changed nothing, and is gone.

**What is left.** Commits and reads still take as long as the bounds are wide, which is some 10 s after such a start. With the fix the seed's last pops also come 2.4 s later, so its pass alone proves little. Under the same faults, its rejected copies after the heal fell from six to two.

**The same seed failed again** once other changes had moved it, with another cause. Commits took 0.67 s, nearly all of it the wait for the clock, and a slower one was still remembered.
A gateway fears twice its last commit, since a commit takes one sync or two. That was over the time for an answer, so it sent no pop, and refused three after a second. It no longer doubles the part that is its own clock's error.

**Tests.** `storms_break_no_promise`, and `a_wait_for_wide_bounds_is_not_feared_to_double`.
