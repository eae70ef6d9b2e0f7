//! A node without a seat. It opens no port for clients, so that they and their balancers go elsewhere.

use std::collections::HashSet;
use std::sync::{Arc, RwLock, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, Holder, NodeId, ShardId};
use host::HANDSHAKE_TIMEOUT;
use host::seats::{Call, Cause, Notice, Reply, Spare, SpareOutput};
use host::storage::Fetch;
use monitor::report::{Activity, Report, Transfer};
use store::Folder;
use tracing::{debug, error, info, warn};

use super::port::Port;
use super::{news_of, report_of};
use crate::clock::Clock;
use crate::http::{self, Probe};
use crate::net::hello::Identity;
use crate::news::Desk;
use crate::news::message::{Answer, Ask, Condition, File};
use crate::sequel::{Inheritance, Leaver, Then};
use crate::transfer::{self, Progress, Sources};
use crate::{Retired, sequel, settings, start, storage};

/// What a spare takes with it to its seat.
pub struct Appointment {
    pub seat: NodeId,
    pub copies: Vec<(ShardId, Fetch)>,
    /// The HTTP port stays open.
    pub http: (Arc<RwLock<Arc<Identity>>>, Probe),
}

enum Event {
    News,
    Tried { free_bytes: Option<u64> },
    Answered(String, Option<Reply>),
    Copying(Transfer),
    Copied { shard: ShardId, fetch: Box<Fetch>, is_whole: bool },
}

struct Waiting {
    desk: Arc<Desk>,
    spare: Spare,
    began: Instant,
    folder: Folder,
    identity: Arc<RwLock<Arc<Identity>>>,
    probe: Probe,
    events: mpsc::Sender<Event>,
    /// The holders that have yet to answer a call. Each call has a thread, so a dead one delays no other.
    calling: HashSet<String>,
    transfer: Option<Transfer>,
    /// What it last reported, and since when that has had hindrances which the log lacks.
    reported: Notice,
    held_since: Option<Instant>,
}

/// Runs as a spare until it has a seat. If it is told to stop first, it returns what is to follow.
pub fn wait_for_seat(
    path: &std::path::Path,
    desk: &Arc<Desk>,
    Inheritance { signals, ports }: &mut Inheritance,
    cause: Cause,
) -> Result<Result<Appointment, Then>> {
    ports.close();
    let (name, (sender, events)) = (desk.name(), mpsc::channel());
    let bell = sender.clone();
    let leaver = Leaver::new(Arc::new(move || _ = bell.send(Event::News)), ports.clone());
    desk.restart_on_going_back(leaver.clone());
    crate::restarts::allow(desk, path, leaver.clone());
    let bell = sender.clone();
    desk.watch(move || _ = bell.send(Event::News));
    let identity = Arc::new(settings::load(desk.config(), name, None)?.0);
    let config = &identity.config;
    let (contact, data) =
        config.listed(name).context("the cluster file no longer has this node")?;
    let peer_address = start::check_could_hold(&as_holder(config, identity.me, name), identity.me)?;
    let folder = Folder::open_as_spare(data, &config.cluster, name)
        .with_context(|| format!("cannot use the data folder {}", data.display()))?;
    desk.keep_original();
    crate::unlisted::hand_to_holder(data, desk.clone())?;
    let checking = desk.clone();
    desk.add_handler(move |ask| match ask {
        Ask::Check(file) => Some(check(&checking, file).into()),
        _ => None,
    });
    let _port = Port::open(peer_address, desk.clone())?;

    let told = sender.clone();
    let trials = super::trial::spawn(data.into(), move |free_bytes| {
        _ = told.send(Event::Tried { free_bytes })
    })?;

    let (began, shared) = (Instant::now(), Arc::new(RwLock::new(identity.clone())));
    let has_data_of = storage::has_data_of(config, name);
    let mut waiting = Waiting {
        desk: desk.clone(),
        spare: Spare::new(config.clone(), name, has_data_of, cause, began.elapsed()),
        probe: http::start(shared.clone(), desk.clone(), Clock::start())?,
        identity: shared,
        events: sender,
        calling: HashSet::new(),
        transfer: None,
        reported: Notice::default(),
        held_since: None,
        began,
        folder,
    };
    info!(name, region = contact.region, %peer_address, event = "spare", "waiting as a spare");
    loop {
        sequel::reap_inherited_children();
        if signals.take_reload() {
            waiting.reread();
        }
        if let Some(then) = leaver.asked() {
            return Ok(Err(then));
        }
        waiting.spare.advance(began.elapsed());
        while let Some(output) = waiting.spare.poll_output() {
            match output {
                SpareOutput::Call { to, call } => waiting.call(to.name, *call),
                SpareOutput::Copy { shard, fetch } => waiting.copy(shard, fetch)?,
                SpareOutput::TryDisk => _ = trials.send(()),
                // The desk logs a failure, and passes the news on regardless.
                SpareOutput::Publish(holder) => _ = desk.publish(&news_of(&holder)),
                SpareOutput::Erase => waiting.erase()?,
                SpareOutput::Start { seat, copies, takes_over } => {
                    return waiting.take_up(seat, copies, takes_over).map(Ok);
                }
                SpareOutput::Stop => bail!(Retired),
            }
        }
        waiting.report();
        let first = events.recv_timeout(waiting.spare.next_wake().saturating_sub(began.elapsed()));
        for event in first.into_iter().chain(events.try_iter()) {
            if let Some(then) = leaver.asked() {
                return Ok(Err(then));
            }
            waiting.handle(event);
        }
        if !desk.knows(name) {
            warn!("the cluster file no longer has this node");
            return Ok(Err(Then::Exit));
        }
    }
}

