//! What a spare has heard, and which of its region's seats it may take because of that.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Config, NodeId, ShardId};

use super::message::Vacancy;
use super::{Hindrance, Notice, Reply, Rule, lapse};

/// A seat that is silent, or that an operator or its own holder wants vacated.
#[derive(Clone, Copy)]
pub struct Prospect {
    pub vacancy: Vacancy,
    pub standing: Standing,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// Nothing is in the way but time.
    Waiting,
    Held(Hindrance),
    /// A spare may take it, and the holder of this other seat can log the appointment.
    Due {
        sponsor: NodeId,
    },
}

/// One of the region's seats.
struct Watch {
    generation: u32,
    /// When its holder was last known to be there, or else when the watch began.
    last_sign: Duration,
    /// Since when it has been silent, while the spare has heard all those that it must.
    missed_since: Duration,
    /// Since when the spare has been asking its other replicas about it.
    asked_since: Duration,
    /// Its holder's last word was that it is sick. That stands while it is silent, as after it has stepped aside.
    is_sick: bool,
}

pub struct Lookout {
    region: String,
    /// The last reply from each seat, until it lapses.
    replies: BTreeMap<NodeId, Reply>,
    watches: BTreeMap<NodeId, Watch>,
    /// When more than `max_missing` seats were last silent.
    many_until: Duration,
}

fn sent(reply: &Reply) -> Duration {
    Duration::from_nanos(reply.call_sent)
}

impl Lookout {
    pub fn new(region: String) -> Lookout {
        let (replies, watches) = Default::default();
        Lookout { region, replies, watches, many_until: Duration::ZERO }
    }

    pub fn note(&mut self, reply: Reply) {
        let seat = NodeId(reply.seat as usize);
        if self.replies.get(&seat).is_none_or(|last| sent(last) <= sent(&reply)) {
            self.replies.insert(seat, reply);
        }
    }

    pub fn reply_of(&self, seat: NodeId) -> Option<&Reply> {
        self.replies.get(&seat)
    }

    /// The latest notice of each spare that still calls, in order of name.
    pub fn spares(&self, now: Duration, config: &Config) -> Vec<&Notice> {
        let dated = self.replies.values().flat_map(|reply| {
            let age = |it: &Notice| Duration::from_millis(it.age_ms.into());
            reply.spares.iter().map(move |it| (now.saturating_sub(sent(reply)) + age(it), it))
        });
        let mut dated = Vec::from_iter(dated.filter(|&(age, _)| age <= lapse(&config.fleet)));
        dated.sort_by_key(|&(age, notice)| (&notice.node.name, age));
        dated.dedup_by_key(|(_, notice)| &notice.node.name);
        dated.into_iter().map(|(_, notice)| notice).collect()
    }

    /// Call it in every round.
    pub fn review(&mut self, now: Duration, config: &Config) -> Vec<Prospect> {
        self.follow_holders(now, config);
        let lapse = lapse(&config.fleet);
        self.replies.retain(|_, reply| now <= sent(reply) + lapse);
        let is_silent = |watch: &Watch| now > watch.last_sign + lapse;
        if self.watches.values().filter(|it| is_silent(it)).count() > config.fleet.max_missing
            && Rule::ManyMissingWaitLonger.is_kept()
        {
            self.many_until = now;
        }
        let mut prospects = Vec::new();
        for seat in Vec::from_iter(self.watches.keys().copied()) {
            let watch = &self.watches[&seat];
            let wait = config.fleet.replace_after.filter(|_| is_silent(watch));
            let by_silence = wait.map(|wait| Vacancy {
                seat: seat.0 as u32,
                generation: watch.generation,
                absence_ms: wait.as_millis() as u64,
                accepts_risk: false,
            });
            let by_sickness = config.fleet.replace_after.filter(|_| watch.is_sick).map(|_| {
                Vacancy { seat: seat.0 as u32, generation: watch.generation, ..Vacancy::default() }
            });
            let vacancy = self.order_for(seat).or(by_sickness).or(by_silence);
            let hearing = vacancy.map(|it| self.check_hearing(config, it));
            if by_silence.is_none()
                || hearing != Some(Ok(())) && Rule::SilenceNeedsWitnesses.is_kept()
            {
                self.watches.entry(seat).and_modify(|it| it.missed_since = now);
            }
            let Some((vacancy, hearing)) = vacancy.zip(hearing) else {
                self.watches.entry(seat).and_modify(|it| it.asked_since = now);
                continue;
            };
            let may_yet_answer = now <= self.watches[&seat].asked_since + lapse;
            let hearing = match hearing {
                Err(Hindrance::TooFewReplicas) => hearing,
                _ => self.check_region(vacancy).and(hearing),
            };
            let standing = match hearing.and_then(|()| self.standing(now, config, vacancy)) {
                Err(Hindrance::PeersUnheard) if may_yet_answer => Standing::Waiting,
                standing => standing.unwrap_or_else(Standing::Held),
            };
            prospects.push(Prospect { vacancy, standing });
        }
        prospects
    }

