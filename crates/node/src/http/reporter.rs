//! Completes the loop's sample with all that the loop need not spend time on: recent rates,
//! healing progress, and the allocator's and the kernel's figures.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cluster::{Lane, ShardId};
use monitor::info::{self, Sections};
use monitor::packets::Packets;
use monitor::report::{Activity, Busy, Process, Report};
use monitor::settings::StartSettings;
use monitor::traffic::Traffic;
use rustix::param::{clock_ticks_per_second, page_size};
use tikv_jemalloc_ctl::{epoch, stats};
use tokio::sync::watch;
use tokio::time::{sleep_until, timeout};

use super::Probe;
use super::busyness::Busyness;
use crate::clock::Clock;
use crate::net::hello::Identity;
use crate::reload::Standing;
use crate::serve::BusyTime;

/// How often `INFO` is refreshed, and the counters are saved as a base for rates.
const INTERVAL: Duration = Duration::from_secs(1);
/// Rates and percentiles reach back over this many of those bases.
const BASES: usize = 2;
/// Losses are rare, so their rates reach further back.
const PACKET_BASES: usize = 10;
/// An idle node asks for the allocator's figures only this often, since that costs more than the
/// rest of the report.
const IDLE_MEASURE: Duration = Duration::from_secs(10);
/// A loop that takes longer to answer is reported as stalled.
const STALL: Duration = Duration::from_secs(1);

pub struct Reporter {
    busy: [BusyTime; 2],
    /// A report in which only the names and the version are filled in.
    blank: Report,
    client_port: String,
    clock: Clock,
    is_wanted: Arc<AtomicBool>,
    wants_slots: Arc<AtomicBool>,
    /// `None` until the loop has begun.
    samples: watch::Receiver<Option<Arc<Report>>>,
    info: watch::Sender<Sections>,
    past: Mutex<Past>,
}

#[derive(Default)]
struct Past {
    bases: VecDeque<Traffic>,
    /// The counts for each peer, with the seconds at which they were taken.
    packet_bases: BTreeMap<(ShardId, Lane), VecDeque<(f64, Packets)>>,
    /// Each shard's highest lag since its replica fell behind, from which its progress is shown.
    peak_lags_ms: BTreeMap<ShardId, f64>,
    process: Process,
}

impl Reporter {
    pub fn new(identity: &Identity, clock: Clock, opener: super::Opener) -> (Reporter, Probe) {
        let node = identity.contact();
        let blank = Report {
            cluster: identity.config.cluster.clone(),
            node: identity.name.clone(),
            region: node.region.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            ..Report::default()
        };
        let is_wanted = Arc::new(AtomicBool::new(true));
        let (sample_sender, samples) = watch::channel(None);
        let (info, info_receiver) = watch::channel(Sections::new());
        let wants_slots = Arc::<AtomicBool>::default();
        let in_force = StartSettings::of(&identity.config);
        let busy = <[BusyTime; 2]>::default();
        let probe = Probe {
            busy: busy.clone(),
            alarms: Default::default(),
            clients: Arc::default(),
            opener,
            standing: Arc::new(Mutex::new(Standing { in_force, ..Standing::default() })),
            max_clients: identity.config.limits.max_clients,
            is_wanted: is_wanted.clone(),
            wants_slots: wants_slots.clone(),
            samples: sample_sender,
            info: info_receiver,
            latest: samples.clone(),
        };
        let client_port = node.client.as_str().rsplit(':').next().unwrap_or_default().into();
        let past = Mutex::default();
        (
            Reporter {
                blank,
                client_port,
                clock,
                is_wanted,
                wants_slots,
                samples,
                info,
                past,
                busy,
            },
            probe,
        )
    }

    pub async fn run(&self) {
        let (mut last_work, mut next_measure) = (None, Duration::ZERO);
        let mut busyness = Busyness::of(self.busy.clone());
        let mut samples = self.samples.clone();
        loop {
            // However late the sample is, it is newer than what `INFO` shows.
            samples.mark_unchanged();
            self.is_wanted.store(true, Relaxed);
            let next = tokio::time::Instant::now() + INTERVAL;
            while timeout(INTERVAL, samples.changed()).await.is_err() {
                let process = measure_process(busyness.measure(self.clock.mono()));
                self.past().process = process;
            }
            let sample = samples.borrow().clone();
            let mut report = self.report_of(sample.ok_or(Activity::Recovering));
            let applied: u64 = report.replicas.iter().map(|it| it.data.ops_applied).sum();
            let work = Some(report.total.commands + applied);
            if work != last_work || self.clock.mono() >= next_measure {
                last_work = work;
                next_measure = self.clock.mono() + IDLE_MEASURE;
                report.process = measure_process(busyness.measure(self.clock.mono()));
                self.past().process = report.process;
            }
            if report.has_sample() {
                self.info.send_replace(info::sections(&report, &self.client_port));
                self.past().keep(report);
            }
            sleep_until(next).await;
        }
    }

