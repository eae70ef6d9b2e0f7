//! One client's connections: opening, changing and losing them, and recording what passes.
//!
//! A client of the direct route divides a pipeline among the nodes of one region. It sends the parts
//! one after another, so the judge can demand their order too. Its style decides which region it is in.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use lab::Client;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::listener::Listener;
use super::maps::RegionMap;
use super::{Endpoints, Stage};
use crate::keys;
use crate::record::{self, Answer, Ask, Batch, Call, Entry, Micros, Mode, SECOND, Tie, Via};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a node takes to refuse a write, and shorter than some pauses.
const PATIENCE: Duration = Duration::from_secs(5);
const HOLD: Duration = Duration::from_micros(record::HOLD);
/// How long a client that had to leave its home node stays away.
const EXILE: Micros = 3 * SECOND;
/// The most connections that a hopping or direct client keeps open.
const HOPS_KEPT: usize = 16;
/// A direct client sends one pipeline in so many to any node, as one with a stale map would.
const ASTRAY_ONE_IN: u32 = 12;
/// How many of its unique names a session sets aside for each helper.
const HELPERS_NAMES: u64 = 10_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Style {
    /// One connection, to another node only while its own is down.
    Steady,
    /// One connection, never to another node.
    Homebound,
    /// Reconnects to any node every few pipelines.
    Roaming,
    /// Three connections to one node, used at random.
    Pool,
    /// Picks a node in any region for each pipeline, and goes there at once.
    Hopping,
    /// Often opens a new connection, which says `READONLY`.
    ReadOnly,
    Held,
    /// Held, with strict pipelines.
    Strict,
    /// Sends a pipeline a little at a time, so that commands arrive while those ahead are at any stage.
    Dripping,
    StrictDripping,
}

impl Style {
    pub fn drips(self) -> bool {
        matches!(self, Style::Dripping | Style::StrictDripping)
    }
}

struct Connection {
    node: usize,
    endpoints: Endpoints,
    opened: Micros,
    writes: Client,
    /// The client for reads, if they go to another node.
    reads: Option<Client>,
}

/// The commands of a pipeline that go to one node.
struct Part {
    node: usize,
    positions: Vec<usize>,
}

impl Part {
    /// Takes each command's position and node.
    fn divide(commands: impl IntoIterator<Item = (usize, usize)>) -> VecDeque<Part> {
        let mut parts: VecDeque<Part> = VecDeque::new();
        for (position, node) in commands {
            match parts.iter_mut().find(|part| part.node == node) {
                Some(part) => part.positions.push(position),
                None => parts.push_back(Part { node, positions: vec![position] }),
            }
        }
        parts
    }
}

pub(super) struct Session<'a> {
    pub stage: &'a Stage<'a>,
    pub random: ChaCha8Rng,
    pub client: u32,
    /// The first of the few shards that it uses, so that clients meet even in a large cluster.
    pub first_shard: usize,
    pub is_direct: bool,
    /// While it tells a story, its batches gather here.
    pub story: Option<Vec<Batch>>,
    home: usize,
    style: Style,
    /// The first is in use. If one breaks, all are replaced.
    connections: Vec<Connection>,
    tie: Tie,
    names: u64,
}

