//! One end of a link that can also use the grid. It has no socket and no clock.
//!
//! A message that goes over the link is safe there, and one that goes through the grid is kept until
//! it is confirmed. Either may overtake the other, so the receiver puts them back in order.
//!
//! The gateway chooses the way, and the host follows. The gateway leaves the grid as soon as one
//! message is overdue, and returns once a probe comes back in time.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::parcel::{Address, Content, Header, Parcel};

/// A larger message costs more to copy through a go-between than its own packet does.
const MESSAGE_BYTES_MAX: usize = 8 << 10;
/// How far a message may be ahead of the oldest one that is only in the grid.
const WINDOW: u64 = 256;

/// A gateway's next request nearly always comes sooner, and carries the confirmation.
const CONFIRM_WITHIN: Duration = Duration::from_millis(25);
/// A gateway that misses something notices sooner, by its own requests or by a ping.
const HOST_PATIENCE: Duration = Duration::from_millis(300);
pub const PROBE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Link,
    Grid,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wish {
    Grid,
    /// Leave the grid.
    Link,
    /// This one must not depend on a third node, even by waiting for earlier ones.
    Urgent,
}

/// What a strand needs done, in this order.
pub enum Action {
    Send(Way, Parcel),
    Deliver(Bytes),
    /// A gateway's parcel was answered through the grid after this long.
    Timed(Duration),
    /// A message was overdue, so it has left the grid.
    GaveUp,
}

pub struct Strand {
    /// Of what it sends.
    pub address: Address,
    way: Way,
    sent: u64,
    /// Sent through the grid alone, and when.
    unconfirmed: VecDeque<(Duration, Parcel)>,
    received: u64,
    /// Came ahead of their turn.
    early: BTreeMap<u64, Bytes>,
    /// Since when the other end has been owed a confirmation.
    owes_since: Option<Duration>,
    probes: u64,
    probed: Option<Duration>,
}

impl Strand {
    pub fn new(address: Address) -> Strand {
        Strand {
            address,
            way: Way::Link,
            sent: 0,
            unconfirmed: VecDeque::new(),
            received: 0,
            early: BTreeMap::new(),
            owes_since: None,
            probes: 0,
            probed: None,
        }
    }

    fn is_gateway(&self) -> bool {
        self.address.is_for_host
    }

    /// Whether [`Strand::review`] may have something to do.
    pub fn is_waiting(&self) -> bool {
        !self.unconfirmed.is_empty() || self.owes_since.is_some()
    }

    /// Returns the way taken.
    pub fn send(
        &mut self,
        now: Duration,
        wish: Wish,
        (length, fill): (usize, impl FnOnce(&mut Vec<u8>)),
        actions: &mut Vec<Action>,
    ) -> Way {
        let oldest = self.unconfirmed.front().map(|(_, parcel)| parcel.header.number);
        if wish == Wish::Link {
            self.retreat(actions);
        } else if wish == Wish::Urgent || oldest.is_some_and(|it| self.sent + 1 >= it + WINDOW) {
            self.resend(actions);
        }
        self.sent += 1;
        self.owes_since = None;
        let parcel = Parcel::new(self.header(Content::Message, self.sent), length, fill);
        // The first one tells the token, and keeps the rest behind any bare messages on the link.
        let fits = self.sent > 1 && length <= MESSAGE_BYTES_MAX;
        let way = if wish == Wish::Grid && fits { self.way } else { Way::Link };
        if way == Way::Grid {
            self.unconfirmed.push_back((now, parcel.clone()));
        }
        actions.push(Action::Send(way, parcel));
        if self.is_gateway() && wish == Wish::Grid && self.way == Way::Link {
            self.probe(now, actions);
        }
        way
    }

