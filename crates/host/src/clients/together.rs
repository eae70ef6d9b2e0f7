//! Reads and writes several readers' sockets at once, while the gateway has more [`Hands`](gateway::Hands) than one.
//!
//! Only the system calls are shared out. All else is then done for each socket in turn, as it is with one thread.

use std::time::Duration;

use gateway::{ClientId, Gateway, Priority};

use super::{Client, ClientSocket, Clients, WRITE_BYTES_MAX, first_pieces};

/// So many sockets for each thread are taken together. A turn's slices are checked between such groups.
const SOCKETS_EACH: usize = 10;

impl<S: ClientSocket> Clients<S> {
    /// Begins the reads of the first sockets in the readers' line. Returns how many must now be read.
    pub(super) fn begin_reads(&mut self, gateway: &Gateway, most: usize) -> usize {
        let Some(count) = group_size(gateway, most) else { return 0 };
        let ids = self.reads.of(Priority::Reads).iter().take(count).map(|it| it.0);
        let ids = Vec::from_iter(ids.filter(|&id| gateway.wants_input(id)));
        let mut group = self.take_open(ids);
        let mut jobs = Vec::from_iter(group.iter_mut().map(|(_, it)| (&mut it.socket, ())));
        S::share(&**gateway.hands(), &mut jobs, |socket, ()| socket.begin_read());
        self.clients.extend(group);
        count
    }

    /// Writes once to the first sockets in the readers' line. Returns how many it has looked at.
    pub(super) fn begin_writes(
        &mut self,
        gateway: &mut Gateway,
        most: usize,
        clock: impl Fn() -> Duration,
    ) -> usize {
        let Some(count) = group_size(gateway, most) else { return 0 };
        let is_simple = |&id: &ClientId| {
            !gateway.awaits_end_of_pipeline(id)
                && gateway.unwritten_bytes(id) <= WRITE_BYTES_MAX / SOCKETS_EACH
                && self.clients.get(&id).is_some_and(|it| it.delivery.write_limit() == u64::MAX)
        };
        let ids = self.writes.of(Priority::Reads).iter().take(count).map(|it| it.0);
        let ids = Vec::from_iter(ids.filter(is_simple));
        let mut group = self.take_open(ids);
        let mut jobs = Vec::from_iter(group.iter_mut().map(|(id, it)| {
            let job =
                (first_pieces(gateway, *id, WRITE_BYTES_MAX), Ok(()), *id, it.socket.written());
            (&mut it.socket, job)
        }));
        S::share(&**gateway.hands(), &mut jobs, |socket, job| job.1 = socket.write(&job.0));
        let outcomes = Vec::from_iter(jobs.into_iter().map(|(socket, (_, result, id, before))| {
            (id, (socket.written() - before) as usize, result)
        }));
        self.clients.extend(group);
        let now = clock();
        for (id, written, result) in outcomes {
            gateway.handle_written(now, id, written);
            if result.is_err() {
                self.abort(now, gateway, id);
            }
        }
        count
    }

    fn take_open(&mut self, mut ids: Vec<ClientId>) -> Vec<(ClientId, Box<Client<S>>)> {
        ids.retain(|id| self.clients.get(id).is_some_and(|it| it.closing.is_none()));
        ids.iter().filter_map(|id| self.clients.remove_entry(id)).collect()
    }
}

fn group_size(gateway: &Gateway, most: usize) -> Option<usize> {
    let threads = gateway.hands().count();
    (threads > 1 && most > threads).then(|| most.min(threads * SOCKETS_EACH))
}
