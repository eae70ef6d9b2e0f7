//! The messages of gateways' links, which may also travel through the [grid](crate::links::grid).

use std::time::Duration;

use super::Table;
use crate::links::grid::{Counts, Output, Parcel, Way, Wish, is_parcel};
use crate::links::link::{Arrival, Fault};
use crate::links::{End, Event, LinkId};
use crate::net::hello::Kind;

impl Table {
    /// Queues a request or a response, which `fill` appends, if the link still exists.
    pub fn send_message(
        &mut self,
        now: Duration,
        id: LinkId,
        wish: Wish,
        (length, fill): (usize, impl FnOnce(&mut Vec<u8>)),
    ) {
        if !self.strands.contains(id) {
            let link = self.links.get(&id).filter(|link| wish == Wish::Grid && link.dialled);
            let Some(route) = link.and_then(|link| link.route) else {
                return self.send(now, id, |outbox| outbox.push(fill));
            };
            self.strands.open(End { id, route, dialled: true }, self.identity.me);
        }
        self.strands.send(now, id, wish, (length, fill));
        self.follow_strands(now);
    }

    /// Takes a parcel that the grid has brought. Its link delivers it in its turn, or never.
    pub fn handle_parcel(&mut self, now: Duration, parcel: Parcel) {
        let Some(end) = self.strands.find(&parcel) else { return };
        // A link that takes no requests for now must take none by this way either.
        if self.links[&end.id].is_paused() {
            return;
        }
        match self.strands.receive(now, end, Way::Grid, parcel) {
            Ok(()) => self.follow_strands(now),
            Err(why) => self.fail(now, end.id, Fault::Refused(why.into())),
        }
    }

    /// Sends over the links what the grid has not delivered by `polled`.
    pub fn review_parcels(&mut self, polled: Duration) {
        self.strands.review(polled);
        self.follow_strands(polled);
    }

    pub fn poll_parcel(&mut self) -> Option<Parcel> {
        self.parcels.pop_front()
    }

    pub fn grid_counts(&self) -> Counts {
        self.strands.counts
    }

    pub(super) fn take_arrival(
        &mut self,
        now: Duration,
        end: End,
        arrival: Arrival,
    ) -> Result<(), Fault> {
        let is_gateways = end.route.kind == Kind::Gateway;
        match arrival {
            // What an earlier arrival made it send again has overflowed its queue.
            _ if !self.links.contains_key(&end.id) => {}
            Arrival::Up => self.events.push_back(Event::Up(end)),
            Arrival::Frame(frame) if is_gateways && is_parcel(&frame) => {
                let taken = Parcel::decode(frame)
                    .and_then(|parcel| self.strands.receive(now, end, Way::Link, parcel));
                taken.map_err(|why| Fault::Refused(why.into()))?;
                self.follow_strands(now);
            }
            Arrival::Frame(frame) => self.events.push_back(Event::Frame(end, frame)),
        }
        Ok(())
    }

    fn follow_strands(&mut self, now: Duration) {
        while let Some((end, output)) = self.strands.poll() {
            match output {
                Output::Send(Way::Link, parcel) => {
                    self.send(now, end.id, |outbox| outbox.push_shared(parcel.frame));
                }
                Output::Send(Way::Grid, parcel) => self.parcels.push_back(parcel),
                Output::Deliver(message) => self.events.push_back(Event::Frame(end, message)),
            }
        }
    }
}
