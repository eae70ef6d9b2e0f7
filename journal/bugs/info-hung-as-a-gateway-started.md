# `INFO` hung as a reading gateway started

**Fixed.** `gateways::a_reload_changes_their_number` failed once in a full run of the tests, and its output was lost.

**How it showed.** The test passed 80 times of 80, half of those under a drifting wall clock, which had been our first guess. It asks `INFO` only every 20 ms.
Reading the roll call gave the cause. A client that asks `INFO` without a pause, while reloads raise `tuning.gateways` from 3 to 5, then hung in three runs of three, within three such reloads.

**Cause.** `INFO` and `CLIENT` call the roll of the reading gateways, and wait until each has answered. A gateway that starts later never hears that call, so the first gateway counts it as having answered.
But every report carried the last call that its sender had heard, which for a new one is none. So its first report undid that, and the caller waited until someone else called the roll.
A reload's own call was lost in the same way, and no connection was lent until the next. Load alone starts gateways too, so it needed no reload.

**Fix.** Only an answer names a call, and only the first gateway keeps count. It costs nothing.

**Test.** `a_roll_call_does_not_wait_for_a_reader_that_started_after_it`.