impl<'a> Session<'a> {
    pub fn new(
        stage: &'a Stage<'a>,
        client: u32,
        home: usize,
        style: Style,
        is_direct: bool,
    ) -> Session<'a> {
        let mut random = ChaCha8Rng::seed_from_u64(stage.load.seed);
        random.set_stream(1 + u64::from(client));
        let first_shard = random.random_range(0..stage.load.keys.shards);
        let (connections, tie) = (Vec::new(), Tie::Fresh);
        Session {
            stage,
            random,
            client,
            first_shard,
            is_direct,
            story: None,
            home,
            style,
            connections,
            tie,
            names: 0,
        }
    }

    /// Another session that has a part in this one's story.
    pub fn helper(&mut self, style: Style, is_direct: bool) -> Session<'a> {
        let mut helper = Session::new(self.stage, self.client, self.home, style, is_direct);
        helper.random = ChaCha8Rng::from_rng(&mut self.random);
        (helper.story, helper.names) = (Some(Vec::new()), self.names);
        self.names += HELPERS_NAMES;
        helper
    }

    /// A name that no other client or recorder uses.
    pub fn unique(&mut self) -> String {
        self.names += 1;
        format!("{}.{}.{}", self.stage.name, self.client, self.names)
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    pub fn rest(&mut self, most_ms: u64) {
        thread::sleep(Duration::from_micros(self.random.random_range(0..=most_ms * 1000)));
    }

    /// Sends a pipeline on whichever connection the client's style picks next.
    pub fn send(&mut self, commands: Vec<impl Into<Ask>>) -> Vec<Answer> {
        let replies = self.route(commands, true);
        self.back_off(replies)
    }

    /// Sends a pipeline on the last one's connection. Nothing is sent if that has broken.
    pub fn send_on_same(&mut self, commands: Vec<impl Into<Ask>>) -> Vec<Answer> {
        let replies = self.exchange(commands, self.usual_via(), true);
        self.back_off(replies)
    }

    /// Sends a pipeline to one node. Nothing is sent if that cannot be reached.
    pub fn send_to(&mut self, node: usize, commands: Vec<impl Into<Ask>>) -> Vec<Answer> {
        if self.switch_to(node).is_none() {
            self.disconnect();
        }
        self.send_on_same(commands)
    }

    /// Sends a pipeline and hangs up at once, if this load allows that.
    pub fn send_and_hang_up(&mut self, commands: Vec<impl Into<Ask>>) -> Vec<Answer> {
        self.route(commands, !self.stage.load.hang_ups)
    }

    /// Subscribes on a new connection to any node. Returns whether that was confirmed.
    pub fn subscribe(&mut self, channel: &str) -> bool {
        let node = self.random.random_range(0..self.stage.load.nodes.len());
        self.connections = Vec::from_iter(self.dial(node));
        self.send_on_same(vec![format!("SUBSCRIBE {channel}")])[0].is_success()
    }

    /// Records, as the answer, every message that has come, and then [`record::UNSUBSCRIBED`] if that came too, or
    /// [`record::TIMED_OUT`].
    pub fn unsubscribe(&mut self, channel: &str) {
        let Some(Connection { node, opened, writes: mut socket, .. }) = self.connections.pop()
        else {
            return;
        };
        let recorder = self.stage.load.recorder;
        let (sent, mut heard) = (recorder.now(), Vec::new());
        socket.queue(&["UNSUBSCRIBE", channel]);
        // A subscriber that has been disconnected may still have messages to read.
        _ = socket.flush();
        loop {
            let notice = match socket.receive() {
                Ok(notice) => record::answer(notice),
                Err(error) => {
                    use std::io::ErrorKind::{TimedOut, WouldBlock};
                    let is_open = matches!(error.kind(), TimedOut | WouldBlock);
                    heard.extend(is_open.then(|| Answer::Text(record::TIMED_OUT.into())));
                    break;
                }
            };
            match notice.items() {
                [Answer::Text(kind), _, message] if kind == "message" => {
                    heard.push(message.clone())
                }
                rest => {
                    heard.extend(rest.first().cloned());
                    break;
                }
            }
        }
        let ask = Ask::Setting(format!("UNSUBSCRIBE {channel}"));
        self.story.get_or_insert_default().push(Batch {
            client: self.client,
            node: node as u32,
            tie: Tie::Same,
            mode: Mode::Plain,
            via: Via::Gateway,
            is_dripped: false,
            opened,
            sent,
            flushed: None,
            calls: vec![Call(ask, Answer::List(heard), recorder.now())],
            silences: Vec::new(),
        });
    }

    pub fn disconnect(&mut self) {
        self.connections.clear();
    }

    fn back_off(&mut self, replies: Vec<Answer>) -> Vec<Answer> {
        if replies.iter().any(|got| !got.is_success()) {
            self.rest(60);
        }
        replies
    }

    fn route(&mut self, commands: Vec<impl Into<Ask>>, waits: bool) -> Vec<Answer> {
        if self.is_direct {
            return self
                .route_by_slot(&Vec::from_iter(commands.into_iter().map(Into::into)), waits);
        }
        self.choose_connection();
        self.exchange(commands, Via::Gateway, waits)
    }

    /// A command that could not be sent counts as lost.
    fn route_by_slot(&mut self, asks: &[Ask], waits: bool) -> Vec<Answer> {
        let map = self.choose_region();
        // What follows a WATCH must share its connection.
        let is_watch = matches!(asks[0], Ask::Watch(_));
        let astray = self.one_in(ASTRAY_ONE_IN).then(|| map.any_node(&mut self.random));
        let pinned = astray.or_else(|| is_watch.then(|| map.node_for(&asks[0])));
        let nodes = asks.iter().map(|ask| pinned.unwrap_or_else(|| map.node_for(ask)));
        let mut replies = vec![Answer::Lost; asks.len()];
        for part in Part::divide(nodes.enumerate()) {
            let answers = self.send_part(map, &part, asks, waits);
            for (&position, got) in part.positions.iter().zip(answers) {
                replies[position] = got;
            }
        }
        if waits && replies.iter().any(|got| !got.is_success()) {
            map.refresh_soon();
        }
        replies
    }

    fn choose_region(&mut self) -> &'a RegionMap {
        if self.style == Style::Roaming && self.one_in(4) {
            self.disconnect();
        }
        let anywhere = self.random.random_range(0..self.stage.load.nodes.len());
        let node = match self.style {
            Style::Hopping => anywhere,
            Style::Roaming => self.connections.first().map_or(anywhere, |open| open.node),
            _ => self.home,
        };
        self.stage.maps.iter().find(|map| map.has(node)).expect("every region has a map")
    }

    /// If the map's node cannot be reached, any other in the region is asked instead.
    fn send_part(
        &mut self,
        map: &RegionMap,
        part: &Part,
        asks: &[Ask],
        waits: bool,
    ) -> Vec<Answer> {
        let neighbour = map.any_node(&mut self.random);
        let is_connected =
            self.switch_to(part.node).is_some() || self.switch_to(neighbour).is_some();
        if !is_connected {
            self.disconnect();
        }
        self.exchange(
            part.positions.iter().map(|&it| asks[it].clone()).collect(),
            Via::Direct,
            waits,
        )
    }

    fn choose_connection(&mut self) {
        if self.wants_new_connections() {
            self.disconnect();
        }
        let is_connected = match self.style {
            Style::Hopping => self.hop(),
            _ if self.connections.is_empty() => self.connect(),
            _ => {
                let next = self.random.random_range(0..self.connections.len());
                self.connections.swap(0, next);
                Some(())
            }
        };
        if is_connected.is_none() {
            self.disconnect();
            self.rest(100);
        }
    }

    fn wants_new_connections(&mut self) -> bool {
        let Some(&Connection { node, endpoints, opened, .. }) = self.connections.first() else {
            return false;
        };
        let load = self.stage.load;
        let age = load.recorder.now() - opened;
        let is_restless = match self.style {
            Style::Roaming => self.one_in(4),
            Style::ReadOnly => self.one_in(30),
            Style::Hopping => false,
            _ => node != self.home && age > EXILE,
        };
        is_restless || endpoints != load.endpoints.read().unwrap()[node]
    }

    fn hop(&mut self) -> Option<()> {
        self.tie = self.tie.max(Tie::Reconnect);
        let node = self.random.random_range(0..self.stage.load.nodes.len());
        self.switch_to(node)
    }

    fn switch_to(&mut self, node: usize) -> Option<()> {
        if self.connections.first().is_none_or(|open| open.node != node) {
            self.tie = self.tie.max(Tie::Reconnect);
        }
        let Some(open) = self.connections.iter().position(|it| it.node == node) else {
            self.connections.truncate(HOPS_KEPT - 1);
            return self.greet(self.dial(node)?);
        };
        self.connections.swap(0, open);
        Some(())
    }

    fn connect(&mut self) -> Option<()> {
        let forgets = self.style == Style::ReadOnly;
        self.tie = self.tie.max(if forgets { Tie::Fresh } else { Tie::Reconnect });
        for _ in 0..if self.style == Style::Pool { 3 } else { 1 } {
            let anywhere = self.random.random_range(0..self.stage.load.nodes.len());
            let connection = match (self.style, self.connections.first()) {
                (Style::Pool, Some(first)) => self.dial(first.node),
                (Style::Roaming, _) => self.dial(anywhere),
                (Style::Homebound, _) => self.dial(self.home),
                _ => self.dial(self.home).or_else(|| self.dial(anywhere)),
            };
            self.greet(connection?)?;
        }
        Some(())
    }

    /// Puts a new connection to use.
    fn greet(&mut self, connection: Connection) -> Option<()> {
        self.connections.insert(0, connection);
        let mut greeting = vec![format!("CLIENT SETNAME {}", self.unique())];
        greeting.extend((self.stage.load.is_waybill && self.one_in(2)).then(|| "HELLO 3".into()));
        greeting.extend(match self.mode() {
            _ if !self.stage.load.is_waybill => None,
            Mode::Plain => None,
            Mode::ReadOnly => Some("READONLY".into()),
            Mode::Held | Mode::Strict => Some(format!("WB.HOLD {}", HOLD.as_millis())),
        });
        self.exchange(greeting, self.usual_via(), true).iter().all(Answer::is_success).then_some(())
    }

    fn dial(&self, node: usize) -> Option<Connection> {
        let load = self.stage.load;
        let (endpoints, opened) = (load.endpoints.read().unwrap()[node], load.recorder.now());
        let open = |addr| {
            let mut client = Client::connect_within(addr, &load.login, DIAL_TIMEOUT).ok()?;
            client.set_timeout(self.patience()).ok()?;
            Some(client)
        };
        let Endpoints { writes, reads } = endpoints;
        let reads = if reads == writes { None } else { Some(open(reads)?) };
        let writes = open(if self.is_direct { load.nodes[node].cluster_addr? } else { writes })?;
        Some(Connection { node, endpoints, opened, writes, reads })
    }

    fn patience(&self) -> Duration {
        if self.mode().holds() && self.stage.load.is_waybill { HOLD + PATIENCE } else { PATIENCE }
    }

    fn usual_via(&self) -> Via {
        if self.is_direct { Via::Direct } else { Via::Gateway }
    }

    fn mode(&self) -> Mode {
        match self.style {
            Style::ReadOnly => Mode::ReadOnly,
            Style::Held => Mode::Held,
            Style::Strict | Style::StrictDripping => Mode::Strict,
            _ => Mode::Plain,
        }
    }

    fn exchange(&mut self, commands: Vec<impl Into<Ask>>, via: Via, waits: bool) -> Vec<Answer> {
        let (load, mode, patience) = (self.stage.load, self.mode(), self.patience());
        let Some(connection) = self.connections.first_mut() else {
            return vec![Answer::Lost; commands.len()];
        };
        let opening = (mode == Mode::Strict).then(Ask::begin_strict_pipeline);
        let count = commands.len();
        let asks: Vec<Ask> =
            opening.into_iter().chain(commands.into_iter().map(Into::into)).collect();
        let socket = match &mut connection.reads {
            Some(replica) if asks.iter().all(|ask| matches!(ask, Ask::Read(_))) => replica,
            _ => &mut connection.writes,
        };
        let (is_dripped, mut began_to_drip) = (self.style.drips(), None);
        // The pauses are on the scale of a trip inside a region, of a node's turn, or of a commit.
        let scale =
            if is_dripped { [1000, 10_000, 150_000][self.random.random_range(0..3)] } else { 0 };
        for command in asks.iter().flat_map(Ask::commands) {
            // A stock client that talks to Redis simply sends the command again.
            let skipped = if !load.is_waybill && command.starts_with("WB.ONCE") { 2 } else { 0 };
            socket.queue(&Vec::from_iter(command.split(' ').skip(skipped).map(keys::expand)));
            // A socket that breaks here fails the last flush or the first read too.
            for bytes in [20, usize::MAX].into_iter().filter(|_| is_dripped) {
                began_to_drip.get_or_insert_with(|| load.recorder.now());
                if socket.flush_part(bytes).is_ok()
                    && (bytes == usize::MAX || self.random.random_ratio(1, 4))
                {
                    thread::sleep(Duration::from_micros(self.random.random_range(0..scale)));
                }
            }
        }
        let sent = began_to_drip.unwrap_or_else(|| load.recorder.now());
        let mut is_open = socket.flush().is_ok() && waits;
        let flushed = is_dripped.then(|| load.recorder.now());
        let mut listener = Listener::new(socket, load.recorder, patience);
        let receive = |(place, ask): (usize, Ask)| {
            let next = |_| {
                let reply = is_open.then(|| listener.receive(place).ok()).flatten();
                is_open = reply.is_some();
                reply.map_or(Answer::Lost, record::answer)
            };
            let mut replies: Vec<Answer> = ask.commands().into_iter().map(next).collect();
            let last = replies.pop().expect("it has a command");
            // A transaction's answer is that of its EXEC, or else the refusal that aborted it.
            let is_abort = last.code() == Some("EXECABORT");
            let got = replies.into_iter().find(|it| is_abort && it.is_refusal()).unwrap_or(last);
            Call(ask, got, load.recorder.now())
        };
        let calls: Vec<Call> = asks.into_iter().enumerate().map(receive).collect();
        let silences = listener.into_silences();
        let (node, opened) = (connection.node as u32, connection.opened);
        if !is_open {
            self.disconnect();
        }
        let replies = calls[calls.len() - count..].iter().map(|call| call.1.clone()).collect();
        let (client, tie) = (self.client, std::mem::take(&mut self.tie));
        let batch = Batch {
            client,
            node,
            tie,
            mode,
            via,
            is_dripped,
            opened,
            sent,
            flushed,
            calls,
            silences,
        };
        match &mut self.story {
            Some(story) => story.push(batch),
            None => load.recorder.add(&Entry::Batch(batch)),
        }
        replies
    }
}
