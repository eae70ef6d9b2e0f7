//! The proxy's event loop: sockets in, pipes, sockets out.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use socket2::SockRef;

use super::connection::{Connection, DIALER, Side, TARGET, Turn, watch};
use super::control::{self, Change, Setting};
use super::datagrams::Datagrams;
use super::packets::{self, Carrier};
use super::pipe::Segment;
use super::tunnel::Tunnel;
use super::{Conditions, Link, Route};
use crate::system::poll_precisely;

const TURN_INTERVAL: Duration = Duration::from_micros(200);
/// The most that one direction of a connection holds in flight: 100 MB/s for a third of a second.
const WINDOW_BYTES: usize = 32 << 20;
/// Once the whole relay holds `TOTAL_BYTES`, windows shrink to `WINDOW_BYTES_SCARCE`.
const TOTAL_BYTES: usize = 256 << 20;
const WINDOW_BYTES_SCARCE: usize = 32 << 10;
const READ_BYTES: usize = 256 << 10;
const CONTROL: Token = Token(usize::MAX);
/// A listener's token is this plus its port.
const LISTENERS: usize = usize::MAX / 2;

pub struct Relay {
    /// The least time between two turns of the loop. Waking a process costs several times as much
    /// as relaying a message, so a busy relay sleeps this long and then serves all that has gathered.
    pub turn_interval: Duration,
    poll: Poll,
    /// The listeners and their routes, by port.
    listeners: FxHashMap<usize, (TcpListener, Route)>,
    changes: Receiver<Change>,
    packets: Box<dyn Carrier>,
    conditions: [Conditions; 2],
    /// See [`control::set_stranded`].
    stranded: Vec<u16>,
    /// Ids are never reused. A side's token is twice the id, plus `DIALER` or `TARGET`.
    connections: FxHashMap<usize, Connection>,
    next_id: usize,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    /// Sides that had more to read than their turn allowed.
    unfinished: Vec<usize>,
    /// An accept failed for want of files, and no event will come for what still waits.
    must_accept: bool,
    held_bytes: usize,
    buffer: Vec<u8>,
    random: SmallRng,
}

impl Relay {
    pub fn bind(link: &Link) -> Result<Relay> {
        let poll = Poll::new()?;
        let control = std::net::TcpListener::bind(link.control)
            .with_context(|| format!("cannot listen on {}", link.control))?;
        let changes = control::serve(control, Arc::new(Waker::new(poll.registry(), CONTROL)?));
        let packets = match link.tunnel {
            Some(number) => packets::start(link.conditions, |it| Tunnel::open(number, &it))?,
            None => packets::start(link.conditions, |it| Ok(Datagrams::new(it)))?,
        };
        let mut relay = Relay {
            turn_interval: TURN_INTERVAL,
            poll,
            next_id: 0,
            listeners: FxHashMap::default(),
            changes,
            packets,
            conditions: link.conditions,
            stranded: Vec::new(),
            connections: FxHashMap::default(),
            timers: BinaryHeap::new(),
            unfinished: Vec::new(),
            must_accept: false,
            held_bytes: 0,
            buffer: vec![0; READ_BYTES],
            random: rand::make_rng(),
        };
        relay.set_routes(&link.routes)?;
        Ok(relay)
    }

    fn set_routes(&mut self, routes: &[Route]) -> Result<()> {
        self.packets.set_routes(routes)?;
        self.listeners.retain(|_, (_, route)| routes.contains(route));
        for &route in routes {
            let port = usize::from(route.listen.port());
            let Entry::Vacant(place) = self.listeners.entry(port) else { continue };
            let mut listener = TcpListener::bind(route.listen)
                .with_context(|| format!("cannot listen on {}", route.listen))?;
            SockRef::from(&listener).listen(4096)?;
            let token = Token(LISTENERS + port);
            self.poll.registry().register(&mut listener, token, Interest::READABLE)?;
            place.insert((listener, route));
        }
        Ok(())
    }

    /// Relays until the process ends.
    pub fn run(mut self) -> Result<()> {
        let mut events = Events::with_capacity(4096);
        let mut turn_began = Instant::now();
        loop {
            let now = Instant::now();
            let idle = self.timers.peek().map_or(Duration::from_secs(1), |next| next.0.0 - now);
            let mut timeout = if self.unfinished.is_empty() { idle } else { Duration::ZERO };
            if self.unfinished.is_empty() && idle < self.turn_interval {
                thread::sleep(idle.max(turn_began + self.turn_interval - now));
                timeout = Duration::ZERO;
            }
            poll_precisely(&mut self.poll, &mut events, timeout)?;
            turn_began = Instant::now();
            for token in std::mem::take(&mut self.unfinished) {
                self.serve(token);
            }
            for event in &events {
                self.handle_event(event);
            }
            if std::mem::take(&mut self.must_accept) {
                let ports = Vec::from_iter(self.listeners.keys().copied());
                ports.into_iter().for_each(|port| self.accept(port));
            }
            self.fire_timers();
        }
    }

