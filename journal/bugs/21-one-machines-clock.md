# 21. Answers rest on one machine's clock

**Open.**

**How it showed.** A VM that was frozen with both its clocks answers stale reads as it wakes. If every node was frozen so, a late reply is in no ledger.

**Cause.** Such a machine has no evidence of the gap.

**Test.** `known_bug_21_a_reply_is_in_doubt_though_every_clock_of_every_node_stood_still`, in `sim/tests/cluster/suspensions.rs`.
