# Random reads between writes repeated

**Fixed.** Found by an independent check of the manual's caveats.

**How it showed.** 100 `SRANDMEMBER`s between the writes of one pipeline gave 2 different members of 10,000.

**Cause.** They went through the log, where the seed was the envelope's time.

**Fix.** From level 3 each op's place in its envelope goes into its draws.

**Cost.** None.

**Test.** `the_ops_of_one_envelope_draw_differently` in `crates/machine/src/state/tests.rs`.
