//! A link's TCP connection. Messages go on it as they are, and both ends number them by counting.

use std::collections::VecDeque;
use std::time::Duration;

use crate::format::Control;
use crate::outbox::Outbox;
use crate::{Error, Event, LinkId};

/// Messages that come by TCP are confirmed this late. Their sender keeps them only so that a new
/// QUIC connection can overtake a TCP connection that is slow.
const CONFIRM_DELAY: Duration = Duration::from_millis(100);

pub struct Tcp {
    link: LinkId,
    /// The numbers of the next message in each direction.
    next_out: u64,
    next_in: u64,
    confirm_at: Option<Duration>,
}

impl Tcp {
    pub fn new(link: LinkId) -> Tcp {
        Tcp { link, next_out: 0, next_in: 0, confirm_at: None }
    }

    /// Sends every unconfirmed message that it has not sent yet.
    pub fn send_messages(&mut self, outbox: &Outbox, events: &mut VecDeque<Event>) {
        for (number, message) in outbox.since(self.next_out) {
            if number != self.next_out {
                self.send_control(Control::Skip(number), events);
            }
            events.push_back(Event::Frame(self.link, message.clone()));
            self.next_out = number + 1;
        }
    }

    pub fn send_control(&self, control: Control, events: &mut VecDeque<Event>) {
        events.push_back(Event::Frame(self.link, control.into_frame()));
    }

    /// Counts a message, and returns whether it is new to an end that has `received` so many.
    pub fn handle_message(&mut self, now: Duration, received: u64) -> Result<bool, Error> {
        let number = self.next_in;
        if number > received {
            return Err(Error::Malformed("a message out of its turn"));
        }
        self.next_in += 1;
        self.confirm_at.get_or_insert(now + CONFIRM_DELAY);
        Ok(number == received)
    }

    pub fn handle_skip(&mut self, number: u64) {
        self.next_in = number;
    }

    pub fn confirm_if_due(&mut self, now: Duration, received: u64, events: &mut VecDeque<Event>) {
        if self.confirm_at.take_if(|at| *at <= now).is_some() {
            self.send_control(Control::Received(received), events);
        }
    }

    pub fn next_wake(&self) -> Duration {
        self.confirm_at.unwrap_or(Duration::MAX)
    }
}