    /// A new holder gets a new watch, and what a former one has said no longer counts.
    fn follow_holders(&mut self, now: Duration, config: &Config) {
        let generation_of = |seat: NodeId| {
            config.nodes.get(seat.0).filter(|it| !it.is_removed()).map(|it| it.generation)
        };
        self.replies
            .retain(|&seat, it| generation_of(seat).is_some_and(|own| own <= it.generation));
        self.watches.retain(|&seat, it| generation_of(seat) == Some(it.generation));
        for seat in config.seat_ids().filter(|&seat| config.nodes[seat].region == self.region) {
            let generation = config.nodes[seat].generation;
            let new = Watch {
                generation,
                last_sign: now,
                missed_since: now,
                asked_since: now,
                is_sick: false,
            };
            let watch = self.watches.entry(seat).or_insert(new);
            watch.last_sign =
                self.replies.get(&seat).map(sent).unwrap_or_default().max(watch.last_sign);
            watch.is_sick = self.replies.get(&seat).map_or(watch.is_sick, |it| it.is_sick);
        }
    }

    fn order_for(&self, seat: NodeId) -> Option<Vacancy> {
        let present = (seat, self.watches[&seat].generation);
        let orders = self.replies.values().flat_map(|reply| &reply.orders);
        let orders = orders.filter(|it| (it.seat(), it.generation) == present);
        orders.max_by_key(|it| it.accepts_risk).copied()
    }

    /// Whether the spare can account for most of its region, and so knows that the trouble is not on its own side.
    /// It must hear a seat, or else that seat's peers must miss it too.
    fn check_region(&self, vacancy: Vacancy) -> Result<(), Hindrance> {
        let is_vacant = |seat| {
            let mut verdicts = self.replies.values().flat_map(|reply| &reply.verdicts);
            verdicts.any(|it| it.question.seat() == seat && it.outcome().is_ok())
        };
        // The spare stands in for the silent seat, so that a region of one node can have a spare.
        let is_known = |&&seat: &&NodeId| {
            seat == vacancy.seat() || self.replies.contains_key(&seat) || is_vacant(seat)
        };
        let is_enough = 2 * self.watches.keys().filter(is_known).count() > self.watches.len()
            || vacancy.is_ordered()
            || !Rule::SparesHearTheirRegion.is_kept();
        is_enough.then_some(()).ok_or(Hindrance::RegionUnheard)
    }

    /// Whether the spare hears enough of the seat's peers to start in its place.
    fn check_hearing(&self, config: &Config, vacancy: Vacancy) -> Result<(), Hindrance> {
        let shards = &config.nodes[vacancy.seat()].shards;
        if shards.iter().any(|&shard| config.hosts(shard).len() < 3) {
            return Err(Hindrance::TooFewReplicas);
        }
        let could_start = |&shard: &ShardId| {
            let replicas = config.hosts(shard).len();
            let needed = if vacancy.accepts_risk { replicas.div_ceil(2) } else { replicas / 2 + 1 };
            self.peers(config, shard, vacancy.seat()).count() >= needed
        };
        shards.iter().all(could_start).then_some(()).ok_or(Hindrance::PeersUnheard)
    }

    fn standing(
        &self,
        now: Duration,
        config: &Config,
        vacancy: Vacancy,
    ) -> Result<Standing, Hindrance> {
        let (fleet, missed_since) = (&config.fleet, self.watches[&vacancy.seat()].missed_since);
        let has_passed = |wait: Option<Duration>, since| wait.is_some_and(|it| now - since >= it);
        // The machines of a rack do not all return at once, so the last ones get the usual time from then.
        let is_overdue = has_passed(fleet.replace_after, missed_since.max(self.many_until))
            || [fleet.replace_after, fleet.replace_many_after]
                .into_iter()
                .all(|wait| has_passed(wait, missed_since));
        if is_overdue || vacancy.is_ordered() {
            self.standing_with_peers(config, vacancy)
        } else if self.many_until == now {
            Err(Hindrance::TooManyMissing)
        } else {
            Ok(Standing::Waiting)
        }
    }

    /// Each of the seat's shards must have a replica that finds it vacant, and none that hears its holder.
    fn standing_with_peers(
        &self,
        config: &Config,
        vacancy: Vacancy,
    ) -> Result<Standing, Hindrance> {
        let verdict = |reply: &Reply| {
            let outcome = reply.verdicts.iter().find(|it| it.question == vacancy)?.outcome();
            // A drain asks the holder to step aside only after the copy.
            let is_early = vacancy.is_ordered() && outcome == Err(Hindrance::HolderIsHeard);
            Some(if is_early { Ok(()) } else { outcome })
        };
        self.reply_of(vacancy.seat()).and_then(verdict).transpose()?;
        let mut sponsors = BTreeMap::new();
        for &shard in &config.nodes[vacancy.seat()].shards {
            let peers = self.peers(config, shard, vacancy.seat());
            let verdicts =
                Vec::from_iter(peers.filter_map(|(peer, it)| Some((verdict(it)?, peer))));
            let veto = verdicts.iter().find(|it| it.0 == Err(Hindrance::HolderIsHeard));
            let Some(&(outcome, peer)) = veto.or(verdicts.iter().min()) else {
                return Ok(Standing::Waiting);
            };
            sponsors.insert(shard, outcome.map(|()| peer)?);
        }
        Ok(sponsors.pop_first().map_or(Standing::Waiting, |(_, sponsor)| Standing::Due { sponsor }))
    }

    /// The shard's seats that the spare hears, but for `seat`.
    pub fn peers(
        &self,
        config: &Config,
        shard: ShardId,
        seat: NodeId,
    ) -> impl Iterator<Item = (NodeId, &Reply)> {
        let others = config.hosts(shard).iter().filter(move |&&it| it != seat);
        others.filter_map(|&peer| Some((peer, self.replies.get(&peer)?)))
    }
}
