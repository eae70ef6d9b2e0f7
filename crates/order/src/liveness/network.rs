//! What this replica has measured of the shard, and what its peers say that no rule relies on.

use std::time::Duration;

use super::link_stats::LinkStats;
use super::patience::Patience;
use super::within;
use crate::message::{Answer, Fetch, Heartbeat, HeldRange, Message};
use crate::safety::Core;
use crate::{Config, MAX_REPLICAS, Rule, Time};

/// A peer that has been silent this long, and two heartbeats more, is not worth sending
/// anything extra to.
const PRESENCE: Duration = Duration::from_millis(500);
/// How long after its last envelope a shard still uses the active heartbeat interval.
const ACTIVE_FOR: Duration = Duration::from_secs(1);

/// One replica's measurements, by lane: the lateness of each peer's heartbeats, and at its own lane
/// the lateness of its fsyncs.
pub(crate) type Report = [Duration; MAX_REPLICAS];

/// What one boot of a peer has said for the sake of the heuristics.
#[derive(Clone, Default)]
pub(crate) struct Gossip {
    /// When the peer sent its newest message, on its own monotonic clock.
    newest: u64,
    /// The same for its newest heartbeat. Chunks have a connection of their own, and may pass those.
    newest_heartbeat: u64,
    /// The part of each lane that the peer can serve.
    pub ranges: [HeldRange; MAX_REPLICAS],
    /// The RTT of the peer's route to each replica in microseconds, or zero if it has none.
    pub rtts: [u32; MAX_REPLICAS],
    /// The lateness of each replica, as the peer measures it.
    pub lateness: Report,
    /// How far the peer has applied the order, and what it took the cluster's clock to read then.
    pub applied: Time,
    pub applied_as_of: Time,
    /// The longest that its fsyncs have lately taken.
    pub sync_time: Duration,
    /// What the peer last took the cluster's clock to read. Unlike its vouch, no other lane can raise this.
    pub cluster_time: Time,
    /// Whether the peer knows the seal of my lane's highest term.
    pub knows_my_seal: bool,
    /// Whether the peer may be named as a partner.
    pub takes_pairs: bool,
    /// One bit for each replica that the peer does not hear directly.
    deaf_to: u32,
    /// The id of the peer's latest fetch of each lane.
    fetch_ids: [u64; MAX_REPLICAS],
}

impl Gossip {
    pub fn is_deaf_to(&self, replica: usize) -> bool {
        self.deaf_to >> replica & 1 == 1
    }
}

#[derive(Default)]
pub(crate) struct Network {
    links: [LinkStats; MAX_REPLICAS],
    gossip: [Gossip; MAX_REPLICAS],
    /// The silence after which a peer is no longer present.
    presence: Duration,
    last_envelope: Option<Duration>,
    patience: Patience,
}

impl Network {
    pub fn new(config: &Config) -> Network {
        Network { presence: PRESENCE + config.idle_heartbeat * 2, ..Network::default() }
    }

    pub fn is_present(&self, peer: usize, now: Duration) -> bool {
        self.links[peer].heard_within(now, self.presence)
    }

    pub fn links(&self) -> &[LinkStats] {
        &self.links
    }

    pub fn link_mut(&mut self, lane: usize) -> &mut LinkStats {
        &mut self.links[lane]
    }

    pub fn gossip(&self) -> &[Gossip] {
        &self.gossip
    }

    /// Notes a new boot of my own. The measurements of the links are kept.
    pub fn note_boot(&mut self) {
        self.gossip = Default::default();
        self.patience = Patience::default();
    }

    pub fn note_restart(&mut self, peer: usize) {
        let earlier = std::mem::take(&mut self.gossip[peer]);
        if !Rule::CrashVectors.is_kept() {
            self.gossip[peer] =
                Gossip { newest: 0, newest_heartbeat: 0, fetch_ids: Default::default(), ..earlier };
        }
    }

    pub fn note_envelope(&mut self, now: Duration) {
        self.last_envelope = Some(now);
    }

