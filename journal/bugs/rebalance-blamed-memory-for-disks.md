# `rebalance` blamed `limits.max_memory` when the disks were the limit

**Fixed.** A lead of an independent test of the tools.

**How it showed.** On small disks it refused a drain with "the data would not fit in memory", and advised raising `limits.max_memory`, which cannot help.

**Cause.** The planner got the lesser of the two limits, and did not know which that was.

**Fix.** It is told, and a refusal names the limits of the shards that stay. It costs nothing.

**Test.** `a_refusal_names_the_disks_if_they_are_the_limit` in `crates/balance/tests/plans.rs`.
