//! Spreads each gateway's [`Bulletin`] to all nodes, and notices when a node is lost.
//!
//! It needs no packets of its own. Each clock message carries the bulletins that are fresh, so they
//! cross a region and then a shard, and reach everyone in well under a second. A node that stops
//! sending clock messages is *lost*. Whoever notices that marks its last bulletin, and the mark spreads
//! in the same way. A stopping node marks its own once it closes connections, since a write that then
//! goes to its address fails just as if it had crashed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cluster::NodeId;
use gateway::{Bulletin, Digest, HostId, HostSet, Mishap, Others};
use prost::Message;

/// An edition is passed on for this long, and a mishap stays in its node's editions for as long.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// An edition is forgotten after this long. That also ends the doubt about a lost node's clients.
const LIFE: Duration = Duration::from_secs(60);
const REPUBLISH_AFTER: Duration = Duration::from_secs(20);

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
}

/// One version of a node's bulletin.
#[derive(Clone, Message)]
struct Edition {
    #[prost(uint32, tag = "1")]
    node: u32,
    /// Names one run of that node.
    #[prost(fixed64, tag = "2")]
    life: u64,
    #[prost(uint64, tag = "3")]
    serial: u64,
    /// This outranks the same serial without it.
    #[prost(bool, tag = "4")]
    is_lost: bool,
    /// In milliseconds, when the packet left. So no node's clock has to be right.
    #[prost(uint32, tag = "5")]
    age: u32,
    /// The words of a [`HostSet`].
    #[prost(uint64, repeated, tag = "6")]
    connected: Vec<u64>,
    #[prost(message, repeated, tag = "7")]
    mishaps: Vec<Listed>,
}

#[derive(Clone, Copy, Message)]
struct Listed {
    /// Absent for [`Mishap::Many`].
    #[prost(fixed32, optional, tag = "1")]
    host: Option<u32>,
    #[prost(bool, tag = "2")]
    is_reset: bool,
    /// The edition that first had it.
    #[prost(uint64, tag = "3")]
    serial: u64,
}

impl Listed {
    fn new(mishap: Mishap, serial: u64) -> Listed {
        let host = match mishap {
            Mishap::Failed(host) | Mishap::Reset(host) => Some(host.0),
            Mishap::Many => None,
        };
        Listed { host, is_reset: matches!(mishap, Mishap::Reset(_)), serial }
    }

    fn mishap(&self) -> Mishap {
        let kind = if self.is_reset { Mishap::Reset } else { Mishap::Failed };
        self.host.map_or(Mishap::Many, |host| kind(HostId(host)))
    }
}

impl Edition {
    fn connected(&self) -> Option<HostSet> {
        self.connected.as_slice().try_into().ok().map(HostSet)
    }
}

struct Known {
    edition: Edition,
    /// When [`Edition::age`] was right.
    dated: Duration,
}

impl Known {
    fn age(&self, now: Duration) -> Duration {
        Duration::from_millis(self.edition.age.into()) + now.saturating_sub(self.dated)
    }
}

/// A node that sends clock messages to this one.
struct Sender {
    life: u64,
    heard: Duration,
    /// It is new or has been away, so it needs the editions that are no longer fresh too.
    needs_all: bool,
}

