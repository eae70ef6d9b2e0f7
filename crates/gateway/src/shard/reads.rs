//! Reads that are on their way to one shard. They change nothing, so any replica may be asked.

use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use wire::{Read, Request, Time, span};

use super::link::Link;
use super::{Completed, Completion, Owner};
use crate::context::Outputs;

/// How long a read waits for a replica to ask, and for another once one has said no.
const WAIT_FOR_ANY: Duration = Duration::from_millis(1500);
const WAIT_FOR_ANOTHER: Duration = Duration::from_millis(500);

pub struct ReadRequest {
    pub owner: Owner,
    pub op: Bytes,
    pub floor: Time,
    /// It must see every write that was committed by this instant.
    pub since: Option<Duration>,
    /// As in [`Read`].
    pub aim: Time,
    pub has_company: bool,
}

struct Ticket {
    /// The same for every replica that is asked, so that the first answer counts. A link can seem
    /// silent only because the answer is large, and the next link would fare no better.
    id: u64,
    request: ReadRequest,
    /// A bit for each link that could not answer it.
    refused_by: u8,
}

#[derive(Default)]
pub struct Reads {
    /// By id, with the link that each is on.
    sent: FxHashMap<u64, (usize, Ticket)>,
    /// With nowhere to go, and since when.
    stranded: Vec<(Duration, Ticket)>,
    last_id: u64,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.stranded.is_empty()
    }

    pub fn has_stranded(&self) -> bool {
        !self.stranded.is_empty()
    }

    pub fn begin(
        &mut self,
        now: Duration,
        request: ReadRequest,
        links: &mut [Link],
        outputs: &mut Outputs,
    ) {
        self.last_id += 1;
        self.send(now, (now, Ticket { id: self.last_id, request, refused_by: 0 }), links, outputs);
    }

    /// Returns the read that has been answered, unless it was given up.
    pub fn finish(&mut self, id: u64, links: &mut [Link]) -> Option<ReadRequest> {
        let ticket = match self.sent.remove(&id) {
            Some((link, ticket)) => {
                links[link].reads -= 1;
                ticket
            }
            None => {
                let position = self.stranded.iter().position(|(_, ticket)| ticket.id == id)?;
                self.stranded.swap_remove(position).1
            }
        };
        Some(ticket.request)
    }

    pub fn refuse(&mut self, now: Duration, id: u64, link: usize, links: &mut [Link]) {
        if let Entry::Occupied(sent) = self.sent.entry(id)
            && sent.get().0 == link
        {
            let (_, mut ticket) = sent.remove();
            links[link].reads -= 1;
            ticket.refused_by |= 1 << link;
            self.stranded.push((now, ticket));
        }
    }

    /// Takes back the reads on a link that has failed.
    pub fn strand(&mut self, now: Duration, link: usize, links: &mut [Link]) {
        let taken = self.sent.extract_if(|_, (on, _)| *on == link);
        self.stranded.extend(taken.map(|(_, (_, ticket))| (now, ticket)));
        links[link].reads = 0;
    }

    /// Gives up the reads that nobody wants any more, so that they are not asked again elsewhere.
    pub fn abandon(&mut self, is_awaited: impl Fn(Owner) -> bool, links: &mut [Link]) {
        self.stranded.retain(|(_, ticket)| is_awaited(ticket.request.owner));
        for (_, (link, _)) in self.sent.extract_if(|_, (_, it)| !is_awaited(it.request.owner)) {
            links[link].reads -= 1;
        }
    }

    pub fn retry(&mut self, now: Duration, links: &mut [Link], outputs: &mut Outputs) {
        if self.stranded.iter().any(|(_, ticket)| ticket.choose(links).is_some()) {
            // Oldest first: a connection can use no answer before it has the earlier ones.
            self.stranded.sort_unstable_by_key(|(_, ticket)| ticket.id);
            for stranded in std::mem::take(&mut self.stranded) {
                self.send(now, stranded, links, outputs);
            }
        }
    }

    /// During an outage no other replica is worth waiting for.
    pub fn expire(&mut self, now: Duration, is_out: bool, completions: &mut Vec<Completion>) {
        let expired = self.stranded.extract_if(.., |(since, ticket)| {
            let wait = if ticket.refused_by == 0 { WAIT_FOR_ANY } else { WAIT_FOR_ANOTHER };
            is_out || now >= *since + wait
        });
        completions.extend(expired.map(|(_, ticket)| Completion {
            owner: ticket.request.owner,
            result: Completed::Unanswerable,
        }));
    }

    fn send(
        &mut self,
        now: Duration,
        (stranded_since, ticket): (Duration, Ticket),
        links: &mut [Link],
        outputs: &mut Outputs,
    ) {
        let Some(link) = ticket.choose(links) else {
            return self.stranded.push((stranded_since, ticket));
        };
        let ReadRequest { ref op, floor, since, aim, has_company, .. } = ticket.request;
        // A duration, not a time, so that no two clocks need to agree.
        let age = since.map(|since| span(now.saturating_sub(since)));
        let read = Read { id: ticket.id, floor, age, op: op.clone(), aim, has_company };
        links[link].send(Request::Read(read), outputs);
        links[link].reads += 1;
        self.sent.insert(ticket.id, (link, ticket));
    }
}

impl Ticket {
    fn choose(&self, links: &[Link]) -> Option<usize> {
        let usable = |&link: &usize| self.refused_by & 1 << link == 0 && links[link].takes_reads();
        (0..links.len()).filter(usable).min_by_key(|&link| links[link].is_crowded())
    }
}
