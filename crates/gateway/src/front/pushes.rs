//! Writes what connections get without asking, beside published messages: invalidations, and the lines of `MONITOR`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, Role};
use resp::{Args, Protocol, Reply};

use super::Front;
use crate::event::{ClientId, Event};
use crate::front::client::Client;
use crate::front::commands::tracking;
use crate::front::connection::{Enrolment, Output, Profile};
use crate::node::Node;
use crate::node::monitors::UNREAD_BYTES_MAX;
use crate::node::pubsub::INVALIDATIONS;
use crate::node::tracking::Push;

/// Bounds the lists of keys that clients are sent. To name the keys of a bulk write to thousands of caches would stall
/// the node and take gigabytes, so beyond this they are told to forget everything.
#[derive(Default)]
pub struct Ration {
    spent: usize,
    since: Duration,
}

impl Ration {
    const BYTES_PER_SECOND: usize = 32 << 20;
    const NODE_UNREAD_MAX: usize = 128 << 20;
    /// A short list is always sent to a client that reads.
    const SHORT_BYTES: usize = 512;
    const CLIENT_UNREAD_MAX: usize = 16 << 10;

    pub fn renew(&mut self, now: Duration) {
        if now >= self.since + Duration::from_secs(1) {
            *self = Ration { spent: 0, since: now };
        }
    }

    fn admits(&mut self, bytes: usize, client_unread: usize, node_unread: usize) -> bool {
        let is_short = bytes <= Ration::SHORT_BYTES && client_unread <= Ration::CLIENT_UNREAD_MAX;
        self.spent += bytes;
        is_short || self.spent <= Ration::BYTES_PER_SECOND && node_unread <= Ration::NODE_UNREAD_MAX
    }
}

/// The keys of one broadcast, encoded once for all the connections that may see the same ones.
#[derive(Default)]
struct Encodings {
    keys: Arc<[Bytes]>,
    /// By the name of a confined user.
    arrays: BTreeMap<Option<Bytes>, Option<Bytes>>,
}

impl Encodings {
    fn visible(&mut self, profile: &Profile, keys: Arc<[Bytes]>) -> Option<Bytes> {
        if !Arc::ptr_eq(&self.keys, &keys) {
            *self = Encodings { keys, arrays: BTreeMap::new() };
        }
        let user = profile.permissions.is_some().then(|| profile.user.clone());
        self.arrays.entry(user).or_insert_with(|| visible(profile, &self.keys)).clone()
    }
}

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
        self.clients[&id].billing.count_commands(1, &mut node.server);
        self.redirect_targets.extend(target);
        self.with_client(id, |client| {
            match tracking::turn_on(&mut client.profile, &mut node.server.tracking, args, target) {
                Ok(Enrolment::Pending) => client.input.defer(args.clone(), now),
                outcome => client.answer_later(now, outcome.err().unwrap_or(Reply::OK)),
            }
        });
    }

    /// An invalidation goes straight to the output, ahead of any reply that is still to come.
    pub fn write_invalidations(&mut self, node: &mut Node) {
        let mut encodings = Encodings::default();
        for (id, push) in node.server.tracking.take_pushes() {
            let client = self.clients.get_mut(&id).filter(|it| it.takes_pushes());
            let Some(profile) = client.map(|it| &mut it.profile) else { continue };
            let Some(tracker) = profile.tracking.as_deref_mut() else { continue };
            let redirect = tracker.redirect;
            let keys = match &push {
                Push::Begun => {
                    tracker.enrolment = Enrolment::Done;
                    self.scheduler.wake(id);
                    continue;
                }
                Push::Everything => Some(None),
                Push::Key(key) => visible(profile, std::slice::from_ref(key)).map(Some),
                Push::Keys(keys) => encodings.visible(profile, keys.clone()).map(Some),
            };
            match (keys, redirect) {
                (None, _) => {}
                (_, Some(target)) if self.open_client(target).is_none() => {
                    self.write(id, node, |client| note_broken_redirect(client, target));
                }
                (Some(keys), _) => {
                    let listens = redirect.and_then(|it| node.pubsub.subscriber(it)).is_some();
                    let (to, all) = (redirect.unwrap_or(id), node.server.stats.usage.output_bytes);
                    let unread = self.clients[&to].output.len();
                    let keys = keys.filter(|it| self.ration.admits(it.len(), unread, all));
                    self.write(to, node, |client| invalidate(client, keys, listens));
                }
            }
        }
    }

    /// Call it before closing a subscriber. Libraries do not redirect anew, so the connections whose invalidations it
    /// gets are closed too, and it is told to forget everything.
    pub(super) fn end_redirects_to(&mut self, now: Duration, target: ClientId, node: &mut Node) {
        if !self.redirect_targets.remove(&target) {
            return;
        }
        self.write(target, node, |client| invalidate(client, None, true));
        for id in node.server.tracking.clients() {
            let tracker = self.clients.get(&id).and_then(|it| it.profile.tracking.as_ref());
            if tracker.is_some_and(|it| it.redirect == Some(target)) {
                self.with_client(id, |client| client.dismiss(now, false));
            }
        }
    }

    pub fn write_to_monitors(&mut self, now: Duration, node: &mut Node) {
        for (id, lines) in node.server.monitors.take_lines() {
            let Some(unread) = self.open_client(id).map(|it| it.output.len()) else { continue };
            if unread + lines.len() > UNREAD_BYTES_MAX {
                self.with_client(id, |client| client.abort(now, node));
            } else {
                self.write(id, node, |client| client.output.push_unasked(&lines));
            }
        }
    }

    fn open_client(&self, id: ClientId) -> Option<&Client> {
        self.clients.get(&id).map(|it| &**it).filter(|client| client.takes_pushes())
    }

    /// The client is then served, which holds it to the limit on unread output.
    fn write(&mut self, id: ClientId, node: &mut Node, write: impl FnOnce(&mut Client)) {
        self.with_client(id, |client| {
            let had_output = !client.output.is_empty();
            write(client);
            client.count_usage(&mut node.server);
            if !had_output && !client.output.is_empty() {
                node.events.push_back(Event::Output(id));
            }
        });
    }
}

