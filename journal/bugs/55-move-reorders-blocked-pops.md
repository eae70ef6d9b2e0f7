# 55. A move lets later blocked pops go first

**Open.** No fix has been attempted yet.

**How it showed.** While a list's slot moved, 9 to 12 jobs of 140 went to workers that had blocked 3 s after others that still waited. No job is lost or doubled.

**Cause.** The giver dismisses its parked pops, and each gateway parks its own again. Those of a near region get there first.

**Fix.** Planned: the taker wakes nobody until the parked pops have had time to return.

**Test.** `known_bug_55_blocked_pops_keep_their_order_through_a_move`, in `crates/sim/tests/cluster/known_bugs.rs`, is expected to fail.
