# A new holder that was asked to stop never settled

**Fixed.** Found by the simulator: default seed 402. Release 0.2.1 has it too.

**How it showed.** A spare took a seat, and was drained before it had settled. It neither settled nor stepped aside for as long as the order stood, and no other seat of its shard could change meanwhile.
A restart in turn did the same. No client noticed.

**Cause.** A holder that is asked to stop only seeks its turn, and one that is to stay only settles. But the log gives no turn to a seat that has not settled.
A new holder whose lane is still sealed needs no turn, which hid this unless the wish came later, or another replica was away just then.

**Fix.** While its seat is unsettled and its lane is open, a holder settles whatever it has been asked. Its `Settled` steps all come before its `TakeTurn` in its own lane, so none ends the turn.

**Test.** `a_new_holder_that_is_asked_to_stop_at_once_settles_first` in `crates/sim/tests/cluster/spares.rs`. Its first draft passed without the fix, since the new holder stopped while its lane was sealed.