    /// After an error the link must be closed.
    pub fn receive(
        &mut self,
        now: Duration,
        (way, parcel): (Way, Parcel),
        patience: Duration,
        actions: &mut Vec<Action>,
    ) -> Result<(), &'static str> {
        let Header { content, address, number, received } = parcel.header;
        let is_too_early = content == Content::Message && number > self.received + WINDOW;
        let is_astray = address != self.address.reversed() || received > self.sent;
        if is_astray || is_too_early && way == Way::Link {
            return Err("it sent a parcel that does not fit the link");
        }
        while let Some((sent, _)) =
            self.unconfirmed.pop_front_if(|it| it.1.header.number <= received)
        {
            if self.is_gateway() && way == Way::Grid {
                actions.push(Action::Timed(now.saturating_sub(sent)));
            }
        }
        match content {
            // It stays unconfirmed, and so comes again.
            Content::Message if is_too_early => {}
            Content::Message => self.take(now, way, parcel, actions),
            Content::Retreat => self.retreat(actions),
            Content::Probe => self.signal(Way::Grid, Content::Echo, number, actions),
            Content::Echo if number == self.probes => {
                let Some(trip) = self.probed.map(|sent| now.saturating_sub(sent)) else {
                    return Ok(());
                };
                actions.push(Action::Timed(trip));
                if trip < patience {
                    self.way = Way::Grid;
                }
            }
            Content::Echo | Content::Confirmation => {}
        }
        Ok(())
    }

    /// Sends what is overdue, and the confirmation that found nothing to ride on.
    pub fn review(&mut self, now: Duration, patience: Duration, actions: &mut Vec<Action>) {
        let (patience, delay) = match self.is_gateway() {
            true => (patience, CONFIRM_WITHIN),
            false => (HOST_PATIENCE, Duration::ZERO),
        };
        if self.unconfirmed.front().is_some_and(|(sent, _)| now >= *sent + patience) {
            self.retreat(actions);
            actions.push(Action::GaveUp);
        }
        if self.owes_since.take_if(|since| now >= *since + delay).is_some() {
            self.signal(self.way, Content::Confirmation, 0, actions);
        }
    }

    fn take(&mut self, now: Duration, way: Way, parcel: Parcel, actions: &mut Vec<Action>) {
        let number = parcel.header.number;
        if number <= self.received {
            return;
        }
        if !self.is_gateway() && way == Way::Grid {
            self.way = Way::Grid;
        }
        if number > self.received + 1 {
            self.early.insert(number, parcel.into_message());
            return;
        }
        if way == Way::Grid || !self.early.is_empty() {
            self.owes_since.get_or_insert(now);
        }
        let mut next = Some(parcel.into_message());
        while let Some(message) = next {
            self.received += 1;
            actions.push(Action::Deliver(message));
            next = self.early.remove(&(self.received + 1));
        }
    }

    /// Leaves the grid, and takes the host along.
    fn retreat(&mut self, actions: &mut Vec<Action>) {
        self.resend(actions);
        if mem::replace(&mut self.way, Way::Link) == Way::Grid && self.is_gateway() {
            self.signal(Way::Link, Content::Retreat, 0, actions);
        }
    }

    fn resend(&mut self, actions: &mut Vec<Action>) {
        actions.extend(self.unconfirmed.drain(..).map(|(_, it)| Action::Send(Way::Link, it)));
    }

    fn probe(&mut self, now: Duration, actions: &mut Vec<Action>) {
        if self.probed.is_none_or(|probed| now >= probed + PROBE_EVERY) {
            (self.probes, self.probed) = (self.probes + 1, Some(now));
            self.signal(Way::Grid, Content::Probe, self.probes, actions);
        }
    }

    fn signal(&self, way: Way, content: Content, number: u64, actions: &mut Vec<Action>) {
        actions.push(Action::Send(way, Parcel::new(self.header(content, number), 0, |_| {})));
    }

    fn header(&self, content: Content, number: u64) -> Header {
        Header { content, address: self.address, number, received: self.received }
    }
}

#[cfg(test)]
mod tests;
