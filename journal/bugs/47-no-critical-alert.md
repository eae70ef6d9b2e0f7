# 47. Outages raise no critical alert

**Open.** No fix has been attempted yet.

**How it showed.** `deploy/alerts.yml` raises nothing critical for a slot with no owner, a dead shard, shards that wait for it, or a cluster with every node down.

**Cause.** The critical rules read only what a shard's own replicas say, and dead replicas say nothing.

**Fix.** Planned: rules on what the gateways can write to, on forgotten slots, and on Prometheus's `up`.

**Test.** `known_bug_47_a_critical_alert_needs_no_live_node`, in `crates/waybill/tests/deploying.rs`, is expected to fail.
