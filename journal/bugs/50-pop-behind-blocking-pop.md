# 50. A pop behind a blocking pop was refused with no fault

**Fixed.**

**How it showed.** A pipeline had 3,000 `SET`s, `BLPOP empty 2` and `LPOP`. The writes were answered within 0.4 s, yet the last pop was refused for overload. So it was in default seeds 13005755, 13009479 and 13016475.

**Cause.** A pop is refused once load has held it up for 1.35 s. The spell of load was never forgotten, so the time behind the blocking pop counted too.

**Fix.** A spell is forgotten 650 ms after it has ended.

**Cost.** Such a pop now takes a job, which is also listed in doubt if the reply is over 2 s late. That is as it is with no load.

**Test.** `flow::a_pop_is_not_refused_for_load_that_ended_while_a_blocking_pop_held_it_up` in the gateway's tests.

An independent check ran the first case again on real processes, and no pop was refused.
