# 47. Outages raised no critical alert

**Fixed.**

**How it showed.** `deploy/alerts.yml` raised nothing critical for a slot with no owner, a dead shard, shards that waited for it, or a cluster with every node down. With nothing served, `status` began with "2 of 3 shards writable".

**Cause.** The critical rules read only what a shard's own replicas say, and dead replicas say nothing.

**Fix.** New rules go by what is missing: no node reports, no gateway can write to every shard, or the slots that are served add up to less than all. A sum above that means two owners. A full ledger and a file that lacks a shard,
which `status` calls critical, have alerts too. The dashboard counts the shards that take no writes, and the headline of `status` leaves out those that wait.

**Cost.** Five more gauges. A shard whose nodes Prometheus cannot reach counts as dead. A cluster that is taken away for good keeps its alert for a day. The sums cannot show a few missing slots while others are moving. The tests need `promtool`.

**Test.** `every_outage_raises_a_critical_alert_and_one_dead_node_does_not`, in `crates/waybill/tests/disks/alerts.rs`, causes the outages and has `promtool` evaluate the rules on the nodes' metrics.

An independent check ran that test ten times on a busy machine, and found nothing.
