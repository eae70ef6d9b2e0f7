# 52. The Helm chart lets a drain stop a shard, and cannot grow or restore a cluster

**Open.** No fix has been attempted yet.

**How it showed.** A restarted node said that it was ready after 0.2 s, while its replica was catching up. The disruption budget then allows a second eviction, and the shard stopped for 36 s.

**Cause.** The budget goes by `/ready`, which is about clients. And a pod always runs its node, which locks the folder against `form` and `restore`.

**Fix.** Planned: a budget that allows no eviction, and a value that lists pods which only sleep.

**Test.** `known_bug_52_the_chart_lets_no_drain_go_by_readiness_alone`, in `crates/waybill/tests/deploying.rs`, is expected to fail.
