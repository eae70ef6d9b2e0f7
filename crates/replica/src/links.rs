//! The gateways connected to this replica, and which session's outcomes each one wants.

use std::collections::{BTreeMap, VecDeque};

use wire::{Attach, Response};

use crate::{LinkId, Tables};

struct Attachment {
    link: LinkId,
    /// The number of the last outcomes that the gateway has, or has been sent.
    sent: u64,
}

#[derive(Default)]
pub struct Links {
    /// Each open link, with the session that is attached through it.
    open: BTreeMap<LinkId, Option<u64>>,
    attachments: BTreeMap<u64, Attachment>,
    /// For each open link that has been detached: the session, and the last outcomes that it was
    /// sent. If the session attaches through that link again, sending resumes from there. A link
    /// loses nothing, and sending large outcomes twice would only clog a slow one.
    left_off: BTreeMap<LinkId, (u64, u64)>,
    responses: VecDeque<(LinkId, Response)>,
}

impl Links {
    pub fn open(&mut self, link: LinkId) {
        self.open.insert(link, None);
    }

    pub fn close(&mut self, link: LinkId) {
        self.detach(link);
        self.open.remove(&link);
        self.left_off.remove(&link);
    }

    pub fn attach(&mut self, link: LinkId, attach: &Attach) {
        self.detach(link);
        // A gateway that has dialled again may still have its old link open, and bytes on it.
        if self.attachments.get(&attach.session).is_some_and(|newer| newer.link > link) {
            return;
        }
        self.open.insert(link, Some(attach.session));
        let earlier = self.left_off.remove(&link).filter(|&(session, _)| session == attach.session);
        let sent = earlier.map_or(0, |(_, sent)| sent).max(attach.received);
        self.attachments.insert(attach.session, Attachment { link, sent });
    }

    pub fn detach(&mut self, link: LinkId) {
        if let Some(session) = self.open.get_mut(&link).and_then(Option::take)
            && self.attachments.get(&session).is_some_and(|attachment| attachment.link == link)
            && let Some(Attachment { sent, .. }) = self.attachments.remove(&session)
        {
            self.left_off.insert(link, (session, sent));
        }
    }

    /// `preferred` if it is open, or else the oldest open link.
    pub fn open_or_any(&self, preferred: Option<LinkId>) -> Option<LinkId> {
        preferred.filter(|link| self.open.contains_key(link)).or(self.open.keys().next().copied())
    }

    pub fn any_attached(&self) -> bool {
        !self.attachments.is_empty()
    }

    pub fn send(&mut self, link: LinkId, response: Response) {
        self.responses.push_back((link, response));
    }

    pub fn broadcast(&mut self, response: Response) {
        self.responses.extend(self.open.keys().map(|&link| (link, response.clone())));
    }

    pub fn send_to_session(&mut self, session: u64, responses: impl IntoIterator<Item = Response>) {
        if let Some(attachment) = self.attachments.get(&session) {
            self.responses.extend(responses.into_iter().map(|each| (attachment.link, each)));
        }
    }

    /// Sends whatever the session's gateway has not been sent yet.
    pub fn send_outcomes(&mut self, session: u64, tables: &Tables) {
        let Some(attachment) = self.attachments.get_mut(&session) else { return };
        for outcomes in tables.outcomes_after(session, attachment.sent) {
            attachment.sent = outcomes.number;
            self.responses.push_back((attachment.link, Response::Outcomes(outcomes.clone())));
        }
    }

    pub fn send_all_outcomes(&mut self, tables: &Tables) {
        let sessions: Vec<u64> = self.attachments.keys().copied().collect();
        sessions.into_iter().for_each(|session| self.send_outcomes(session, tables));
    }

    pub fn poll(&mut self) -> Option<(LinkId, Response)> {
        self.responses.pop_front()
    }
}
