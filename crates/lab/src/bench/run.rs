//! One run from beginning to end.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, Scope};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anstream::eprintln;
use anyhow::{Context as _, Result, bail, ensure};

use super::generator::{self, Context, Message};
use super::jobs::JobIds;
use super::loads::{Dispatch, HotQueue, Mixed, Setting, Share, WholeJob};
use super::plan::{LoadKind, Plan, Preload, Route};
use super::record::{FaultMark, Record};
use super::report::{Row, show_ms};
use super::route::SlotMap;
use super::tally::Class;
use super::{preload, remains};
use crate::local::Cluster;
use crate::system::{Interrupt, cores, raise_file_limit};
use crate::{Node, read_nodes};

/// Requests a second, each sent on its own, that one thread carries with room to spare.
const RATE_PER_THREAD: u64 = 20_000;
/// Pipelined requests cost about this fraction of that.
const PIPELINE_GAIN_MAX: u64 = 12;

/// Runs the plan, or this process's part of it. There is no record if it only preloads.
pub fn run(plan: &Plan, interrupt: &Interrupt) -> Result<Option<Record>> {
    plan.check()?;
    let all_nodes = take_turns_by_region(read_nodes(&plan.nodes)?);
    let setting = setting(plan, &all_nodes)?;
    if plan.load == LoadKind::Mixed && plan.preload != Preload::No {
        for nodes in setting.datasets(&setting.nodes) {
            preload::load_keys(&setting, &nodes, interrupt)?;
        }
        if plan.preload == Preload::Only {
            return Ok(None);
        }
    }
    let mut record = Record {
        load: plan.describe(),
        run: setting.run,
        parts: [plan.part.index].into(),
        part_count: plan.part.count,
        warmup: plan.warmup,
        duration: plan.duration,
        regions: setting.regions.clone(),
        account: preload::fill_queues(&setting, JobIds::new(plan.part.index, 0), interrupt)?,
        ..Record::default()
    };
    let start = generate(&setting, &mut record, interrupt)?;
    // Only the generator that made a job knows the key of its hash.
    if plan.part.index == 0 || plan.load == LoadKind::WholeJob {
        if plan.part.count > 1 {
            let others_end = seconds(plan.warmup + plan.duration + plan.drain);
            interrupt.sleep_until(start + others_end + remains::LEDGER_DELAY)?;
        }
        match remains::read(&setting, &all_nodes, &record.account, interrupt) {
            Ok(remains) => record.remains = Some(remains),
            Err(error) => {
                record.is_unchecked = true;
                record.warnings.push(format!("losses were not checked: {error:#}"));
            }
        }
        interrupt.check()?;
    }
    if plan.part.index == 0 {
        remains::delete_lists(&setting, &all_nodes);
    }
    Ok(Some(record))
}

fn setting<'a>(plan: &'a Plan, all_nodes: &[Node]) -> Result<Setting<'a>> {
    let is_named = |node: &Node, name: &String| [&node.name, &node.region].contains(&name);
    for name in plan.only.iter().chain(&plan.hold_in) {
        ensure!(all_nodes.iter().any(|node| is_named(node, name)), "no node or region is {name}");
    }
    let mut nodes = all_nodes.to_vec();
    nodes.retain(|node| plan.only.is_empty() || plan.only.iter().any(|name| is_named(node, name)));
    // A region's clients use its gateways if it has some, unless they go straight to the keys or are sent to a node by name.
    let has_gateways = |region: &str| {
        plan.route == Route::Gateway
            && all_nodes.iter().any(|it| it.gateway_only && it.region == region)
    };
    nodes.retain(|it| it.gateway_only == has_gateways(&it.region) || plan.only.contains(&it.name));
    let run = plan.start_at.unwrap_or_else(|| rand::random::<u32>().into());
    let mut maps = BTreeMap::new();
    // The direct route asks the servers, so it makes no map that no client would use.
    for region in regions_of(if plan.route == Route::Direct { &nodes } else { all_nodes }) {
        let servers = Vec::from_iter(
            all_nodes.iter().filter(|node| node.region == region && !node.gateway_only),
        );
        if let Some(map) = SlotMap::of_region(plan.route, &servers, &plan.login)? {
            maps.insert(region, map);
        }
    }
    Ok(Setting { plan, run, regions: regions_of(&nodes), nodes, maps })
}

