//! Lets the reads of a hot key share one request, and so one answer.
//!
//! A read shares only a request that is the same in all but its names, and that has not left yet. So the replica gets just what
//! it would have got for that read, and after the read began. No answer is kept, and no clock is needed.

use keyspace::{Access, Group};
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use wire::{Op, Read};

use super::ticket::Ticket;

/// A longer op is not worth comparing.
const OP_BYTES_MAX: usize = 256;

#[derive(Default)]
pub struct Sharing {
    /// The last request with each op, since the [outbox](super::link::Outbox) had given out this many.
    unsent: FxHashMap<bytes::Bytes, (Read, Ticket)>,
    taken: u64,
    /// By a shared request's id, the reads that still await it. They include its first.
    sharers: FxHashMap<u64, SmallVec<[(u64, Ticket); 2]>>,
    /// The same the other way round, but for the first.
    requests: FxHashMap<u64, u64>,
}

impl Sharing {
    /// Returns whether the read needs no request of its own. The outbox has given out so many, and a request `is_open` until it is given up.
    pub fn join(
        &mut self,
        (read, ticket): (&Read, Ticket),
        taken: u64,
        is_open: impl FnOnce(u64) -> bool,
    ) -> bool {
        let is_plain = read.follower.is_none() && read.payer.is_none();
        if !matches!(ticket, Ticket::Command { .. }) || !is_plain || read.op.len() > OP_BYTES_MAX {
            return false;
        }
        if std::mem::replace(&mut self.taken, taken) != taken {
            self.unsent.clear();
        }
        match self.unsent.get(&read.op) {
            Some(&(ref first, first_ticket))
                if *first == (Read { id: first.id, client: first.client, ..read.clone() })
                    && is_open(first.id)
                    && has_one_answer(read) =>
            {
                let sharers = self.sharers.entry(first.id);
                sharers.or_insert(smallvec![(first.id, first_ticket)]).push((read.id, ticket));
                self.requests.insert(read.id, first.id);
                true
            }
            _ => {
                self.unsent.insert(read.op.clone(), (read.clone(), ticket));
                false
            }
        }
    }

    /// The request has ended, and had this ticket. Returns all that await it.
    #[inline]
    pub fn end(&mut self, id: u64, ticket: Ticket) -> SmallVec<[Ticket; 1]> {
        let Some(sharers) = self.sharers.remove(&id) else { return smallvec![ticket] };
        sharers.iter().for_each(|(id, _)| _ = self.requests.remove(id));
        sharers.into_iter().map(|it| it.1).collect()
    }

    /// Nobody waits for this read any more. Returns its request, unless others await that.
    pub fn leave(&mut self, id: u64) -> Option<u64> {
        let request = self.requests.remove(&id).unwrap_or(id);
        if let Some(sharers) = self.sharers.get_mut(&request) {
            sharers.retain(|it| it.0 != id);
            if !sharers.is_empty() {
                return None;
            }
            self.sharers.remove(&request);
        }
        Some(request)
    }

    pub fn check_invariants(&self, is_open: impl Fn(u64) -> bool) {
        assert!(self.sharers.keys().all(|&id| is_open(id)));
        let awaits = |id, request| self.sharers[request].iter().any(|it| it.0 == id);
        assert!(self.requests.iter().all(|(&id, request)| awaits(id, request)));
    }
}

/// Whether the read only looks, and gives the same at one time however often it is asked.
fn has_one_answer(read: &Read) -> bool {
    let Ok((Op::Command(args), _)) = &Op::decode(read.op.clone()) else { return false };
    let looks = |it: &keyspace::Command| {
        it.access == Access::Read
            && !it.draws
            && !matches!(it.group, Group::Scripting | Group::PubSub)
    };
    args.first().and_then(|it| keyspace::lookup(it)).is_some_and(looks)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use wire::Time;

    use super::*;
    use crate::shards::Purpose;

    fn ticket(client: u64) -> Ticket {
        Ticket::Command { client, number: 0, purpose: Purpose::Part(0) }
    }

    /// Whether the read with this id, of the client with that number, shares a request.
    fn join(sharing: &mut Sharing, id: u64, (command, time, taken): (&str, u64, u64)) -> bool {
        let args = command.split(' ').map(|it| Bytes::from(it.to_owned())).collect();
        let op = Op::Command(args).encode_in(cluster::Database::ZERO, resp::Protocol::Resp2);
        let read =
            Read { id, client: id, op, as_of: Some(Time::from_nanos(time)), ..Read::default() };
        sharing.join((&read, ticket(id)), taken, |_| true)
    }

    #[test]
    fn only_the_same_look_at_the_same_time_shares_a_request_and_only_until_that_leaves() {
        let shares = |first, second| {
            let sharing = &mut Sharing::default();
            !join(sharing, 1, (first, 5, 0)) && join(sharing, 2, second)
        };
        assert!(shares("GET a", ("GET a", 5, 0)));
        for other in [("GET b", 5, 0), ("GET a", 6, 0), ("GET a", 5, 1)] {
            assert!(!shares("GET a", other), "{other:?}");
        }
        for command in ["SRANDMEMBER a", "LPOP a", "EVAL_RO x 0"] {
            assert!(!shares(command, (command, 5, 0)), "{command}");
        }
    }

    #[test]
    fn a_request_lasts_for_as_long_as_any_read_awaits_it() {
        let three = || {
            let mut sharing = Sharing::default();
            (1..=3).for_each(|id| _ = join(&mut sharing, id, ("GET a", 5, 0)));
            sharing
        };
        let mut sharing = three();
        assert_eq!(sharing.leave(1), None);
        assert_eq!(sharing.end(1, ticket(1))[..], [ticket(2), ticket(3)]);
        sharing.check_invariants(|_| false);
        let mut sharing = three();
        assert_eq!([3, 1, 2].map(|id| sharing.leave(id)), [None, None, Some(1)]);
    }
}