    /// Notes a message from its author's latest boot, which came over the link from `from`.
    pub fn note_message(&mut self, now: Duration, from: usize, message: &Message) {
        let author = message.author as usize;
        if from == author {
            self.links[author].note_direct_message(now);
        }
        let gossip = &mut self.gossip[author];
        if message.sent > gossip.newest || gossip.newest == 0 {
            gossip.newest = message.sent;
            gossip.deaf_to = message.deaf_to;
            if message.cluster_time != Time::ZERO {
                gossip.cluster_time = message.cluster_time;
            }
            self.links[author].note_message(now);
        }
    }

    pub fn note_heartbeat(&mut self, core: &Core, message: &Message, heartbeat: &Heartbeat) {
        let (author, me, now) = (message.author as usize, core.config().me, core.now().mono);
        let gossip = &mut self.gossip[author];
        if message.sent >= gossip.newest_heartbeat {
            gossip.newest_heartbeat = message.sent;
            for (lane, report) in heartbeat.lanes.iter().enumerate() {
                gossip.ranges[lane] = report.range;
                gossip.rtts[lane] = report.rtt;
                gossip.lateness[lane] = Duration::from_millis(report.lateness.into());
            }
            (gossip.applied, gossip.applied_as_of) = (heartbeat.applied, message.cluster_time);
            gossip.sync_time = Duration::from_millis(heartbeat.sync_millis.into());
            gossip.takes_pairs = heartbeat.takes_pairs;
            gossip.knows_my_seal =
                heartbeat.lanes[me].seal.is_some_and(|it| it.term == core.lanes()[me].top);
        }
        if let Some(echo) = core.my_echo(message, heartbeat).filter(|_| core.is_started()) {
            let elapsed = now - Duration::from_nanos(echo.sent);
            // If the peer held the echo for longer than it was away, its clock jumped or mine stood still.
            // Taken as an RTT of zero, that would pass for the route and shrink the head start.
            if let Some(rtt) = elapsed.checked_sub(Duration::from_nanos(echo.age)) {
                self.links[author].record_rtt(now, rtt);
            }
        }
    }

    pub fn note_answer(&mut self, now: Duration, message: &Message, answer: &Answer) {
        let author = message.author as usize;
        self.links[author].record_rtt(now, now.saturating_sub(Duration::from_nanos(answer.asked)));
        let gossip = &mut self.gossip[author];
        for (known, range) in gossip.ranges.iter_mut().zip(&answer.ranges) {
            if range.held >= known.held || message.sent == gossip.newest {
                *known = *range;
            }
        }
    }

    /// Returns whether the fetch is new. One that takes a detour arrives once by each path.
    pub fn note_fetch(&mut self, peer: usize, fetch: &Fetch) -> bool {
        let latest = &mut self.gossip[peer].fetch_ids[fetch.lane as usize];
        fetch.id > std::mem::replace(latest, fetch.id.max(*latest))
    }

    /// The most time between two heartbeats at `instant`.
    pub fn heartbeat_interval(&self, config: &Config, instant: Duration) -> Duration {
        let is_active = within(self.last_envelope, instant, ACTIVE_FOR);
        if is_active { config.active_heartbeat } else { config.idle_heartbeat }
    }

    /// Returns how long this process has stalled since the last call.
    pub fn review_patience(&mut self, core: &Core) -> Duration {
        let interval = self.heartbeat_interval(core.config(), core.now().mono);
        self.patience.review(core, &self.links, interval)
    }

    pub fn note_usual_delay(&mut self, now: Duration, delay: Duration) {
        self.patience.note_usual_delay(now, delay);
    }

    pub fn expect_stall(&mut self) {
        self.patience.expect_stall();
    }

    /// Whether a peer may still be running a long request that this replica has finished.
    pub fn may_peers_be_busy(&self, now: Duration) -> bool {
        self.patience.may_peers_be_busy(now)
    }

    pub fn patience(&self, core: &Core) -> Duration {
        let interval = self.heartbeat_interval(core.config(), core.now().mono);
        self.patience.get(core, &self.links, interval)
    }

    /// See [`Patience::for_lanes`].
    pub fn patience_for_lanes(&self) -> Duration {
        self.patience.for_lanes()
    }

    /// See [`Patience::usual_delay`].
    pub fn usual_delay(&self) -> Duration {
        self.patience.usual_delay()
    }

    /// The patience at the last review, which is cheaper to ask for.
    pub fn last_patience(&self) -> Duration {
        self.patience.last()
    }
}