    fn handle_event(&mut self, event: &Event) {
        let Token(token) = event.token();
        if event.token() == CONTROL {
            while let Ok(change) = self.changes.try_recv() {
                match &change.setting {
                    Setting::Conditions(conditions) => {
                        self.change_conditions(*conditions, self.stranded.clone())
                    }
                    Setting::Stranded(ports) => {
                        self.change_conditions(self.conditions, ports.clone())
                    }
                    Setting::Routes(routes) => {
                        if let Err(error) = self.set_routes(routes) {
                            eprintln!("{error:#}");
                            continue;
                        }
                    }
                }
                change.acknowledge();
            }
        } else if token >= LISTENERS {
            self.accept(token - LISTENERS);
        } else if let Some(connection) = self.connections.get_mut(&(token / 2)) {
            let side = &mut connection.sides[token % 2];
            side.hung_up |= event.is_read_closed() || event.is_error();
            side.readable |= event.is_readable() || side.hung_up;
            let was_blocked = !side.writable;
            side.writable |= event.is_writable() || event.is_error();
            self.serve(token);
            if was_blocked {
                self.serve(token ^ 1);
            }
        }
    }

    fn fire_timers(&mut self) {
        let now = Instant::now();
        while let Some(&Reverse((due, token))) = self.timers.peek()
            && due <= now
        {
            self.timers.pop();
            if let Some(connection) = self.connections.get_mut(&(token / 2)) {
                connection.sides[token % 2].sent.scheduled = false;
                self.serve(token);
            }
        }
    }

    fn change_conditions(&mut self, conditions: [Conditions; 2], stranded: Vec<u16>) {
        self.packets.set_conditions(conditions, &stranded);
        let before = std::mem::replace(&mut self.conditions, conditions);
        let were_stranded = std::mem::replace(&mut self.stranded, stranded);
        let now = Instant::now();
        let mut healed = Vec::new();
        for (id, connection) in &mut self.connections {
            let before = connection.conditions(before, &were_stranded);
            let conditions = connection.conditions(conditions, &self.stranded);
            for (index, side) in connection.sides.iter_mut().enumerate() {
                if before[side.end].cut && !conditions[side.end].cut {
                    // What the cut swallowed has to be sent again, and cross the link.
                    side.sent.hold_all(now + conditions[side.end].delay);
                    healed.push(2 * id + index);
                }
            }
        }
        healed.into_iter().for_each(|token| self.serve(token));
    }

    fn accept(&mut self, port: usize) {
        while let Some((listener, route)) = self.listeners.get(&port) {
            match listener.accept() {
                Ok((socket, from)) => self.open(socket, from.ip(), *route),
                Err(error) => {
                    self.must_accept |= error.kind() != ErrorKind::WouldBlock;
                    return;
                }
            }
        }
    }

    fn open(&mut self, socket: TcpStream, from: IpAddr, route: Route) {
        let (id, now) = (self.next_id, Instant::now());
        self.next_id += 1;
        let Ok(socket) = watch(&self.poll, socket, 2 * id + DIALER) else { return };
        let mut sides = [Side::new(route.dialer, now), Side::new(1 - route.dialer, now)];
        let (out, back) = (&self.conditions[route.dialer], &self.conditions[1 - route.dialer]);
        let dialer = &mut sides[DIALER];
        dialer.socket = Some(socket);
        dialer.sent.push(now, Segment::Open, out, &mut self.random);
        // A real dialer could send nothing until its SYN had been answered.
        dialer.sent.hold_later_segments(now + 2 * out.delay + back.delay);
        self.held_bytes += dialer.sent.held_bytes();
        let dialer_port = if let IpAddr::V4(ip) = from { ip.to_bits() as u16 } else { 0 };
        self.connections.insert(id, Connection { sides, target: route.target, dialer_port });
        self.serve(2 * id + DIALER);
    }

    /// Moves what one side sends: from its socket into its pipe, and from there to the other side.
    fn serve(&mut self, token: usize) {
        let Some(connection) = self.connections.get_mut(&(token / 2)) else { return };
        let held_before = connection.held_bytes();
        let conditions = connection.conditions(self.conditions, &self.stranded);
        let window = if self.held_bytes < TOTAL_BYTES { WINDOW_BYTES } else { WINDOW_BYTES_SCARCE };
        let mut turn = Turn {
            now: Instant::now(),
            conditions: &conditions,
            random: &mut self.random,
            poll: &self.poll,
        };
        let from = token % 2;
        connection.deliver(token, &mut turn);
        if connection.sides[from].receive(window, &mut self.buffer, &mut turn) {
            self.unfinished.push(token);
        }
        for index in [DIALER, TARGET] {
            let blocked = connection.is_blocked(index);
            let side = &mut connection.sides[index];
            if let Some((due, _)) = side.sent.first()
                && !(side.sent.scheduled || blocked || conditions[side.end].cut)
            {
                self.timers.push(Reverse((*due, token - from + index)));
                side.sent.scheduled = true;
            }
        }
        self.held_bytes -= held_before;
        if connection.is_over(&conditions) {
            self.connections.remove(&(token / 2));
        } else {
            self.held_bytes += connection.held_bytes();
        }
    }
}
