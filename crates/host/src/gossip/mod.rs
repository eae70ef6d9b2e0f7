//! Spreads each gateway's [`Bulletin`] to all nodes, and notices when a node is lost.
//!
//! It needs no packets of its own. Each clock message carries the bulletins that are fresh, so they
//! cross a region and then a shard, and reach everyone in well under a second. A node that stops
//! sending clock messages is *lost*. Whoever notices that marks its last bulletin, and the mark spreads
//! in the same way. A stopping node marks its own once it closes connections, since a write that then
//! goes to its address fails just as if it had crashed. So does a node whose gateway's thread has stalled.
//!
//! Each message also has a *summary* of all that its sender knows. While two nodes' summaries are equal, neither
//! sends the other any edition, so a quiet cluster of any size spends nothing here. If they differ, each sends all
//! that it knows. That informs a node which is new or has been away.

mod editions;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cluster::NodeId;
use gateway::{Bulletin, Digest, HostSet, Mishap, Others};
use prost::Message;
use rustc_hash::FxHashSet;

use self::editions::{Edition, Editions, Known, Listed};

/// An edition is passed on for this long, and a mishap stays in its node's editions for as long.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// The least time between two messages to one node that have all the editions.
const ALL_AT_MOST_EVERY: Duration = Duration::from_secs(1);

/// A lost node is forgotten after this long, which ends the doubt about its clients.
const LOSS_FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// A stopping node renews its own mark this often.
const REPUBLISH_AFTER: Duration = Duration::from_secs(20);

/// A node is lost once a clock message, or its own gateway's bulletin, is this much overdue.
const LOST_AFTER: Duration = Duration::from_millis(750);

/// A loss is announced for at least this long, even if its node has started again.
const LOSS_LASTS: Duration = Duration::from_secs(5);

/// How often silences and ages are looked at, at most.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// What goes over a clock link.
#[derive(Message)]
struct Packet {
    #[prost(bytes = "bytes", tag = "1")]
    clock: Bytes,
    /// The sender's [`Edition::life`].
    #[prost(fixed64, tag = "2")]
    life: u64,
    #[prost(message, repeated, tag = "3")]
    editions: Vec<Edition>,
    /// See [`Editions::summary`].
    #[prost(fixed64, tag = "4")]
    summary: u64,
}

/// A node that sends clock messages to this one.
struct Sender {
    life: u64,
    heard: Duration,
    /// That of its last message.
    summary: u64,
    /// Its summary differed from this node's even after its message, so either may lack an old edition.
    needs_all: bool,
    /// It is not sent all the editions again before then.
    next_all: Duration,
}

pub struct Gossip {
    me: NodeId,
    life: u64,
    own: HostSet,
    is_closing: bool,
    /// When the gateway counts as stalled, unless another bulletin comes.
    stalls_at: Option<Duration>,
    is_stalled: bool,
    own_mishaps: BTreeMap<Mishap, (u64, Duration)>,
    serial: u64,
    /// With this node's own.
    known: Editions,
    senders: BTreeMap<NodeId, Sender>,
    /// The last digest, with the mishaps that have been heard of since.
    digest: Digest,
    /// The summary that it was made from, unless it rests on a loss and so changes with time.
    digested: Option<u64>,
    is_digest_due: bool,
    next_review: Duration,
}

impl Gossip {
    pub fn new(me: NodeId, life: u64) -> Gossip {
        Gossip {
            me,
            life,
            own: HostSet::default(),
            is_closing: false,
            stalls_at: None,
            is_stalled: false,
            own_mishaps: BTreeMap::new(),
            serial: 0,
            known: Editions::default(),
            senders: BTreeMap::new(),
            digest: Digest::default(),
            digested: None,
            is_digest_due: false,
            next_review: Duration::ZERO,
        }
    }

    /// Takes this node's own bulletin.
    pub fn handle_bulletin(&mut self, now: Duration, bulletin: Bulletin) {
        let Bulletin { connected, is_closing, mishaps, next_after } = bulletin;
        self.stalls_at = next_after.map(|it| now + it + LOST_AFTER);
        let was_stalled = std::mem::take(&mut self.is_stalled);
        let is_same = self.serial > 0 && (self.own, self.is_closing) == (connected, is_closing);
        if is_same && mishaps.is_empty() && !was_stalled {
            return;
        }
        (self.own, self.is_closing) = (connected, is_closing);
        self.own_mishaps.retain(|_, (_, at)| now < *at + FRESH_FOR);
        for mishap in mishaps {
            self.own_mishaps.remove(&mishap);
            let added = mishap.behind(self.own_mishaps.len());
            self.own_mishaps.extend(added.map(|it| (it, (self.serial + 1, now))));
        }
        self.publish(now);
    }

    /// Takes what came over a clock link. Returns the clock's own message.
    pub fn unwrap(
        &mut self,
        now: Duration,
        from: NodeId,
        bytes: Bytes,
    ) -> Result<Bytes, prost::DecodeError> {
        let Packet { clock, life, editions, summary } = Packet::decode(bytes)?;
        editions.into_iter().for_each(|edition| self.learn(now, edition));
        let before = self.senders.remove(&from);
        if let Some(before) = before.as_ref().filter(|it| it.life != life) {
            self.known.mark_lost(now, before.life);
        }
        let next_all = before.filter(|it| it.life == life).map_or(now, |it| it.next_all);
        let needs_all = summary != self.known.summary() && now >= next_all;
        self.senders.insert(from, Sender { life, heard: now, summary, needs_all, next_all });
        Ok(clock)
    }

