//! Takes connections out of a gateway and into one, as they go to [reading gateways](crate::node::readers) and come back.

use std::time::Duration;

use wire::GatewayId;

use super::Front;
use super::client::Client;
use crate::event::ClientId;
use crate::node::Node;
use crate::node::readers::Dispatch;

impl Front {
    /// Returns whether a client that was to be served goes to a reading gateway instead.
    pub(super) fn lend(&mut self, id: ClientId, node: &mut Node) -> bool {
        let Some(client) = self.clients.get_mut(&id) else { return false };
        if !client.may_be_lent(node) || self.redirect_targets.contains(&id) {
            return false;
        }
        let Some(reader) = node.readers.deal(client.lending.place) else { return false };
        client.lending.place = Some(reader);
        node.readers.dispatches.push_back(Dispatch::Connection(id, reader));
        self.scheduler.pass_over(id);
        true
    }

    /// Gives this share of its reading connections another place. They are spread evenly, so that busy ones are as likely as any.
    pub fn shed(&mut self, share: f32, to: GatewayId, node: &mut Node) {
        let (here, mut owed) = (Some(node.server.config.gateway), 0.0);
        for id in self.sorted_ids() {
            let lending = &mut self.clients.get_mut(&id).expect("it was listed").lending;
            owed += if lending.place == here { share } else { 0.0 };
            if owed >= 1.0 {
                (lending.place, owed) = (Some(to), owed - 1.0);
                if node.duty.is_some() {
                    node.readers.dispatches.push_back(Dispatch::Connection(id, GatewayId::FIRST));
                }
            }
        }
    }

    pub fn send_all_back(&mut self, node: &mut Node) {
        let back = |id| Dispatch::Connection(id, GatewayId::FIRST);
        node.readers.dispatches.extend(self.sorted_ids().into_iter().map(back));
    }

    /// Absent if the client has gone, or can no longer be lent. Any client can go back.
    pub fn take_out(
        &mut self,
        id: ClientId,
        to: GatewayId,
        node: &mut Node,
    ) -> Option<Box<Client>> {
        let client = self.clients.get(&id)?;
        if to == GatewayId::FIRST {
            node.server.stats.clients -= 1;
        } else if node.readers.takes_connections(to)
            && client.may_be_lent(node)
            && !self.redirect_targets.contains(&id)
        {
            node.readers.note_lent(to);
            node.server.stats.loans += 1;
        } else {
            self.scheduler.wake(id);
            return None;
        }
        let mut client = self.forget(id, node);
        client.leave_gateway(node);
        Some(client)
    }

    pub fn take_in(
        &mut self,
        now: Duration,
        mut client: Box<Client>,
        from: GatewayId,
        node: &mut Node,
    ) {
        if from == GatewayId::FIRST {
            node.server.stats.clients += 1;
        } else {
            node.readers.note_returned(from);
        }
        client.enter_gateway(now, node);
        for users in &node.readers.kept_users {
            client.review_login(now, users);
        }
        self.scheduler.add(client.profile.id);
        self.clients.insert(client.profile.id, client);
    }

    fn sorted_ids(&self) -> Vec<ClientId> {
        let mut ids = Vec::from_iter(self.clients.keys().copied());
        ids.sort_unstable();
        ids
    }
}