/// A spare that is not where the file says would still pass for a free one.
fn check(desk: &Desk, file: &File) -> Result<Condition> {
    let ports = |config: Config| config.listed(desk.name()).map(|(it, _)| (it.peer, it.http));
    let new = ports(desk.check(file)?);
    ensure!(
        new.is_none() || new == ports(desk.config()),
        "it changes the peer or HTTP address of a spare that runs; stop that first"
    );
    Ok(desk.condition())
}

/// The file as it would be if that node held the seat, so that a spare finds its mistakes before it is needed.
fn as_holder(config: &Config, seat: NodeId, name: &str) -> Config {
    let (mut config, generation) = (config.clone(), config.nodes[seat].generation + 1);
    let contact = config.listed(name).expect("the caller has found it").0;
    config.seat(&(&Holder::new(seat, generation, contact)).into());
    config
}

impl Waiting {
    fn identity(&self) -> Arc<Identity> {
        self.identity.read().expect("no holder panics").clone()
    }

    fn set_identity(&mut self, identity: Identity) {
        self.spare.set_config(identity.config.clone());
        *self.identity.write().expect("no holder panics") = identity.into();
    }

    fn reread(&mut self) {
        let (desk, running) = (self.desk.clone(), self.identity());
        let reread = desk.reread(|config| {
            config.check_follows(&running.config).map_err(anyhow::Error::msg)?;
            self.set_identity(settings::load(config, desk.name(), Some(&running))?.0);
            Ok(())
        });
        match reread {
            Ok(()) => info!("reloaded addresses, users and certificates"),
            Err(why) => error!("the cluster file was not reloaded: {why:#}"),
        }
    }

    fn handle(&mut self, event: Event) {
        let now = self.began.elapsed();
        match event {
            Event::News => self.set_identity(self.identity().revised(self.desk.config())),
            Event::Tried { free_bytes } => self.spare.handle_tried(free_bytes),
            Event::Answered(name, reply) => {
                self.calling.remove(&name);
                reply.into_iter().for_each(|reply| self.spare.handle_reply(now, reply));
            }
            Event::Copying(transfer) => self.transfer = Some(transfer),
            Event::Copied { shard, fetch, is_whole } => {
                self.transfer = None;
                self.spare.handle_copied(now, shard, *fetch, is_whole);
            }
        }
    }

