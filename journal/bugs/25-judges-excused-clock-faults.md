# 25. The simulator's judges excused wrong answers after a clock fault

**Fixed.**

**How it showed.** Of 300 stormy seeds with wrong clocks, 113 were no longer judged for real-time order or early expiry after their first suspension or short jump. Once any wall clock had been wrong, a subscriber could miss all later messages.

**Cause.** One node's fault was counted as "most clocks are wrong".

**Fix.** The judges count the wrong clocks. They also ask that a late reply to a blocking pop or a lone `WB.ONCE` is in the ledger, and hold `WB.HOLD` to any pipeline in one slot. Seeds again suspend most nodes without their kernels' knowledge.

The simulator had faults of its own, which cluttered the sweeps. It now sends a move's errands by the node's own gateway, as a real node does. A throttled fetch ends with the shortage, large values get no fetch window of a few KB, a tiny log under overload gets quick checkpoints from the heal on, and the judge of `XREAD` allows for the round trips of quorum reads.

**Cost.** None.

**Test.** `waybill-sim cluster --only --clocks --pubsub --weather stormy`.

An independent check took out one more allowance, for a listing of keys within a second of a suspension. Real time is not judged once half of the monotonic clocks have been suspended or have jumped a little, which is no minority.