fn regions_of(nodes: &[Node]) -> Vec<String> {
    let mut regions = Vec::new();
    for node in nodes {
        if !regions.contains(&node.region) {
            regions.push(node.region.clone());
        }
    }
    regions
}

/// Each region's first node, then each region's second, and so on.
fn take_turns_by_region(nodes: Vec<Node>) -> Vec<Node> {
    let turn =
        |index: usize| nodes[..index].iter().filter(|n| n.region == nodes[index].region).count();
    let mut order = Vec::from_iter(0..nodes.len());
    order.sort_by_cached_key(|&index| turn(index));
    order.into_iter().map(|index| nodes[index].clone()).collect()
}

/// Drives the load and the faults, and returns when it began.
fn generate(setting: &Setting, record: &mut Record, interrupt: &Interrupt) -> Result<Instant> {
    let plan = setting.plan;
    let cluster = match plan.part.index == 0 && !plan.faults.is_empty() {
        true => Some(local_cluster(plan)?),
        false => None,
    };
    let (start, (messages, inbox)) = (OnceLock::new(), mpsc::channel());
    thread::scope(|scope| {
        let context = Context { plan, start: &start, interrupt, messages };
        let begun = spawn_generators(scope, setting, context)
            .and_then(|threads| await_connections(&inbox, threads, record))
            .and_then(|()| choose_start(plan));
        start.get_or_init(|| begun.as_ref().ok().copied());
        let begun = begun?;
        let faults = cluster
            .map(|cluster| scope.spawn(move || inject_faults(&cluster, plan, begun, interrupt)));
        collect(&inbox, plan, begun, record)?;
        if let Some(faults) = faults {
            record.faults = faults.join().expect("the fault thread panicked")?;
        }
        Ok(begun)
    })
}

fn local_cluster(plan: &Plan) -> Result<Cluster> {
    for timed in &plan.faults {
        ensure!(timed.second < plan.duration, "the run is over before \"{}\"", timed.fault);
    }
    let dir = plan.nodes.parent().filter(|dir| *dir != Path::new("")).unwrap_or(Path::new("."));
    Cluster::open(dir).context("--fault needs the nodes.json of a local cluster")
}

/// Returns how many threads it started.
fn spawn_generators<'s>(
    scope: &'s Scope<'s, '_>,
    setting: &Setting,
    context: Context<'s>,
) -> Result<u8> {
    let plan = setting.plan;
    let (files, mut threads, mut connections) = (raise_file_limit(), 0, 0);
    let mut loads = Vec::from_iter(plan.hot_rate().map(|rate| (LoadKind::HotQueue, rate)));
    loads.extend((plan.load != LoadKind::HotQueue).then_some((plan.load, plan.rate())));
    for (kind, rate) in loads {
        let count = thread_count(plan, kind, rate)?;
        for index in 0..count {
            threads += 1;
            let ids = JobIds::new(plan.part.index, threads);
            let (share, context) =
                (Share { part: plan.part.split(index, count), ids }, context.clone());
            connections += match kind {
                LoadKind::HotQueue => {
                    generator::spawn(scope, context, HotQueue::new(setting, share, rate))
                }
                LoadKind::Dispatch => {
                    generator::spawn(scope, context, Dispatch::new(setting, share))
                }
                LoadKind::WholeJob => {
                    generator::spawn(scope, context, WholeJob::new(setting, share))
                }
                LoadKind::Mixed => generator::spawn(scope, context, Mixed::new(setting, share)),
            };
        }
    }
    ensure!(
        connections as u64 + 64 < files,
        "{connections} connections do not fit the limit of {files} files; split the run with --part"
    );
    Ok(threads)
}

