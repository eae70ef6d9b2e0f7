//! Putting data in place before a run: `mixed`'s keys, and a backlog in each queue.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};

use super::connection::{Failure, UNANSWERED, classify};
use super::jobs::{Account, Job, JobIds};
use super::loads::{Keys, Setting};
use super::plan::LoadKind;
use super::recipe::Claim;
use super::route::Pipeline;
use super::taking::Taking;
use crate::Node;
use crate::system::Interrupt;

/// Each batch takes a commit, so a large cluster needs more at once to be kept busy.
const LEAST_CONNECTIONS: usize = 32;
const LEAST_CONNECTIONS_OF_A_PART: usize = 8;
const BATCH_KEYS: usize = 2500;
const BATCH_BYTES: usize = 2 << 20;
const JOBS_IN_EACH_LIST: u64 = 500;
/// How long a loader keeps trying without getting anything written.
const PATIENCE: Duration = Duration::from_secs(60);

/// Writes this part's share of the keys through `nodes`.
pub(super) fn load_keys(setting: &Setting, nodes: &[&Node], interrupt: &Interrupt) -> Result<()> {
    let (plan, began) = (setting.plan, Instant::now());
    let loader = Loader {
        setting,
        nodes,
        interrupt,
        keys: Keys::new(plan),
        next: 0.into(),
        bytes: 0.into(),
    };
    let share = LEAST_CONNECTIONS / plan.part.count as usize;
    let connections = share.max(LEAST_CONNECTIONS_OF_A_PART).max(nodes.len() / 2);
    thread::scope(|scope| {
        let loader = &loader;
        let threads =
            Vec::from_iter((0..connections).map(|node| scope.spawn(move || loader.run(node))));
        let mut next_report = Duration::from_secs(5);
        while !threads.iter().all(|thread| thread.is_finished()) {
            thread::sleep(Duration::from_millis(20));
            if !plan.quiet && began.elapsed() > next_report {
                let turns = loader.next.load(Ordering::Relaxed) * u64::from(plan.part.count);
                eprintln!("preloading: {}%", (100 * turns / u64::from(plan.keys)).min(100));
                next_report += Duration::from_secs(5);
            }
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("a loader panicked"))
    })?;
    if !plan.quiet {
        let megabytes = loader.bytes.into_inner() / 1_000_000;
        eprintln!("preloaded {megabytes} MB in {:.1?}", began.elapsed());
    }
    Ok(())
}

struct Loader<'a> {
    setting: &'a Setting<'a>,
    nodes: &'a [&'a Node],
    interrupt: &'a Interrupt,
    keys: Keys,
    /// Counts this part's keys.
    next: AtomicU64,
    bytes: AtomicU64,
}

impl Loader<'_> {
    fn run(&self, mut node: usize) -> Result<()> {
        let mut client = None;
        loop {
            let mut batch = self.next_batch();
            if batch.is_empty() {
                return Ok(());
            }
            let (mut left, mut deadline) = (batch.len(), Instant::now() + PATIENCE);
            // These writes can be repeated without harm, so any failure is simply tried again.
            while let Err(error) = self.write(&mut client, node, &mut batch) {
                if batch.len() < left {
                    (left, deadline) = (batch.len(), Instant::now() + PATIENCE);
                } else if Instant::now() > deadline {
                    return Err(error).context("cannot preload");
                }
                self.interrupt.check()?;
                (client, node) = (None, node + 1);
                thread::sleep(Duration::from_millis(200));
            }
            self.interrupt.check()?;
        }
    }

    /// Parts take keys in turn, not in ranges, because the big keys are all at one end. The order
    /// of the parts shifts, because the biggest keys come at a fixed stride.
    fn next_batch(&self) -> Vec<u32> {
        let part = self.setting.plan.part;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BATCH_KEYS && bytes < BATCH_BYTES {
            let turn = self.next.fetch_add(1, Ordering::Relaxed);
            let count = u64::from(part.count);
            let key = turn * count + (u64::from(part.index) + turn) % count;
            if key >= self.keys.count.into() {
                break;
            }
            bytes += self.keys.body(key as u32).len();
            batch.push(key as u32);
        }
        self.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        batch
    }

    /// Leaves in `batch` the keys that may not have been written.
    fn write(
        &self,
        client: &mut Option<Pipeline>,
        node: usize,
        batch: &mut Vec<u32>,
    ) -> Result<()> {
        let client = match client {
            Some(client) => client,
            None => client.insert(self.setting.pipeline(self.nodes[node % self.nodes.len()])?),
        };
        let mut name = Vec::new();
        for &key in batch.iter() {
            self.keys.write_name(key, &mut name);
            match self.keys.body(key) {
                body if self.keys.small => client.queue(&[b"SET", &name[..], body]),
                body => client.queue(&[b"HSET", &name[..], b"body", body]),
            }
        }
        let replies = batch.iter().map(|_| client.receive()).collect::<Result<Vec<_>>>()?;
        let mut each = replies.iter();
        batch.retain(|_| each.next().is_some_and(|reply| reply.is_error()));
        replies.iter().find(|reply| reply.is_error()).map_or(Ok(()), |error| bail!("{error:?}"))
    }
}

