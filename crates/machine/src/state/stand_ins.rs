//! The masters that send this shard's keyspace notifications in place of its homes.
//!
//! Masters disagree on whether a home is present. The log settles that for each notification, so only one sends it.

use prost::Message;
use timestamp::Time;
use wire::{Offer, Roster};

#[derive(Clone, PartialEq, Message)]
struct StandIn {
    #[prost(fixed64, tag = "1")]
    session: u64,
    #[prost(message, required, tag = "2")]
    offer: Offer,
    #[prost(message, required, tag = "3")]
    until: Time,
}

#[derive(Clone, PartialEq, Message)]
pub struct StandIns {
    /// Oldest first, and at most one for each master.
    #[prost(message, repeated, tag = "1")]
    all: Vec<StandIn>,
}

impl StandIns {
    /// Takes the offer of a census that lasts `until`, or its lack of one.
    pub fn take(&mut self, session: u64, offer: Option<&Offer>, now: Time, until: Time) {
        let is_replaced = |old: &Offer| {
            offer.is_some_and(|new| {
                old.post == new.post || new.is_from_home() && old.post.region == new.post.region
            })
        };
        self.all.retain(|it| now < it.until && it.session != session && !is_replaced(&it.offer));
        let offer = offer.filter(|it| !it.is_from_home()).cloned();
        self.all.extend(offer.map(|offer| StandIn { session, offer, until }));
    }

    pub fn roster(&self, now: Time) -> Roster {
        let live = self.all.iter().rev().filter(|it| now < it.until);
        Roster { offers: live.map(|it| it.offer.clone()).collect(), lender: None }
    }
}

#[cfg(test)]
mod tests {
    use wire::Post;

    use super::*;

    #[test]
    fn each_region_has_one_sender_until_its_offers_end() {
        let mut stand_ins = StandIns::default();
        let mut after = |session: u64, offer: Option<(&str, &[u32])>, now: u64| {
            let offer = offer.map(|(region, borders)| Offer {
                post: Post { master: session.to_string(), region: region.into() },
                borders: borders.into(),
            });
            let [now, until] = [now, now + 10].map(Time::from_nanos);
            stand_ins.take(session, offer.as_ref(), now, until);
            [0, 5, 9].map(|slot| {
                let senders = stand_ins.roster(now).senders(slot).stand_ins;
                String::from_iter(senders.into_iter().map(|it| it.master))
            })
        };
        assert_eq!(after(1, Some(("eu", &[0, 6])), 1), ["1", "1", "1"]);
        assert_eq!(after(2, Some(("eu", &[5, 10])), 2), ["1", "2", "2"]);
        assert_eq!(after(2, None, 3), ["1", "1", "1"]);
        assert_eq!(after(3, Some(("ap", &[0, 10])), 4), ["31", "31", "31"]);
        assert_eq!(after(4, Some(("eu", &[])), 5), ["3", "3", "3"]);
        assert_eq!(after(5, None, 14), ["", "", ""]);
    }
}
