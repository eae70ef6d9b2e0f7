//! The clients' end of their connections: calls go out as bytes, and replies into the history.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use gateway::Entrance;
use resp::Reply;

use super::World;
use super::history::{Answer, Ask, Call, CallId, Connection, ConnectionId, Reads};
use super::network::{Event, ProcessId};
use super::node::Input;
use super::sockets::Up;
use super::workload::broadcast::is_message;
use super::workload::large;

/// One way, between a client and its node.
pub const DELAY: Duration = Duration::from_micros(200);

/// How long bytes must go without a reset to count as delivered.
const CONFIRM_AFTER: Duration = Duration::from_millis(200);

/// From a node to a client.
pub enum Down {
    Bytes(Vec<u8>),
    Closed,
}

pub struct ClientEnd {
    server: ProcessId,
    last_arrival: Duration,
    input: Vec<u8>,
    received: u64,
    /// Each unanswered call, with the number of replies still to come for it.
    expected: VecDeque<(CallId, usize)>,
    is_reading: bool,
    raw: Option<Raw>,
}

/// For a connection whose commands are not calls, and whose replies its owner collects.
#[derive(Default)]
struct Raw {
    unanswered: usize,
    replies: Vec<(Duration, Reply)>,
}

impl World {
    pub fn connect(&mut self, node: usize, reads: Reads, hold: Duration) -> ConnectionId {
        self.open(node, None, Entrance::Plain, reads, hold)
    }

    /// Opens another connection like this one, from the same machine to the same node.
    pub fn connect_beside(&mut self, other: ConnectionId) -> ConnectionId {
        let Connection { node, host, reads, hold, .. } = self.history.connections[other];
        self.open(node, Some(host), Entrance::Plain, reads, hold)
    }

    pub fn connect_to_cluster(&mut self, node: usize, hold: Duration) -> ConnectionId {
        self.open(node, None, Entrance::Cluster, Reads::Linearizable, hold)
    }

    pub fn connect_raw(&mut self, node: usize) -> ConnectionId {
        self.connect_raw_at(node, Entrance::Plain)
    }

    pub fn connect_raw_at(&mut self, node: usize, entrance: Entrance) -> ConnectionId {
        let id = self.dial(node, None, entrance, Reads::Linearizable, Duration::ZERO);
        self.clients[id].raw = Some(Raw::default());
        id
    }

    /// [`World::unanswered`] takes each command to have one reply, beside any published messages.
    pub fn send_raw(&mut self, connection: ConnectionId, commands: &[String]) {
        self.net.trace(|| format!("c{connection} sends {:.1000}", commands.join("; ")));
        self.clients[connection].raw.as_mut().expect("it is raw").unanswered += commands.len();
        let mut bytes = Vec::new();
        for command in commands {
            resp::encode_command(&Vec::from_iter(command.split(' ')), &mut bytes);
        }
        self.send_up(connection, Up::Bytes(bytes), Duration::ZERO);
    }

    /// The client stops reading, and its socket is full at once.
    pub fn stop_reading(&mut self, connection: ConnectionId, length: Duration) {
        self.net.trace(|| format!("c{connection} does not read for {length:?}"));
        self.net.connection_stalls.insert(connection, self.net.now + length);
        // This may end a longer stall, so the node must look at its sockets.
        self.send_up(connection, Up::Bytes(Vec::new()), Duration::ZERO);
    }

    pub fn take_raw(&mut self, connection: ConnectionId) -> Vec<(Duration, Reply)> {
        std::mem::take(&mut self.clients[connection].raw.as_mut().expect("it is raw").replies)
    }

    fn open(
        &mut self,
        node: usize,
        host: Option<ConnectionId>,
        entrance: Entrance,
        reads: Reads,
        hold: Duration,
    ) -> ConnectionId {
        let id = self.dial(node, host, entrance, reads, hold);
        let database = self.plan().database;
        let settings = [
            (database.is_undivided() && entrance == Entrance::Plain)
                .then(|| format!("SELECT {database}")),
            self.net.dice.chance(0.3).then(|| "HELLO 3".into()),
            (reads == Reads::ReadOnly).then(|| "READONLY".into()),
            (!hold.is_zero()).then(|| format!("WB.HOLD {}", hold.as_millis())),
        ];
        self.send(id, settings.into_iter().flatten().map(Ask::Setting).collect());
        id
    }

    fn dial(
        &mut self,
        node: usize,
        host: Option<ConnectionId>,
        entrance: Entrance,
        reads: Reads,
        hold: Duration,
    ) -> ConnectionId {
        let node = self.balanced(node);
        let (id, boot) = (self.clients.len(), self.net.boots[node]);
        self.net.trace(|| format!("c{id} connects to n{node}, {entrance:?}"));
        let host = host.unwrap_or(id);
        let connection = Connection {
            node,
            host,
            boot,
            is_cluster: entrance == Entrance::Cluster,
            opened: self.net.now,
            reads,
            hold,
            stopped_sending: None,
            ended: None,
            is_torn: false,
        };
        self.history.connections.push(connection);
        self.clients.push(ClientEnd {
            server: ProcessId { node, boot },
            last_arrival: self.net.now,
            input: Vec::new(),
            received: 0,
            expected: VecDeque::new(),
            is_reading: true,
            raw: None,
        });
        let address = SocketAddr::from(((host as u32).to_be_bytes(), 1));
        self.send_up(id, Up::Connect(address, entrance), Duration::ZERO);
        id
    }