/// An encoded array of those of the keys that the connection's user may see, if there are any.
fn visible(profile: &Profile, keys: &[Bytes]) -> Option<Bytes> {
    let keys = keys.iter().map(|qualified| Database::of_qualified(qualified));
    let names = Vec::from_iter(keys.filter(|it| profile.may_access(it.0, it.1)).map(|it| it.1));
    let mut array = Vec::new();
    resp::encode_command(&names, &mut array);
    (!names.is_empty()).then(|| array.into())
}

/// With no array of keys, it invalidates all. In RESP2, only a subscriber to which another connection redirects can
/// tell that from a reply.
fn invalidate(client: &mut Client, keys: Option<Bytes>, listens: bool) {
    let Client { output, forgetting_ends, profile, .. } = client;
    let end = |it: &Output| it.written() + it.len() as u64;
    if keys.is_none() && !output.is_empty() && end(output) == *forgetting_ends {
        return;
    }
    let nil: &[u8] = match profile.protocol {
        Protocol::Resp3 => {
            output.push_unasked(b">2\r\n$10\r\ninvalidate\r\n");
            b"_\r\n"
        }
        Protocol::Resp2 if listens => {
            let mut start = b"*3\r\n$7\r\nmessage\r\n".to_vec();
            resp::encode_bulk(INVALIDATIONS.as_bytes(), &mut start);
            output.push_unasked(&start);
            b"$-1\r\n"
        }
        Protocol::Resp2 => return,
    };
    output.push_unasked(keys.as_deref().unwrap_or(nil));
    if keys.is_none() {
        *forgetting_ends = end(output);
    }
}

fn note_broken_redirect(client: &mut Client, target: ClientId) {
    client.profile.tracking.iter_mut().for_each(|tracker| tracker.is_redirect_broken = true);
    if client.profile.protocol == Protocol::Resp3 {
        let target = Reply::Integer(client.profile.number_of(target));
        let notice = Reply::Array(vec![Reply::bulk("tracking-redir-broken"), target]);
        client.output.push_notice(&notice, Protocol::Resp3);
    }
}