    /// Makes a report from a sample that is taken after this call began.
    pub async fn report(&self) -> Report {
        self.report_of(self.sample().await)
    }

    fn report_of(&self, sample: Result<Arc<Report>, Activity>) -> Report {
        let mut report = match sample {
            Ok(sample) => Report::clone(&sample),
            Err(activity) => Report { activity, ..Report::default() },
        };
        self.past().complete(&mut report);
        let Report { cluster, node, region, version, .. } = self.blank.clone();
        let uptime_s = self.clock.mono().as_secs_f64();
        let level = Some(crate::settings::level().0);
        Report { cluster, node, region, version, level, uptime_s, ..report }
    }

    /// The node's report, with the size of every slot.
    pub async fn report_with_slots(&self) -> Report {
        loop {
            self.wants_slots.store(true, Relaxed);
            let report = self.report().await;
            // Otherwise the sample was already on its way, for someone else.
            if report.replicas.iter().all(|replica| replica.slot_bytes.is_some()) {
                return report;
            }
        }
    }

    async fn sample(&self) -> Result<Arc<Report>, Activity> {
        let mut samples = self.samples.clone();
        match &*samples.borrow_and_update() {
            None => return Err(Activity::Recovering),
            Some(last) if last.activity == Activity::Spare => return Ok(last.clone()),
            Some(_) => {}
        }
        self.is_wanted.store(true, Relaxed);
        match timeout(STALL, samples.changed()).await {
            Ok(Ok(())) => samples.borrow().clone().ok_or(Activity::Recovering),
            _ => Err(Activity::Stalled),
        }
    }

    fn past(&self) -> std::sync::MutexGuard<'_, Past> {
        self.past.lock().expect("no holder panics")
    }
}

impl Past {
    fn keep(&mut self, report: Report) {
        for replica in report.voters() {
            for peer in &replica.peers {
                let bases = self.packet_bases.entry((replica.shard, peer.lane)).or_default();
                bases.truncate(PACKET_BASES - 1);
                bases.push_front((report.total.seconds, peer.packets));
            }
        }
        self.bases.push_back(report.total);
        if self.bases.len() > BASES {
            self.bases.pop_front();
        }
    }

    fn complete(&mut self, report: &mut Report) {
        report.process = self.process;
        if let Some(base) = self.bases.front().filter(|it| it.seconds < report.total.seconds) {
            report.recent = report.total.since(base);
        }
        for replica in report.replicas.iter_mut().chain(&mut report.log_only) {
            let lag = replica.lag_ms.unwrap_or_default();
            let peak = self.peak_lags_ms.entry(replica.shard).or_default();
            *peak = if replica.is_behind() { peak.max(lag) } else { lag };
            replica.peak_lag_ms = *peak;
            for peer in &mut replica.peers {
                let bases = self.packet_bases.get(&(replica.shard, peer.lane));
                if let Some(&(seconds, base)) = bases.and_then(VecDeque::back) {
                    peer.recent_packets = peer.packets.since(base);
                    peer.recent_s = report.total.seconds - seconds;
                }
            }
        }
    }
}

/// Measures the process's memory and CPU time. A figure that is not available is zero.
fn measure_process(busy: Busy) -> Process {
    let allocated = epoch::advance().and_then(|_| stats::allocated::read());
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    // The fields are numbered as in proc(5). The second is a name, and may hold spaces.
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let field = |number: usize| -> u64 {
        let text = after_name.split_whitespace().nth(number - 3);
        text.and_then(|text| text.parse().ok()).unwrap_or_default()
    };
    Process {
        allocated_bytes: allocated.unwrap_or_default() as u64,
        resident_bytes: field(24) * page_size() as u64,
        room_bytes: *crate::room::MEMORY,
        user_cpu_s: field(14) as f64 / clock_ticks_per_second() as f64,
        system_cpu_s: field(15) as f64 / clock_ticks_per_second() as f64,
        busy,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn info_shows_a_sample_that_comes_late() {
        let file = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        let identity = Identity::new(cluster::Config::parse(file).unwrap(), cluster::NodeId(0));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let opener =
            crate::http::Opener { runtime: runtime.handle().clone(), server: Arc::default() };
        let (reporter, mut probe) = Reporter::new(&identity.unwrap(), Clock::start(), opener);
        let sample =
            || Some(Arc::new(Report { replicas: vec![Default::default()], ..Report::default() }));
        probe.samples.send_replace(sample());
        runtime.spawn(async move { reporter.run().await });
        runtime.block_on(async {
            tokio::time::sleep(STALL * 3 / 2).await;
            probe.samples.send_replace(sample());
            assert!(timeout(10 * STALL, probe.info.changed()).await.is_ok());
        });
    }
}
