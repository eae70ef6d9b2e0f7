//! Keeps a [`Watch`] for each `[[lost]]` table of the cluster file, and puts its verdicts in the node's reports.
//!
//! Each watch asks every shard, so only the hosts of the first shard keep them. That is one node in each region.

use std::io;
use std::sync::{Arc, Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use cluster::LostAlarm;
use host::history::{DEFAULT_GRACE, Found, Losses, Query, Verdicts, Watch};
use monitor::report;
use tracing::{error, warn};

use super::searches::ask_shard;
use crate::backup::in_parallel;
use crate::net::hello::Identity;
use crate::news::Desk;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// A look can mean reading long queues, so the shards rest this many times as long as it took, up to a limit.
const REST_FACTOR: u32 = 10;
const REST_MAX: Duration = Duration::from_secs(60);
/// Nothing can settle a job that is unproven or beyond the history's reach, so the warning ends this long after the last.
const UNPROVEN_FOR: Duration = Duration::from_secs(3600);

/// What the last look of each alarm has found.
#[derive(Clone, Default)]
pub struct Alarms(Arc<Mutex<Vec<(report::LostAlarm, Losses)>>>);

impl Alarms {
    /// Anyone may read a report, so it has a table's number for its keys unless it may name those.
    pub(crate) fn reports(&self, names_keys: bool) -> Vec<report::LostAlarm> {
        let alarms = self.0.lock().expect("no holder panics");
        let report = |(at, (report, _)): (usize, &(report::LostAlarm, _))| match names_keys {
            true => report.clone(),
            false => {
                report::LostAlarm { from: format!("[[lost]] table {}", at + 1), ..report.clone() }
            }
        };
        alarms.iter().enumerate().map(report).collect()
    }

    pub(super) fn tell(&self, query: &Query, found: &mut Found) {
        self.0.lock().expect("no holder panics").iter().for_each(|(_, it)| it.tell(query, found));
    }
}

struct Alarm {
    table: LostAlarm,
    watch: Watch,
    report: report::LostAlarm,
    last_unproven: Instant,
    reach: Reach,
}

pub(crate) fn spawn_alarms(
    identity: Arc<RwLock<Arc<Identity>>>,
    desk: Arc<Desk>,
    reports: Alarms,
) -> io::Result<()> {
    let mut alarms = Vec::new();
    let work = move || {
        loop {
            let (began, identity) =
                (Instant::now(), identity.read().expect("no holder panics").clone());
            follow_cluster_file(&mut alarms, &identity);
            alarms.iter_mut().for_each(|alarm| alarm.look(&identity, &desk));
            *reports.0.lock().expect("no holder panics") =
                alarms.iter().map(|it| (it.report.clone(), it.watch.losses())).collect();
            thread::sleep((REST_FACTOR * began.elapsed()).clamp(LOOK_INTERVAL, REST_MAX));
        }
    };
    thread::Builder::new().name("lost".into()).spawn(work).map(drop)
}

fn follow_cluster_file(alarms: &mut Vec<Alarm>, Identity { config, me, .. }: &Identity) {
    let is_keeper = config.shard_ids().take(1).any(|shard| config.full_hosts(shard).contains(me));
    let mut earlier = std::mem::take(alarms);
    for table in config.lost.iter().filter(|_| is_keeper) {
        let unchanged = earlier.iter().position(|it| it.table == *table);
        alarms.push(unchanged.map_or_else(|| Alarm::new(table), |at| earlier.swap_remove(at)));
    }
}

impl Alarm {
    fn new(table: &LostAlarm) -> Alarm {
        let (route, grace) = (table.route(), table.grace.unwrap_or(DEFAULT_GRACE));
        let report = report::LostAlarm { from: route.from.join(", "), ..Default::default() };
        Alarm {
            table: table.clone(),
            watch: Watch::new(route, table.database(), grace, None),
            report,
            last_unproven: Instant::now(),
            reach: Reach::default(),
        }
    }

    fn look(&mut self, identity: &Arc<Identity>, desk: &Desk) {
        let looked = self.watch.look(&identity.config, &mut |shards, query| {
            let ask = |shard| {
                ask_shard(identity, desk, shard, &query(shard)).map_err(|it| format!("{it:#}"))
            };
            in_parallel(shards.iter().copied(), ask).into_iter().map(|(_, it)| it).collect()
        });
        let report = &mut self.report;
        report.problem = looked.as_ref().err().cloned();
        let Ok(verdicts) = looked else { return report.failed_looks += 1 };
        let lost = verdicts.lost.len() as u64;
        if lost > report.lost {
            error!(from = report.from, lost, "a scheduler has lost jobs; run `waybill lost`");
        }
        (report.lost, report.failed_looks) = (lost, 0);
        report.beyond_reach = self.reach.note(&verdicts, Instant::now());
        report.without_id += verdicts.without_id as u64;
        if let jobs @ 1.. = verdicts.unproven.len() as u64 {
            warn!(from = report.from, jobs, "equal jobs may hide lost ones; run `waybill lost`");
            (report.unproven, self.last_unproven) = (report.unproven + jobs, Instant::now());
        } else if self.last_unproven.elapsed() > UNPROVEN_FOR {
            report.unproven = 0;
        }
    }
}

/// Counts the jobs of which the history cannot tell.
#[derive(Default)]
struct Reach {
    has_looked: bool,
    /// How many the watch has given up lately, and when it gave up the last.
    given_up: Option<(usize, Instant)>,
    /// How many lay in a gap at the last look. A peer may fill that in a moment.
    in_gap: usize,
}

impl Reach {
    fn note(&mut self, verdicts: &Verdicts, now: Instant) -> u64 {
        // The first look goes back as far as the schedule's records, which outlast those of a busy queue.
        let is_news = std::mem::replace(&mut self.has_looked, true) || verdicts.stream.is_some();
        self.given_up.take_if(|(_, last)| now - *last > UNPROVEN_FOR);
        let mut given_up = self.given_up.map_or(0, |it| it.0);
        if is_news && verdicts.given_up > 0 {
            given_up += verdicts.given_up;
            self.given_up = Some((given_up, now));
        }
        let in_gap = verdicts.beyond_reach - verdicts.given_up;
        (given_up + std::mem::replace(&mut self.in_gap, in_gap).min(in_gap)) as u64
    }
}
