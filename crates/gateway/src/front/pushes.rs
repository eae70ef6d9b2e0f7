//! Writes what connections get without asking, beside published messages: invalidations, and the lines of `MONITOR`.

use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, Role};
use keyspace::{Guard, Meter};
use resp::{Args, Protocol, Reply};

use super::Front;
use crate::event::{ClientId, Event};
use crate::front::client::Client;
use crate::front::commands::tracking;
use crate::front::connection::{Enrolment, Profile};
use crate::node::Node;
use crate::node::monitors::UNREAD_BYTES_MAX;
use crate::node::tracking::Push;

/// A RESP2 connection gets invalidations as if they had been published here.
const CHANNEL: &str = "__redis__:invalidate";

impl Front {
    /// Runs `CLIENT TRACKING ON`, which may name another connection.
    pub(super) fn begin_tracking(
        &mut self,
        now: Duration,
        id: ClientId,
        args: &Args,
        node: &mut Node,
    ) {
        let me = &self.clients[&id].profile;
        let target = tracking::wanted_target(me, args).filter(|target| {
            self.open_client(*target)
                .is_some_and(|it| me.role() == Some(Role::Admin) || it.profile.user == me.user)
        });
        node.server.stats.commands += 1;
        self.with_client(id, |client| {
            match tracking::turn_on(&mut client.profile, &mut node.server.tracking, args, target) {
                Ok(Enrolment::Pending) => client.input.defer(args.clone(), now),
                outcome => client.answer_later(now, outcome.err().unwrap_or(Reply::OK)),
            }
        });
    }

    /// An invalidation goes straight to the output, ahead of any reply that is still to come.
    pub fn write_invalidations(&mut self, node: &mut Node) {
        for (id, push) in node.server.tracking.take_pushes() {
            let Some(profile) = self.clients.get_mut(&id).map(|it| &mut it.profile) else {
                continue;
            };
            let Some(tracker) = profile.tracking.as_deref_mut() else { continue };
            let redirect = tracker.redirect;
            let keys = match &push {
                Push::Begun => {
                    tracker.enrolment = Enrolment::Done;
                    self.scheduler.wake(id);
                    continue;
                }
                Push::Everything => Some(Reply::Nil),
                Push::Key(key) => visible(profile, std::slice::from_ref(key)),
                Push::Keys(keys) => visible(profile, keys),
            };
            match (keys, redirect) {
                (None, _) => {}
                (_, Some(target)) if self.open_client(target).is_none() => {
                    self.write(id, node, |client| note_broken_redirect(client, target));
                }
                (Some(keys), _) => {
                    let listens = redirect.and_then(|it| node.pubsub.subscriber(it)).is_some();
                    self.write(redirect.unwrap_or(id), node, |it| invalidate(it, keys, listens));
                }
            }
        }
    }

    pub fn write_to_monitors(&mut self, now: Duration, node: &mut Node) {
        for (id, lines) in node.server.monitors.take_lines() {
            if self
                .open_client(id)
                .is_some_and(|it| it.output.len() + lines.len() > UNREAD_BYTES_MAX)
            {
                self.with_client(id, |client| client.abort(now, node));
            } else {
                self.write(id, node, |client| client.output.push_unasked(&lines));
            }
        }
    }

    fn open_client(&self, id: ClientId) -> Option<&Client> {
        self.clients.get(&id).map(|it| &**it).filter(|client| !client.output.is_closed())
    }

    /// The client is then served, which holds it to the limit on unread output.
    fn write(&mut self, id: ClientId, node: &mut Node, write: impl FnOnce(&mut Client)) {
        self.with_client(id, |client| {
            let had_output = !client.output.is_empty();
            write(client);
            if !had_output && !client.output.is_empty() {
                node.events.push_back(Event::Output(id));
            }
        });
    }
}

/// The names of those of the keys that the connection's user may see, if there are any.
fn visible(profile: &Profile, keys: &[Bytes]) -> Option<Reply> {
    let names = keys.iter().filter_map(|qualified| {
        let (database, name) = Database::of_qualified(qualified);
        let name = qualified.slice_ref(name);
        let allows = |it| Guard::new(it, &Meter::default()).check_keys(database, [&name]).is_ok();
        profile.permissions.as_deref().is_none_or(allows).then_some(Reply::Bulk(name))
    });
    Some(Vec::from_iter(names)).filter(|names| !names.is_empty()).map(Reply::Array)
}

/// In RESP2, only a subscriber to which another connection redirects can tell it from a reply.
fn invalidate(client: &mut Client, keys: Reply, listens: bool) {
    let words = match client.profile.protocol {
        Protocol::Resp3 => vec![Reply::bulk("invalidate"), keys],
        Protocol::Resp2 if listens => vec![Reply::bulk("message"), Reply::bulk(CHANNEL), keys],
        Protocol::Resp2 => return,
    };
    client.output.push_notice(&Reply::Array(words), client.profile.protocol);
}

fn note_broken_redirect(client: &mut Client, target: ClientId) {
    client.profile.tracking.iter_mut().for_each(|tracker| tracker.is_redirect_broken = true);
    if client.profile.protocol == Protocol::Resp3 {
        let target = Reply::Integer(client.profile.number_of(target));
        let notice = Reply::Array(vec![Reply::bulk("tracking-redir-broken"), target]);
        client.output.push_notice(&notice, Protocol::Resp3);
    }
}
