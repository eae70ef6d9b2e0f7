//! A node's end of its clients' TCP connections.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use gateway::{ClientId, Entrance, Gateway};

use super::clients::Down;
use super::network::{Event, Network};

/// How long after a client's last word its socket is watched for a reset.
const LINGER: Duration = Duration::from_millis(250);

/// From a client to its node.
pub enum Up {
    Connect(SocketAddr, Entrance),
    Bytes(Vec<u8>),
    Fin,
    Reset,
    /// The client's host acknowledged this much a while ago, and has sent no reset since.
    Delivered(u64),
}

struct Socket {
    client: ClientId,
    /// `None` stands for the end of the input.
    unread: VecDeque<Option<Vec<u8>>>,
    /// Since when input has been waiting. As in a real node, this holds until all of it is read.
    unread_since: Option<Duration>,
    closes_at: Option<Duration>,
    is_closing: bool,
}

/// By connection.
#[derive(Default)]
pub struct Sockets(BTreeMap<usize, Socket>);

impl Sockets {
    pub fn connections(&self) -> impl Iterator<Item = usize> {
        self.0.keys().copied()
    }

    pub fn handle(&mut self, now: Duration, connection: usize, up: Up, gateway: &mut Gateway) {
        if let Up::Connect(address, entrance) = up {
            let client = gateway.handle_connect(now, address, entrance);
            let unread = VecDeque::new();
            self.0.insert(
                connection,
                Socket { client, unread, unread_since: None, closes_at: None, is_closing: false },
            );
        }
        let Some(socket) = self.0.get_mut(&connection) else { return };
        match up {
            Up::Connect(..) => {}
            Up::Bytes(bytes) => socket.unread.push_back(Some(bytes)),
            Up::Fin => socket.unread.push_back(None),
            Up::Delivered(total) => gateway.handle_delivered(socket.client, total),
            Up::Reset => {
                gateway.handle_closed(now, socket.client);
                self.0.remove(&connection);
            }
        }
    }

    /// The sockets were last read at `last_read`.
    pub fn read(&mut self, now: Duration, last_read: Duration, gateway: &mut Gateway) {
        for socket in self.0.values_mut() {
            let since = socket.unread_since.unwrap_or(last_read);
            let has_hung_up = socket.unread.back() == Some(&None);
            if has_hung_up
                && !gateway.wants_input(socket.client)
                && gateway.is_waiting(socket.client)
            {
                gateway.handle_eof(now, socket.client);
                socket.unread.clear();
            }
            while gateway.wants_input(socket.client)
                && let Some(bytes) = socket.unread.pop_front()
            {
                match bytes {
                    Some(bytes) => {
                        gateway.handle_unread_since(socket.client, since);
                        gateway.handle_input(now, socket.client, &bytes);
                    }
                    None => gateway.handle_eof(now, socket.client),
                }
            }
            socket.unread_since = (!socket.unread.is_empty()).then_some(since);
        }
    }

    pub fn close(&mut self, client: ClientId) {
        self.0.values_mut().filter(|it| it.client == client).for_each(|it| it.is_closing = true);
    }

    pub fn connection_of(&self, client: ClientId) -> Option<usize> {
        self.0.iter().find(|(_, socket)| socket.client == client).map(|(&id, _)| id)
    }

    /// Writes what the sockets will take. Returns when to do so again.
    pub fn write(
        &mut self,
        now: Duration,
        node: usize,
        gateway: &mut Gateway,
        net: &mut Network,
    ) -> Duration {
        let mut wake = Duration::MAX;
        self.0.retain(|&connection, socket| {
            let stall = net.connection_stalls.get(&connection).copied().unwrap_or_default();
            let full_for = stall.max(net.socket_stalls[node]).saturating_sub(net.now);
            let output = gateway.output(socket.client);
            if !output.is_empty() && !full_for.is_zero() {
                wake = wake.min(now + full_for);
            } else if !output.is_empty() {
                let is_partial = net.dice.chance(0.1);
                let length = if is_partial { net.dice.below(output.len()) } else { output.len() };
                send(connection, Down::Bytes(output[..length].to_vec()), net);
                gateway.handle_written(now, socket.client, length);
                wake = wake.min(now + Duration::from_micros(300));
            } else if socket.is_closing && socket.closes_at.is_none() {
                send(connection, Down::Closed, net);
                socket.closes_at = Some(now + LINGER);
            }
            if !socket.unread.is_empty() && gateway.wants_input(socket.client) {
                wake = now;
            }
            wake = wake.min(socket.closes_at.unwrap_or(Duration::MAX));
            socket.closes_at.take_if(|at| now >= *at).is_none() || {
                gateway.handle_closed(now, socket.client);
                false
            }
        });
        wake
    }
}

pub fn send(connection: usize, down: Down, net: &mut Network) {
    net.schedule(net.now + super::clients::DELAY, Event::ToClient(connection, down));
}