pub struct Gossip {
    me: NodeId,
    life: u64,
    own: HostSet,
    is_closing: bool,
    own_mishaps: BTreeMap<Mishap, (u64, Duration)>,
    serial: u64,
    /// By life, with this node's own.
    known: BTreeMap<u64, Known>,
    senders: BTreeMap<NodeId, Sender>,
    /// The last digest, with the mishaps that have been heard of since.
    digest: Digest,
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
            own_mishaps: BTreeMap::new(),
            serial: 0,
            known: BTreeMap::new(),
            senders: BTreeMap::new(),
            digest: Digest::default(),
            is_digest_due: false,
            next_review: Duration::ZERO,
        }
    }

    /// Takes this node's own bulletin.
    pub fn handle_bulletin(&mut self, now: Duration, bulletin: Bulletin) {
        let Bulletin { connected, is_closing, mishaps } = bulletin;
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
        let Packet { clock, life, editions } = Packet::decode(bytes)?;
        editions.into_iter().for_each(|edition| self.learn(now, edition));
        let before = self.senders.remove(&from);
        if let Some(before) = before.as_ref().filter(|it| it.life != life) {
            self.mark_lost(now, before.life);
        }
        let is_informed =
            |it: Sender| it.life == life && !it.needs_all && now < it.heard + FRESH_FOR / 2;
        let needs_all = !before.is_some_and(is_informed);
        self.senders.insert(from, Sender { life, heard: now, needs_all });
        Ok(clock)
    }

    /// Returns what to send over a clock link for this message of the clock's.
    pub fn wrap(&mut self, now: Duration, to: NodeId, clock: Vec<u8>) -> Vec<u8> {
        let sender = self.senders.get_mut(&to);
        let needs_all = sender.is_some_and(|it| std::mem::take(&mut it.needs_all));
        let wanted = self.known.values().filter(|it| needs_all || it.age(now) < FRESH_FOR);
        let aged =
            |it: &Known| Edition { age: it.age(now).as_millis() as u32, ..it.edition.clone() };
        let editions = wanted.map(aged).collect();
        Packet { clock: clock.into(), life: self.life, editions }.encode_to_vec()
    }

    /// Call it as often as the clock advances. `interval` is the time between two of a node's clock
    /// messages, if it still has to send any.
    pub fn advance(&mut self, now: Duration, interval: impl Fn(NodeId) -> Option<Duration>) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        self.senders.retain(|&node, _| interval(node).is_some());
        // A later edition may still be on its way, and must be marked too. But a node that only this
        // one cannot hear must not be marked for ever.
        let has_just_fallen_silent = |(&node, sender): (&NodeId, &Sender)| {
            let lost_at = sender.heard + interval(node)? + LOST_AFTER;
            (lost_at..lost_at + FRESH_FOR).contains(&now).then_some(sender.life)
        };
        for life in Vec::from_iter(self.senders.iter().filter_map(has_just_fallen_silent)) {
            self.mark_lost(now, life);
        }
        if self.known.get(&self.life).is_some_and(|own| own.age(now) >= REPUBLISH_AFTER) {
            self.publish(now);
        }
        self.known.retain(|_, it| it.age(now) < LIFE);
        self.review_digest(now);
    }

    /// A node that hosts no shard has no clock links either, so it is lost.
    pub fn note_removed(&mut self, now: Duration, is_removed: impl Fn(NodeId) -> bool) {
        let editions = self.known.values().map(|it| &it.edition);
        let removed =
            editions.filter(|it| it.life != self.life && is_removed(NodeId(it.node as usize)));
        for life in Vec::from_iter(removed.map(|it| it.life)) {
            self.mark_lost(now, life);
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
            is_lost: self.is_closing,
            age: 0,
            connected: self.own.0.to_vec(),
            mishaps: mishaps.map(|(&mishap, &(serial, _))| Listed::new(mishap, serial)).collect(),
        };
        self.known.insert(self.life, Known { edition, dated: now });
    }

    fn learn(&mut self, now: Duration, edition: Edition) {
        let version = |it: &Edition| (it.serial, it.is_lost);
        let before = self.known.get(&edition.life).map(|it| version(&it.edition));
        if before.is_some_and(|it| it >= version(&edition)) {
            return;
        } else if edition.life == self.life {
            return self.publish(now);
        }
        let known = Known { edition, dated: now };
        // A node that has only just started has no follow-up from the time of an old mishap.
        let is_news = |it: &&Listed| match before {
            Some((serial, _)) => it.serial > serial,
            None => known.age(now) < FRESH_FOR,
        };
        let mishaps = known.edition.mishaps.iter().filter(is_news);
        self.digest.mishaps.extend(mishaps.map(Listed::mishap));
        self.known.insert(known.edition.life, known);
    }

    fn mark_lost(&mut self, now: Duration, life: u64) {
        if let Some(Known { edition, dated }) = self.known.get_mut(&life)
            && !edition.is_lost
        {
            (edition.is_lost, edition.age, *dated) = (true, 0, now);
        }
    }

    fn review_digest(&mut self, now: Duration) {
        let mut digest = Digest::default();
        for known in self.known.values().filter(|it| it.edition.life != self.life) {
            let Known { edition, .. } = known;
            let hosts = edition.connected().unwrap_or_default();
            if edition.is_lost {
                let is_recent = known.age(now) < LOSS_LASTS;
                let is_successor =
                    |it: &Known| it.edition.node == edition.node && !it.edition.is_lost;
                if !is_recent && self.known.values().any(is_successor) {
                    continue;
                }
                digest.others = Others::Away;
            } else if digest.others == Others::None {
                digest.others = Others::Present;
            }
            digest.connected = digest.connected | hosts;
        }
        let mishaps = std::mem::take(&mut self.digest.mishaps);
        self.is_digest_due |= digest != self.digest || !mishaps.is_empty();
        self.digest = Digest { mishaps, ..digest };
    }
}