    fn call(&mut self, name: String, call: Call) {
        let (desk, events, peer) = (self.desk.clone(), self.events.clone(), name.clone());
        let ask = move || {
            let answer = desk.ask(&peer, Ask::Seat(call.into())).and_then(Answer::into_seat);
            let reply = answer.inspect_err(|why| debug!(peer, "no reply: {why:#}")).ok();
            _ = events.send(Event::Answered(peer, reply));
        };
        if !self.calling.contains(&name)
            && thread::Builder::new().name("seat-call".into()).spawn(ask).is_ok()
        {
            self.calling.insert(name);
        }
    }

    fn copy(&mut self, shard: ShardId, mut fetch: Box<Fetch>) -> Result<()> {
        let (config, events) = (&self.identity().config, self.events.clone());
        let seat = self.spare.notice().taking.map(|seat| NodeId(seat as usize));
        let progress = events.clone();
        let sources = Sources {
            shard,
            lane: seat.and_then(|it| config.lane_of(shard, it)).expect("it copies for a seat"),
            names: config
                .full_hosts(shard)
                .iter()
                .map(|&it| config.nodes[it].name.clone())
                .collect(),
            dial: start::transfer_dial(self.identity.clone()),
            tell: Arc::new(move |told| {
                if let Progress::Reached(transfer) = told {
                    _ = progress.send(Event::Copying(transfer));
                }
            }),
        };
        thread::Builder::new().name(format!("copy-{shard}")).spawn(move || {
            let (began, mut bytes) = (Instant::now(), 0);
            let copied = transfer::fetch(&sources, &mut fetch, &mut bytes).map(drop);
            match &copied {
                Ok(()) => info!(%shard, bytes, took = ?began.elapsed(), "copied the shard"),
                Err(why) => warn!(%shard, "will try again: {why:#}"),
            }
            _ = events.send(Event::Copied { shard, fetch, is_whole: copied.is_ok() });
        })?;
        Ok(())
    }

    fn erase(&self) -> Result<()> {
        let config = &self.identity().config;
        // Only the file says so, and a node that starts cannot check that those shards were closed.
        if storage::has_data_of(config, self.desk.name())
            .is_some_and(|it| config.nodes[it].is_removed())
        {
            for kept in self.folder.keep_seat_aside().context("cannot put a removed shard aside")? {
                info!("its shard has been removed, so {} may be deleted", kept.display());
            }
        }
        self.folder.erase_seat().context("cannot delete the data of this node's former seat")?;
        info!(event = "erased", "deleted the data of its former seat");
        Ok(())
    }

    fn report(&mut self) {
        let (config, notice) = (&self.identity().config, self.spare.notice());
        let name_of = |seat: u32| &config.nodes[seat as usize].name;
        if let Some(seat) = notice.taking.filter(|_| notice.taking != self.reported.taking) {
            info!(seat = name_of(seat), event = "taking", "getting ready to take a seat");
        }
        if notice.held != self.reported.held {
            self.held_since = Some(Instant::now());
        }
        // It is held for a moment whenever it first calls the other regions.
        let has_lasted = self.held_since.take_if(|it| it.elapsed() >= HANDSHAKE_TIMEOUT).is_some();
        for held in notice.held.iter().filter(|_| has_lasted) {
            let (seat, why) = (name_of(held.seat), held.why());
            warn!(seat, event = "replacement_held", "may not take the seat: {why}");
        }
        self.reported = notice.clone();
        self.probe.speak_for_spare(Report {
            activity: Activity::Spare,
            revision: config.revision,
            spares: vec![monitor::seats::Spare {
                transfer: self.transfer.clone(),
                ..report_of(notice)
            }],
            ..Report::default()
        });
    }

    fn take_up(
        self,
        seat: NodeId,
        copies: Vec<(ShardId, Fetch)>,
        takes_over: bool,
    ) -> Result<Appointment> {
        let Waiting { desk, folder, identity, probe, .. } = self;
        drop(folder);
        let config = desk.config();
        let cluster::Node { name, generation, .. } = &config.nodes[seat];
        info!(seat = name, generation, event = "seated", "starting as the seat's holder");
        if takes_over {
            storage::take_over(&config, desk.name(), None)?;
        }
        Ok(Appointment { seat, copies, http: (identity, probe) })
    }
}
