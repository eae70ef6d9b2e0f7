//! Decides whose fragment goes next, when several uploads share one window.
//!
//! Turns alternate between the upload with least left and the oldest one. If all took equal turns, an
//! overload would make all of them too late. If the shortest always went first, a long one could starve.
//!
//! An upload keeps its place only by asking again when it is told to, so one that has ended, in
//! whatever way, needs no cleaning up.

use std::time::Duration;

use crate::config::FRAGMENT_BYTES;
use crate::event::ClientId;

/// An upload that has a fragment to send.
#[derive(Clone, Copy)]
pub struct Applicant {
    pub client: ClientId,
    /// When it was first ready to send one.
    pub since: Duration,
    /// The size of that fragment, and of all that is unsent.
    pub fragment_bytes: usize,
    pub unsent_bytes: usize,
    /// How soon it must have sent all.
    pub time_left: Duration,
}

#[derive(Clone, Copy)]
struct Place {
    applicant: Applicant,
    returns_at: Duration,
}

#[derive(Clone, Copy, Default)]
enum Turn {
    #[default]
    Shortest,
    Oldest,
}

impl Turn {
    fn other(self) -> Turn {
        match self {
            Turn::Shortest => Turn::Oldest,
            Turn::Oldest => Turn::Shortest,
        }
    }
}

#[derive(Default)]
pub struct UploadTurns {
    shortest: Option<Place>,
    oldest: Option<Place>,
    /// A turn is for a full fragment's worth. It ends only when the clock has moved, so that a sender
    /// that was woken late can catch up.
    turn: Turn,
    sent_in_turn: usize,
    now: Duration,
}

impl UploadTurns {
    /// Notes that an upload is waiting, and returns whether it is its turn.
    pub fn apply(&mut self, now: Duration, applicant: Applicant) -> bool {
        if now > self.now {
            let missed = self.now;
            self.vacate(|place| place.returns_at <= missed);
            self.now = now;
            if self.sent_in_turn >= FRAGMENT_BYTES {
                (self.turn, self.sent_in_turn) = (self.turn.other(), 0);
            }
        }
        self.vacate(|place| place.applicant.client == applicant.client);
        let place = Place { applicant, returns_at: now };
        if self.shortest.is_none_or(|it| applicant.unsent_bytes < it.applicant.unsent_bytes) {
            self.shortest = Some(place);
        }
        if self.oldest.is_none_or(|it| applicant.since < it.applicant.since) {
            self.oldest = Some(place);
        }
        let favoured = match self.turn {
            Turn::Shortest => self.shortest,
            Turn::Oldest => self.oldest,
        };
        favoured.is_some_and(|place| place.applicant.client == applicant.client)
    }

    pub fn note_sent(&mut self, applicant: Applicant) {
        self.sent_in_turn += applicant.fragment_bytes;
        if applicant.fragment_bytes == applicant.unsent_bytes {
            self.vacate(|place| place.applicant.client == applicant.client);
        }
    }

    pub fn note_deferred(&mut self, client: ClientId, until: Duration) {
        let places = self.shortest.iter_mut().chain(&mut self.oldest);
        places.filter(|it| it.applicant.client == client).for_each(|it| it.returns_at = until);
    }

    fn vacate(&mut self, is_over: impl Fn(&Place) -> bool) {
        self.shortest.take_if(|place| is_over(place));
        self.oldest.take_if(|place| is_over(place));
    }
}