/// Pushes this part's share of each queue's backlog, so that pops do not find them empty.
pub(super) fn fill_queues(
    setting: &Setting,
    ids: JobIds,
    interrupt: &Interrupt,
) -> Result<Account> {
    let mut filler =
        Filler { setting, nodes: Vec::new(), ids, account: Account::default(), node: 0 };
    for nodes in setting.datasets(&setting.nodes) {
        filler.nodes = nodes;
        fill(&mut filler, interrupt)?;
    }
    Ok(filler.account)
}

fn fill(filler: &mut Filler, interrupt: &Interrupt) -> Result<()> {
    let (setting, plan) = (filler.setting, filler.setting.plan);
    let mut backlogs = Vec::new();
    if plan.load == LoadKind::WholeJob && plan.recipe.claim == Claim::Group {
        // With no jobs, this only makes the group.
        let (stream, mut client) = (setting.hot_list(), setting.pipeline(filler.nodes[0])?);
        client.queue_for(stream.as_bytes(), &Taking::Group.fill(stream.as_bytes()));
        let reply = client.receive()?;
        ensure!(!reply.is_error(), "cannot make the group: {reply:?}");
    }
    if let Some(rate) = plan.hot_rate() {
        let in_flight = u64::from(plan.workers) * u64::from(plan.pipeline);
        backlogs.push((setting.hot_list(), plan.backlog.unwrap_or(rate + 2 * in_flight)));
    }
    if plan.load == LoadKind::Mixed {
        backlogs.extend(setting.lists().into_iter().map(|list| (list, JOBS_IN_EACH_LIST)));
    }
    let per_push = (BATCH_BYTES / 8 / setting.item_bytes()).max(1);
    let mut pushes = Vec::new();
    for (list, total) in &backlogs {
        let share = plan.part.of(*total);
        let count = |first: u64| per_push.min((share.end - first) as usize);
        pushes.extend(share.clone().step_by(per_push).map(|first| (list.as_str(), count(first))));
    }
    let mut deadline = Instant::now() + PATIENCE;
    while !pushes.is_empty() {
        interrupt.check()?;
        let window = pushes.split_off(pushes.len().saturating_sub(32));
        match filler.push(&window, &mut pushes) {
            Ok(()) => deadline = Instant::now() + PATIENCE,
            Err(error) if Instant::now() > deadline || filler.node >= 8 * setting.nodes.len() => {
                return Err(error).context("cannot fill the queues");
            }
            Err(_) => {
                filler.node += 1;
                thread::sleep(Duration::from_millis(100));
            }
        }
    }
    Ok(())
}

struct Filler<'a> {
    setting: &'a Setting<'a>,
    nodes: Vec<&'a Node>,
    ids: JobIds,
    account: Account,
    node: usize,
}

impl Filler<'_> {
    /// Sends one push of fresh jobs for each list and count, and adds those that fail to `again`.
    fn push<'l>(
        &mut self,
        window: &[(&'l str, usize)],
        again: &mut Vec<(&'l str, usize)>,
    ) -> Result<()> {
        let client = self.setting.pipeline(self.nodes[self.node % self.nodes.len()]);
        let mut client = client.inspect_err(|_| again.extend(window))?;
        client.set_timeout(Duration::from_secs(5))?;
        let mut sent = Vec::new();
        for &(list, count) in window {
            let ids = Vec::from_iter((0..count).map(|_| self.ids.next()));
            let fill = self.setting.taking_of(list).fill(list.as_bytes());
            let mut args = Vec::from_iter(fill.into_iter().map(<[u8]>::to_vec));
            for &id in &ids {
                Job { id, pushed_at: 0 }
                    .write(self.setting.item_bytes(), args.push_mut(Vec::new()));
            }
            client.queue_for(list.as_bytes(), &args);
            sent.push(ids);
        }
        let (mut is_broken, mut trouble) = (false, None);
        for (ids, push) in sent.into_iter().zip(window) {
            let reply = if is_broken { None } else { client.receive().ok() };
            is_broken = reply.is_none();
            match reply.map_or(Err(UNANSWERED), classify) {
                Ok(_) => self.account.pushed.0.extend(ids),
                Err(failure) => {
                    if !matches!(failure, Failure::Refused(_)) {
                        self.account.perhaps_pushed.0.extend(ids);
                    }
                    again.push(*push);
                    trouble = Some(failure);
                }
            }
        }
        ensure!(trouble.is_none(), "a push failed: {trouble:?}");
        Ok(())
    }
}
