//! Tells a gateway when every key has ended whose time was up as one of its writes came.
//!
//! The gateway names that moment by its own monotonic clock. Its question places the moment on the cluster's clock,
//! no earlier than it was.

use std::collections::BTreeMap;
use std::time::Duration;

use order::Time;
use wire::AwaitLives;

use crate::LinkId;
use crate::links::Links;

#[derive(Default)]
pub struct Endings {
    /// Each link's question, with this replica's `latest` bound as of its arrival.
    questions: BTreeMap<LinkId, (AwaitLives, Option<Time>)>,
}

impl Endings {
    pub fn ask(&mut self, link: LinkId, question: AwaitLives) {
        self.questions.insert(link, (question, None));
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.questions.remove(&link);
    }

    /// Every life that was over at `ended_through` has ended. `latest` must be read after the questions arrived.
    pub fn answer(&mut self, latest: Option<Time>, ended_through: Time, links: &mut Links) {
        self.questions.retain(|&link, (question, arrived)| {
            *arrived = arrived.or(latest);
            let Some(arrived) = arrived else { return true };
            let asked_at = Duration::from_nanos(question.asked_at);
            let known = asked_at.saturating_sub(arrived.since(ended_through)).as_nanos() as u64;
            let is_open = known < question.over_at;
            if !is_open {
                links.send(link, wire::Response::LivesEnded(known));
            }
            is_open
        });
    }
}