    /// Sends one pipeline, in pieces of random size.
    pub fn send(&mut self, connection: ConnectionId, asks: Vec<Ask>) -> std::ops::Range<CallId> {
        let (pipeline, mut bytes) = (self.history.calls.len(), Vec::new());
        for ask in asks {
            let (id, commands) = (self.history.calls.len(), ask.commands());
            self.net.trace(|| format!("c{connection} sends #{id} {}", commands.join("; ")));
            for command in &commands {
                let words = super::workload::scripted::wrap(command, self.plan().has_scripts);
                if words.contains(&"EVAL") || words[0] == "MULTI" {
                    self.history.compounds.insert(id);
                }
                let words = Vec::from_iter(words.into_iter().map(large::inflate));
                resp::encode_command(&Vec::from_iter(words.iter().map(|it| &**it)), &mut bytes);
            }
            self.clients[connection].expected.push_back((id, commands.len()));
            let sent = self.net.now;
            self.history.calls.push(Call { connection, pipeline, ask, sent, answer: None });
        }
        for _ in 0..self.net.dice.pick(&[0, 0, 1, 3]).min(bytes.len()) {
            let length = self.net.dice.below(bytes.len());
            let gap = self.net.dice.up_to(Duration::from_micros(1500));
            self.send_up(connection, Up::Bytes(bytes.drain(..length).collect()), gap);
        }
        self.send_up(connection, Up::Bytes(bytes), Duration::ZERO);
        pipeline..self.history.calls.len()
    }

    /// Closes the socket, with a reset or with a FIN. Whatever arrives later is lost.
    pub fn hang_up(&mut self, connection: ConnectionId, resets: bool) {
        if self.is_open(connection) {
            self.net.trace(|| format!("c{connection} hangs up, reset: {resets}"));
            self.send_up(connection, if resets { Up::Reset } else { Up::Fin }, Duration::ZERO);
            self.end(connection);
            self.history.connections[connection].is_torn |= resets;
        }
    }

    /// Sends a FIN, but goes on reading.
    pub fn stop_sending(&mut self, connection: ConnectionId) {
        self.net.trace(|| format!("c{connection} stops sending"));
        self.history.connections[connection].stopped_sending = Some(self.net.now);
        self.send_up(connection, Up::Fin, Duration::ZERO);
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.clients[connection].is_reading
    }

    pub fn unanswered(&self, connection: ConnectionId) -> usize {
        let client = &self.clients[connection];
        client.raw.as_ref().map_or(client.expected.len(), |raw| raw.unanswered)
    }

    pub(super) fn handle_down(&mut self, connection: ConnectionId, down: Down) {
        match (down, self.is_open(connection)) {
            (Down::Bytes(bytes), true) => self.receive(connection, &bytes),
            (Down::Bytes(_), false) => {
                self.history.connections[connection].is_torn = true;
                self.send_up(connection, Up::Reset, Duration::ZERO);
            }
            (Down::Closed, true) => {
                self.net.trace(|| format!("c{connection} is closed by its node"));
                self.end(connection);
            }
            (Down::Closed, false) => {}
        }
    }

    fn end(&mut self, id: ConnectionId) {
        let connection = &mut self.history.connections[id];
        connection.ended = Some(self.net.now);
        connection.is_torn |= !self.clients[id].expected.is_empty();
        self.clients[id].is_reading = false;
    }

    fn receive(&mut self, connection: ConnectionId, bytes: &[u8]) {
        let (now, client) = (self.net.now, &mut self.clients[connection]);
        client.input.extend_from_slice(bytes);
        client.received += bytes.len() as u64;
        let mut start = 0;
        while let Some((reply, length)) =
            Reply::decode(&client.input[start..]).expect("a node speaks RESP")
        {
            start += length;
            if let Some(raw) = &mut client.raw {
                self.net.trace(|| format!("c{connection} gets {:.200}", format!("{reply:?}")));
                raw.unanswered = raw.unanswered.saturating_sub(usize::from(!is_message(&reply)));
                raw.replies.push((now, reply));
                continue;
            }
            client.expected.front_mut().expect("no reply comes unasked").1 -= 1;
            while let Some((id, _)) = client.expected.pop_front_if(|(_, left)| *left == 0) {
                let answer = Answer::new(reply.clone(), large::deflate);
                self.net.trace(|| format!("c{connection} gets #{id} {answer}"));
                self.history.calls[id].answer = Some((now, answer));
            }
        }
        client.input.drain(..start);
        let delivered = Input::Socket(connection, Up::Delivered(client.received));
        self.net.schedule(now + CONFIRM_AFTER, Event::Input(client.server, delivered));
    }

    /// `gap` is the least time until the next thing that the client sends.
    fn send_up(&mut self, connection: ConnectionId, up: Up, gap: Duration) {
        let client = &mut self.clients[connection];
        let arrival = client.last_arrival.max(self.net.now + DELAY);
        client.last_arrival = (arrival + gap).min(self.net.now + 25 * DELAY).max(arrival);
        self.net.schedule(arrival, Event::Input(client.server, Input::Socket(connection, up)));
    }
}
