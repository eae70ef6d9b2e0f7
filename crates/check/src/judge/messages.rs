//! A message that is published after `SUBSCRIBE` was answered comes once and in order, or its subscriber is disconnected.

use super::real_time::AFTERMATH;
use super::small_keys::words_of;
use super::stories::{Findings, Step};
use super::{Judge, Promise};
use crate::Kind;
use crate::record::{Micros, SECOND, TIMED_OUT, UNSUBSCRIBED, Window};

impl Judge<'_> {
    /// The story's messages are published one after another, between its `SUBSCRIBE` and its `UNSUBSCRIBE`.
    pub(super) fn messages(&self, steps: &[Step], found: &mut Findings) {
        let step = |verb| steps.iter().find(|it| it.is(verb));
        let (Some(start), Some(end)) = (step("SUBSCRIBE"), step("UNSUBSCRIBE")) else { return };
        let mut heard = words_of(end.got);
        let has_ended = heard.pop_if(|last| last == UNSUBSCRIBED).is_some();
        let is_connected = has_ended || heard.pop_if(|last| last == TIMED_OUT).is_some();
        let published = Vec::from_iter(steps.iter().filter(|it| it.is("PUBLISH")));
        let mut places = Vec::new();
        for (index, message) in heard.iter().enumerate() {
            let place = published.iter().position(|it| it.words[2] == *message && !it.is_refused());
            let is_wrong = place.is_none() || heard[..index].contains(message);
            found.test(
                is_wrong,
                Promise::Messages,
                format!("{message} came twice, or was never published"),
            );
            // One in doubt may take effect later.
            places.extend(place.filter(|&it| published[it].is_done()));
        }
        // Only the beginning and the end of a subscription rest on clocks.
        let misleads =
            |fault: &Window| fault.wrong_clocks.is_some() || fault.kind == Kind::Freeze.name();
        let is_timed = !self.overlaps(start.sent.saturating_sub(AFTERMATH), end.answered, misleads);
        let first = if is_timed { 0 } else { places.first().copied().unwrap_or(usize::MAX) };
        let last =
            if is_timed && has_ended { Some(published.len()) } else { places.last().copied() };
        // Subscribers go on without a shard that is down, and are disconnected in place of getting its last messages.
        let is_owed = |it: usize| {
            is_connected || places.contains(&it) || !self.may_be_stranded(published[it])
        };
        let due = (0..published.len()).filter(|&it| {
            first <= it && Some(it) <= last && published[it].is_done() && is_owed(it)
        });
        if !due.eq(places.iter().copied()) {
            found.test(true, Promise::Messages, format!("a subscriber got {}", end.got));
        }
    }

    /// Whether the shard of this `PUBLISH` may have gone down before its message was fetched.
    fn may_be_stranded(&self, publish: &Step) -> bool {
        let slot = cluster::slot_of(publish.words[1].as_bytes());
        let (shards, until) = (self.history.shards(), publish.answered + SECOND);
        let own = cluster::shard_of(slot, shards).0;
        // A node that has just found the channel's shard down publishes through another.
        let may_be_elsewhere = self.history.moved.contains(slot)
            || self.loses_two_replicas(own, publish.sent.saturating_sub(AFTERMATH), until);
        let mut publishers = (0..shards).filter(|&it| it == own || may_be_elsewhere);
        publishers.any(|it| self.loses_two_replicas(it, publish.sent, until))
    }

    /// Whether two faults took different replicas of the shard away at once, between the two times.
    fn loses_two_replicas(&self, shard: usize, from: Micros, until: Micros) -> bool {
        let counts = |it: &Window| takes_replicas_away(it) && it.shard.is_none_or(|it| it == shard);
        let is_apart = |a: &Window, b: &Window| a.nodes.iter().any(|it| !b.nodes.contains(it));
        self.overlaps(from, until, |one| {
            counts(one)
                && self.overlaps(from.max(one.began), until.min(one.ended), |other| {
                    counts(other) && is_apart(one, other) && is_apart(other, one)
                })
        })
    }
}

/// Whether the fault stops its nodes, cuts them off, or keeps them from saving anything.
fn takes_replicas_away(fault: &Window) -> bool {
    use Kind::*;
    let kinds: [&[Kind]; 6] = [
        &[Kill, KillRegion, KillTwo, KillSome, KillAll, Restart, Stop, StopRegion, ClockAtStart],
        &[Pause, PauseRegion, PauseTwo, PauseSome, Suspend, Freeze],
        &[AtSeal, AtStart, AtRejoin, AtCatchUp, AtInstall, AtCheckpoint],
        &[CutRegion, LongCut, RovingCut, CutOutbound, CutInbound, Split],
        &[FullDisk, FailingDisk, TornLog, FlippedBits, OldDisk, EmptyDisk, Replace],
        &[PowerLoss, Brownout],
    ];
    kinds.into_iter().flatten().any(|it| it.name() == fault.kind)
}
