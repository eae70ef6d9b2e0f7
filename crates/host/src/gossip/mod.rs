//! Tells every node which others are away, so that its gateway need not ping them all often.
//!
//! It needs no packets of its own. Each clock message carries the *editions* that are fresh, so they
//! cross a region and then a shard, and reach everyone in well under a second. A node that stops
//! sending clock messages is *lost*. Whoever notices that marks its last edition, and the mark spreads
//! in the same way. A node that hears of its own loss refutes it with a new edition.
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
use prost::Message;
use rustc_hash::FxHashSet;

use self::editions::{Edition, Editions};

/// An edition is passed on for this long.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// The least time between two messages to one node that have all the editions.
const ALL_AT_MOST_EVERY: Duration = Duration::from_secs(1);

/// A lost node is forgotten after this long.
const LOSS_FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// A node is lost once a clock message is this much overdue.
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
    serial: u64,
    /// With this node's own.
    known: Editions,
    senders: BTreeMap<NodeId, Sender>,
    away: Vec<NodeId>,
    /// The summary that `away` was made from, unless it rests on a loss and so changes with time.
    reviewed: Option<u64>,
    has_away_changed: bool,
    next_review: Duration,
}

impl Gossip {
    pub fn new(me: NodeId, life: u64) -> Gossip {
        Gossip {
            me,
            life,
            serial: 0,
            known: Editions::default(),
            senders: BTreeMap::new(),
            away: Vec::new(),
            reviewed: None,
            has_away_changed: false,
            next_review: Duration::ZERO,
        }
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
        if self.serial == 0 {
            self.publish(now);
        }
        if self.reviewed != Some(self.known.summary()) {
            self.known.forget_losses(now, LOSS_FORGOTTEN_AFTER);
            self.review_away(now);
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

    /// The nodes that are away, if they have changed.
    pub fn poll_away(&mut self) -> Option<Vec<NodeId>> {
        std::mem::take(&mut self.has_away_changed).then(|| self.away.clone())
    }

    fn publish(&mut self, now: Duration) {
        self.serial += 1;
        let (node, life, serial) = (self.me.0 as u32, self.life, self.serial);
        self.known.insert(now, Edition { node, life, serial, is_lost: false, age: 0 });
    }

    fn learn(&mut self, now: Duration, edition: Edition) {
        let before = self.known.get(edition.life).map(|it| it.edition.version());
        if before.is_some_and(|it| it >= edition.version()) {
            return;
        } else if edition.life == self.life {
            return self.publish(now);
        }
        let (life, is_former_self) = (edition.life, edition.node == self.me.0 as u32);
        self.known.insert(now, edition);
        // Its peers may all have restarted too, or have forgotten the loss before everyone had heard of it.
        if is_former_self {
            self.known.mark_lost(now, life);
        }
    }

    fn review_away(&mut self, now: Duration) {
        let present = self.known.iter().filter(|it| !it.edition.is_lost);
        let present = FxHashSet::from_iter(present.map(|it| it.edition.node));
        let lost = self.known.iter().filter(|it| it.edition.is_lost);
        let away =
            lost.filter(|it| it.age(now) < LOSS_LASTS || !present.contains(&it.edition.node));
        let away = Vec::from_iter(away.map(|it| NodeId(it.edition.node as usize)));
        self.has_away_changed |= away != self.away;
        self.away = away;
        let has_loss = self.known.iter().any(|it| it.edition.is_lost);
        self.reviewed = (!has_loss).then_some(self.known.summary());
    }
}
