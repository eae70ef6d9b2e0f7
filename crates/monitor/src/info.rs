//! A report as fields of `INFO`, under Redis's names wherever they mean the same.
//!
//! Counts of data are of the replicas on this node, not of the cluster.

use crate::report::{Replica, Report};
use crate::words;

/// Fields by section.
pub type Sections = Vec<(&'static str, Vec<(String, String)>)>;

macro_rules! fields {
    ($($name:literal: $value:expr),* $(,)?) => {
        vec![$(($name.to_owned(), $value.to_string())),*]
    };
}

pub fn sections(report: &Report, client_port: &str) -> Sections {
    let sum = |value: fn(&Replica) -> u64| report.replicas.iter().map(value).sum::<u64>();
    let process = report.process;
    let max_bytes = sum(|it| it.data.max_bytes);
    let waste = process.resident_bytes as f64 / process.allocated_bytes.max(1) as f64;
    let server = fields! {
        "region": report.region,
        "process_id": std::process::id(),
        "tcp_port": client_port,
        "uptime_in_seconds": report.uptime_s as u64,
    };
    let memory = fields! {
        "used_memory": process.allocated_bytes,
        "used_memory_human": words::bytes(process.allocated_bytes).replace(' ', ""),
        "used_memory_rss": process.resident_bytes,
        "used_memory_dataset": sum(|it| it.data.used_bytes),
        "maxmemory": max_bytes,
        "evictable_bytes": sum(|it| it.data.evictable_bytes),
        "mem_fragmentation_ratio": format!("{waste:.2}"),
        "mem_allocator": "jemalloc",
        "causal_metadata_bytes_per_key": report.replicas.first().map_or(0, |it| it.data.stamp_bytes),
        "causal_metadata_fixed_bytes": sum(|it| it.data.fixed_causal_bytes),
        "causal_metadata_bytes": sum(|it| it.data.causal_bytes()),
        "retained_envelope_bytes": sum(|it| it.ordering.retained_bytes),
        "unapplied_envelope_bytes": sum(|it| it.ordering.unapplied_bytes),
        "sessions": sum(|it| it.data.sessions),
        "waiters": sum(|it| it.data.waiters),
        "once_ids": sum(|it| it.data.once_ids),
        "once_bytes": sum(|it| it.data.once_bytes),
    };
    let persistence = fields! {
        "log_bytes": sum(|it| it.disk.log_bytes),
        "log_syncs": sum(|it| it.disk.syncs),
        "checkpoints": sum(|it| it.disk.checkpoints),
        "checkpoint_bytes": sum(|it| it.disk.checkpoint_bytes),
        "disk_full": sum(|it| it.disk.is_full.into()).min(1),
        "disk_repairs": sum(|it| it.disk.repairs),
    };
    let stats = fields! {
        "keyspace_hits": sum(|it| it.data.hits),
        "keyspace_misses": sum(|it| it.data.misses),
        "expired_keys": sum(|it| it.data.expired),
        "evicted_keys": sum(|it| it.data.evicted),
    };
    let mut replication = fields! {
        "writable_shards": report.gateway.writable_shards,
        "unclaimed": sum(|it| it.data.unclaimed),
        "seals": sum(|it| it.ordering.seals),
        "state_transfers": sum(|it| it.disk.transfers),
        "digest_checks": sum(|it| it.disk.digest_checks),
        "digest_mismatches": sum(|it| it.disk.digest_mismatches),
    };
    replication.extend(report.replicas.iter().map(describe));
    let cpu = fields! {
        "used_cpu_sys": format!("{:.6}", process.system_cpu_s),
        "used_cpu_user": format!("{:.6}", process.user_cpu_s),
    };
    vec![
        ("Server", server),
        ("Memory", memory),
        ("Persistence", persistence),
        ("Stats", stats),
        ("Replication", replication),
        ("CPU", cpu),
        ("Keyspace", (0..cluster::DATABASES).filter_map(|it| count_keys(report, it)).collect()),
    ]
}

fn count_keys(report: &Report, database: usize) -> Option<(String, String)> {
    let counts = report.replicas.iter().map(|replica| replica.data.databases[database]);
    let (keys, expiring) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    (keys > 0)
        .then(|| (format!("db{database}"), format!("keys={keys},expires={expiring},avg_ttl=0")))
}

fn describe(replica: &Replica) -> (String, String) {
    let Replica { shard, lane, lanes, .. } = replica;
    let value = format!(
        "lane={lane},term={},open={},majority={},lanes_open={},lanes={},lag_ms={:.0}",
        lanes[*lane].term,
        u8::from(replica.is_open()),
        u8::from(replica.is_in_touch()),
        lanes.iter().filter(|lane| lane.is_open).count(),
        lanes.len(),
        replica.lag_ms.unwrap_or(-1.0),
    );
    (format!("shard{shard}"), value)
}