    /// Returns what to send over a clock link for this message of the clock's.
    pub fn wrap(&mut self, now: Duration, to: NodeId, clock: Vec<u8>) -> Vec<u8> {
        let summary = self.known.summary();
        let editions = match self.senders.get_mut(&to) {
            Some(sender) if sender.summary == summary => Vec::new(),
            Some(sender) if sender.needs_all => {
                (sender.needs_all, sender.next_all) = (false, now + ALL_AT_MOST_EVERY);
                self.known.iter().map(|it| it.aged(now)).collect()
            }
            _ => {
                let fresh = self.known.iter().filter(|it| it.age(now) < FRESH_FOR);
                fresh.map(|it| it.aged(now)).collect()
            }
        };
        Packet { clock: clock.into(), life: self.life, editions, summary }.encode_to_vec()
    }

    /// Call it as often as the clock advances. `interval` is the time between two of a node's clock
    /// messages, if it still has to send any.
    pub fn advance(&mut self, now: Duration, interval: impl Fn(NodeId) -> Option<Duration>) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        self.senders.retain(|&node, sender| {
            let Some(interval) = interval(node) else { return false };
            // A later edition may still be on its way, and must be marked too. But a node that only this
            // one cannot hear must not be marked for ever.
            let lost_at = sender.heard + interval + LOST_AFTER;
            if (lost_at..lost_at + FRESH_FOR).contains(&now) {
                self.known.mark_lost(now, sender.life);
            }
            true
        });
        if self.stalls_at.take_if(|at| now >= *at).is_some() {
            self.is_stalled = true;
            self.publish(now);
        }
        if self.is_closing
            && self.known.get(self.life).is_some_and(|it| it.age(now) >= REPUBLISH_AFTER)
        {
            self.publish(now);
        }
        if self.digested != Some(self.known.summary()) {
            self.known.forget_losses(now, LOSS_FORGOTTEN_AFTER);
            self.review_digest(now);
        }
    }

    /// A node that hosts no shard has no clock links either, so it is lost.
    pub fn note_removed(&mut self, now: Duration, is_removed: impl Fn(NodeId) -> bool) {
        let editions = self.known.iter().map(|it| &it.edition);
        let removed =
            editions.filter(|it| it.life != self.life && is_removed(NodeId(it.node as usize)));
        for life in Vec::from_iter(removed.map(|it| it.life)) {
            self.known.mark_lost(now, life);
        }
    }

    /// What this node's gateway must be told, if anything.
    pub fn poll_digest(&mut self) -> Option<Digest> {
        std::mem::take(&mut self.is_digest_due).then(|| {
            let mishaps = std::mem::take(&mut self.digest.mishaps);
            Digest { mishaps, ..self.digest.clone() }
        })
    }

    fn publish(&mut self, now: Duration) {
        self.serial += 1;
        self.own_mishaps.retain(|_, (_, at)| now < *at + FRESH_FOR);
        let mishaps = self.own_mishaps.iter();
        let edition = Edition {
            node: self.me.0 as u32,
            life: self.life,
            serial: self.serial,
            is_lost: self.is_closing || self.is_stalled,
            age: 0,
            connected: self.own.0.to_vec(),
            mishaps: mishaps.map(|(&mishap, &(serial, _))| Listed::new(mishap, serial)).collect(),
        };
        self.known.insert(now, edition);
    }

    fn learn(&mut self, now: Duration, edition: Edition) {
        let before = self.known.get(edition.life).map(|it| it.edition.version());
        if before.is_some_and(|it| it >= edition.version()) {
            return;
        } else if edition.life == self.life {
            return self.publish(now);
        }
        // A node that has only just started has no follow-up from the time of an old mishap.
        let is_news = |it: &&Listed| match before {
            Some((serial, _)) => it.serial > serial,
            None => Duration::from_millis(edition.age.into()) < FRESH_FOR,
        };
        let mishaps = edition.mishaps.iter().filter(is_news);
        self.digest.mishaps.extend(mishaps.map(Listed::mishap));
        let (life, is_former_self) = (edition.life, edition.node == self.me.0 as u32);
        self.known.insert(now, edition);
        // Its peers may all have restarted too, or have forgotten the loss before everyone had heard of it.
        if is_former_self {
            self.known.mark_lost(now, life);
        }
    }

    fn review_digest(&mut self, now: Duration) {
        let mut digest = Digest::default();
        let present = self.known.iter().filter(|it| !it.edition.is_lost);
        let present = FxHashSet::from_iter(present.map(|it| it.edition.node));
        for known in self.known.iter().filter(|it| it.edition.life != self.life) {
            let Known { edition, .. } = known;
            let hosts = edition.connected().unwrap_or_default();
            if edition.is_lost {
                let is_recent = known.age(now) < LOSS_LASTS;
                if !is_recent && present.contains(&edition.node) {
                    continue;
                }
                digest.others = Others::Away;
                digest.away.push(NodeId(edition.node as usize));
            } else if digest.others == Others::None {
                digest.others = Others::Present;
            }
            digest.connected = digest.connected | hosts;
        }
        let mishaps = std::mem::take(&mut self.digest.mishaps);
        self.is_digest_due |= digest != self.digest || !mishaps.is_empty();
        self.digest = Digest { mishaps, ..digest };
        let has_loss = self.known.iter().any(|it| it.edition.is_lost);
        self.digested = (!has_loss).then_some(self.known.summary());
    }
}