fn thread_count(plan: &Plan, kind: LoadKind, rate: u64) -> Result<u32> {
    let (clients, work) = match kind {
        LoadKind::HotQueue => {
            // A closed loop has no set rate. Across regions, each pop in flight makes several a second.
            let in_flight = u64::from(plan.workers) * u64::from(plan.pipeline);
            let rate = if plan.closed { rate.max(5 * in_flight) } else { rate };
            (plan.workers, 2 * rate / u64::from(plan.pipeline).min(PIPELINE_GAIN_MAX))
        }
        LoadKind::WholeJob => {
            let in_flight = u64::from(plan.workers) * u64::from(plan.recipe.count);
            (plan.workers, 6 * if plan.closed { 4 * in_flight } else { rate })
        }
        LoadKind::Dispatch => (plan.workers, 6 * rate),
        LoadKind::Mixed => (plan.connections / 2, rate),
    };
    ensure!(clients >= plan.part.count, "there are more parts than clients");
    let wanted = (work / u64::from(plan.part.count)).div_ceil(RATE_PER_THREAD);
    let room = if plan.part.count > 1 { cores() } else { cores().div_ceil(4) };
    let fitting = wanted.clamp(1, room.min(100) as u64) as u32;
    Ok(plan.threads.unwrap_or(fitting).min(clients / plan.part.count))
}

fn await_connections(
    inbox: &Receiver<Message>,
    mut threads: u8,
    record: &mut Record,
) -> Result<()> {
    while threads > 0 {
        match inbox.recv()? {
            Message::Connected { ready, wanted } => {
                record.connections += ready;
                record.connections_failed += wanted - ready;
                threads -= 1;
            }
            other => absorb(other, record)?,
        }
    }
    if record.connections == 0 {
        bail!(
            "no connection came up: {}",
            record.broken_examples.first().map_or("", String::as_str)
        );
    }
    Ok(())
}

fn choose_start(plan: &Plan) -> Result<Instant> {
    let Some(time) = plan.start_at else { return Ok(Instant::now() + Duration::from_millis(20)) };
    match (UNIX_EPOCH + Duration::from_secs(time)).duration_since(SystemTime::now()) {
        Ok(wait) => Ok(Instant::now() + wait),
        Err(late) => bail!("ready {:.1?} after --start-at; choose a later time", late.duration()),
    }
}

fn absorb(message: Message, record: &mut Record) -> Result<()> {
    match message {
        Message::Measured(measured) => record.add(measured),
        Message::Finished { account, busy_share } => {
            record.account.add(&account);
            record.busy_share = record.busy_share.max(busy_share);
        }
        Message::Failed(error) => return Err(error),
        Message::Connected { .. } => {}
    }
    Ok(())
}

/// Gathers measurements until every generator has finished, and shows each second's progress.
fn collect(
    inbox: &Receiver<Message>,
    plan: &Plan,
    start: Instant,
    record: &mut Record,
) -> Result<()> {
    let mut shown = if plan.quiet { plan.duration } else { 0 };
    for message in inbox {
        absorb(message, record)?;
        // By then the replies to what was due in that second have mostly been reported.
        let settled = seconds(plan.warmup + shown + 1) + Duration::from_millis(750);
        if shown < plan.duration && start.elapsed() > settled {
            for timed in plan.faults.iter().filter(|timed| timed.second == shown) {
                eprintln!("      --- {} ---", timed.fault);
            }
            eprintln!("{}", progress(record, shown));
            shown += 1;
        }
    }
    Ok(())
}

fn progress(record: &Record, second: u32) -> String {
    let mut line = format!("{:3} s", second + 1);
    if let Some(class) = record.main_class() {
        let row = |region| Row::new(record, class, region, second..second + 1);
        let unit = if class == Class::Booked { "job" } else { class.name() };
        line += &format!("{:8} {unit}s/s  p99 ms:", row(None).per_second);
        for region in &record.regions {
            line += &format!("  {region} {:>5}", show_ms(row(Some(region)).p99_ms));
        }
    }
    line
}

fn inject_faults(
    cluster: &Cluster,
    plan: &Plan,
    start: Instant,
    interrupt: &Interrupt,
) -> Result<Vec<FaultMark>> {
    let mut faults = plan.faults.clone();
    faults.sort_by_key(|timed| timed.second);
    let mut marks = Vec::new();
    for timed in faults {
        interrupt.sleep_until(start + seconds(plan.warmup + timed.second))?;
        // An earlier fault may have taken long enough to delay this one.
        let second = start.elapsed().as_secs() as u32 - plan.warmup;
        cluster.inject(&timed.fault).with_context(|| format!("cannot {}", timed.fault))?;
        marks.push(FaultMark { second, fault: timed.fault.to_string() });
    }
    Ok(marks)
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}
