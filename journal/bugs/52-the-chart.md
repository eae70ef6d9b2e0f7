# 52. The Helm chart let a drain stop a shard, and could not grow or restore a cluster

**Fixed.** The chart has still never been installed on Kubernetes.

**How it showed.** A restarted node said that it was ready after 0.2 s, while its replica was catching up. The disruption budget then allowed a second eviction, and the shard stopped for 36 s.

**Cause.** The budget went by `/ready`, which is about clients. And a pod always ran its node, which locks the folder against `form` and `restore`.

**Fix.** The budget allows no eviction. A stricter `/ready` could take every node out of the balancer for one shard that cannot start. The value `held` lists nodes whose pods wait in an init container, where `kubectl exec` can run
any command for a stopped node. A main container that only slept would fail its liveness probe.

**Cost.** A drain, and so an automatic upgrade of the machines, waits until someone deletes the pod.

**Test.** `the_chart_lets_no_drain_go_by_readiness_alone` and `the_chart_holds_a_node_until_it_is_released`, in `crates/waybill/tests/deploying.rs`. `scripts/check-deploy` renders the chart, and grows and restores a cluster with its commands and probes.
