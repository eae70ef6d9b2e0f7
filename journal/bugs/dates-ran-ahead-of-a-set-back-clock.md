# Dates ran ahead after a clock was set back

**How it showed.** Seed 62000177. Two of four nodes were suspended for 1.18 s, and a third restarted. The fourth's date was then 0.85 s ahead.

**Cause.** The two that woke were most of the voters, so the fourth set its clock back by a second. Its `earliest`, by which its replica applies writes and dates them, never goes back.
A second later it found the wall clocks 992 ms ahead of its clock, and stepped the calendar by that. But `earliest` had lost only 0.13 s.

**A wrong guess.** We took it for a leap of the clock that came after the step, and meant to take the step back with the leap. The trace shows no leap: the date was wrong as soon as the step was applied.

**Fix.** A step forward leaves out the lead of `earliest` over the clock. As that lead shrinks, the calendar follows in steps of 50 ms.
To refuse every step while there is a lead would leave dates behind for as long, by any amount.

**Tests.** `crates/sim/tests/cluster/set_back_clocks.rs`, under 16 jitters.
