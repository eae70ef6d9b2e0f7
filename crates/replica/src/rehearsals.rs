//! Has the scripts that this lane has carried [rehearsed](machine::state::Rehearsal), one at a time and in turn.
//!
//! Nothing here need survive, since a gateway sends its script again with every commit, through whichever
//! replica it then uses.

use std::collections::VecDeque;
use std::time::Duration;

use order::Time;

use crate::state::{Rehearsal, State, Unrehearsed, Verdict};

const WAITING_MAX: usize = 16;
/// A script that has not been sent again for this long has lost its client.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Rehearsals {
    /// Each with the time of the envelope that has last brought it.
    waiting: VecDeque<(Unrehearsed, Time)>,
    running: Option<u32>,
    /// The calls whose verdicts are on their way, each with a time up to which envelopes come before it.
    told: Vec<(u32, Time)>,
}

impl Rehearsals {
    /// Takes the requests that this lane's envelope of that time has put off.
    pub fn add(&mut self, time: Time, requests: Vec<Unrehearsed>) {
        self.told.retain(|&(_, until)| time <= until);
        for request in requests {
            let call = request.call;
            if let Some(known) = self.waiting.iter_mut().find(|(it, _)| it.call == call) {
                *known = (request, time);
            } else if self.waiting.len() < WAITING_MAX
                && self.running != Some(call)
                && self.told.iter().all(|&(told, _)| told != call)
            {
                self.waiting.push_back((request, time));
            }
        }
    }

    pub fn poll(&mut self, state: &State) -> Option<Box<Rehearsal>> {
        self.waiting.retain(|&(_, time)| state.tables.stamp.since(time) < ABANDONED_AFTER);
        let (request, _) = self.waiting.pop_front_if(|_| self.running.is_none())?;
        let call = request.call;
        state.rehearsal(request).inspect(|_| self.running = Some(call))
    }

    /// `clock` is the time above which the lane's next envelope lies. `verdict` is absent if the lane is closed.
    pub fn finish(&mut self, clock: Time, verdict: Option<Verdict>) {
        self.running = None;
        self.told.extend(verdict.map(|it| (it.call, clock)));
    }
}
