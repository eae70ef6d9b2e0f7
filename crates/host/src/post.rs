//! Carries a letter between two gateways of a node, with whatever must go along.

use std::time::Duration;

use gateway::{Letter, ReplicaId};
use wire::GatewayId;

use crate::clients::Lent;
use crate::{ClientSocket, Clients, GatewaySide};

pub struct Post<S> {
    pub from: GatewayId,
    pub to: GatewayId,
    letter: Letter,
    socket: Option<Lent<S>>,
    /// The node's replicas, if the letter has its settings.
    local: Option<Vec<ReplicaId>>,
}

impl<S: ClientSocket> Post<S> {
    /// The gateway's next letter. Call it only once [`GatewaySide::poll_output`] has nothing more, and that again afterwards.
    pub fn collect(side: &mut GatewaySide, clients: &mut Clients<S>) -> Option<Post<S>> {
        let (to, letter) = side.gateway_mut().poll_letter()?;
        let socket = letter.client().and_then(|id| clients.take_out(id));
        let local = letter.has_settings().then(|| side.local().to_vec());
        Some(Post { from: side.gateway().id(), to, letter, socket, local })
    }

    /// Tells the first gateway that this reading gateway could not be started.
    pub fn of_failed_start(from: GatewayId) -> Post<S> {
        let letter = Letter::of_failed_start();
        Post { from, to: GatewayId::FIRST, letter, socket: None, local: None }
    }

    /// Whether it has the settings of the present cluster file.
    pub fn has_settings(&self) -> bool {
        self.local.is_some()
    }

    /// The connection that it carries. Its socket must leave the sender's poll, and join the receiver's.
    pub fn socket_mut(&mut self) -> Option<(gateway::ClientId, &mut S)> {
        self.letter.client().zip(self.socket.as_mut().map(Lent::socket_mut))
    }

    /// Succeeds if it is the first for a reading gateway, which is to run from now on.
    #[allow(clippy::result_large_err, reason = "it is given back as it came")]
    pub fn start_reader(self) -> Result<GatewaySide, Post<S>> {
        match self.letter.into_charter() {
            Ok(charter) => Ok(GatewaySide::reader(*charter, self.local.unwrap_or_default())),
            Err(letter) => Err(Post { letter, ..self }),
        }
    }

    pub fn deliver(self, now: Duration, side: &mut GatewaySide, clients: &mut Clients<S>) {
        if let Some((id, socket)) = self.letter.client().zip(self.socket) {
            clients.take_in(now, id, socket);
        }
        self.local.into_iter().for_each(|local| side.set_local(local));
        side.handle_letter(now, self.from, self.letter);
    }
}
