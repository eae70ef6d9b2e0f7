//! Answers that a shard gave a moment ago, for other connections that ask the same.
//!
//! A hot key would otherwise bring all its reads, from every gateway, to one replica. With this a
//! gateway asks for it about fifty times a second, however many of its clients want it.
//!
//! No promise rests on the moment being short. An answer says up to which order time it holds, and
//! is shared only with a read that the replica could have given the same answer.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use wire::{Answer, Time};

use super::Completed;
use super::reads::ReadRequest;
use crate::ClientId;

/// A key that is worth sharing is among the first to be read in each period.
const ANSWERS_MAX: usize = 64;
const REPLY_BYTES_MAX: usize = 64 << 10;

pub struct Recent {
    period: Duration,
    /// When all the answers are dropped.
    ends: Duration,
    /// By op, each with the connection that asked.
    answers: FxHashMap<Bytes, (ClientId, Answer)>,
    /// The latest instant that a replica has answered for, and a time that is at or above
    /// everything that was committed by then.
    barrier: Option<(Duration, Time)>,
}

impl Recent {
    pub fn new(period: Duration) -> Recent {
        Recent { period, ends: Duration::ZERO, answers: FxHashMap::default(), barrier: None }
    }

    pub fn note(&mut self, now: Duration, request: ReadRequest, answer: &Answer) {
        if request.since > self.barrier.map(|(instant, _)| instant) {
            self.barrier = request.since.map(|instant| (instant, answer.valid_until));
        }
        if !answer.is_repeatable || answer.reply.len() > REPLY_BYTES_MAX || self.period.is_zero() {
            return;
        }
        self.expire(now);
        if self.answers.is_empty() {
            self.ends = now + self.period;
        }
        if self.answers.len() < ANSWERS_MAX || self.answers.contains_key(&request.op) {
            self.answers.insert(request.op, (request.owner.client, answer.clone()));
        }
    }

    pub fn find(&self, now: Duration, request: &ReadRequest) -> Option<Completed> {
        let (asker, answer) = self.answers.get(&request.op).filter(|_| now < self.ends)?;
        let barrier = match request.since {
            Some(since) => self.barrier.filter(|&(instant, _)| instant >= since)?.1,
            None => 0,
        };
        // A connection that asks again is polling, and wants news.
        let fits = *asker != request.owner.client
            && answer.valid_until >= request.floor.max(request.aim).max(barrier).max(answer.stamp);
        fits.then(|| Completed::read(answer.clone()))
    }

    /// Replies keep their whole frames in memory, so they are not left for the next read to drop.
    pub fn expire(&mut self, now: Duration) {
        if now >= self.ends {
            self.answers.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::Owner;

    const PERIOD: Duration = Duration::from_millis(20);

    fn at(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn read(client: ClientId, op: &'static str, floor: Time, since: Option<u64>) -> ReadRequest {
        let owner = Owner { client, entry: 0, part: 0 };
        ReadRequest {
            owner,
            op: op.into(),
            floor,
            since: since.map(at),
            aim: 0,
            has_company: false,
        }
    }

    fn answer(valid_until: Time) -> Answer {
        Answer { stamp: 10, valid_until, is_repeatable: true, ..Answer::default() }
    }

    /// Connection 1, opened at 50 ms, read "a" at 100 ms. The answer holds up to time 20.
    fn recent() -> Recent {
        let mut recent = Recent::new(PERIOD);
        recent.note(at(100), read(1, "a", 0, Some(50)), &answer(20));
        recent
    }

    #[test]
    fn an_answer_serves_the_same_op_of_other_connections_for_a_moment() {
        let recent = recent();
        assert!(recent.find(at(119), &read(2, "a", 20, Some(50))).is_some());
        assert!(recent.find(at(120), &read(2, "a", 20, Some(50))).is_none());
        assert!(recent.find(at(119), &read(2, "b", 20, Some(50))).is_none());
        assert!(recent.find(at(119), &read(1, "a", 20, Some(50))).is_none());
    }

    #[test]
    fn a_client_that_has_seen_a_later_time_asks_the_replica() {
        assert!(recent().find(at(101), &read(2, "a", 21, None)).is_none());
    }

    #[test]
    fn a_newer_connection_gets_only_answers_that_reach_its_barrier() {
        let mut recent = recent();
        let newer = |op| read(2, op, 0, Some(60));
        assert!(recent.find(at(101), &newer("a")).is_none());
        recent.note(at(102), newer("b"), &answer(25));
        assert!(recent.find(at(103), &newer("a")).is_none());
        recent.note(at(104), read(1, "a", 0, Some(50)), &answer(25));
        assert!(recent.find(at(105), &newer("a")).is_some());
    }

    #[test]
    fn a_draw_or_a_time_to_live_is_not_shared() {
        let mut recent = Recent::new(PERIOD);
        recent.note(at(0), read(1, "a", 0, None), &Answer { is_repeatable: false, ..answer(20) });
        assert!(recent.find(at(1), &read(2, "a", 0, None)).is_none());
    }
}
