//! Moves envelopes that did not come with a heartbeat.
//!
//! An envelope is valid whoever brings it, so no safety rule is involved. `liveness/repair.rs`
//! decides what to ask for, and `liveness/fetch_server.rs` what to send.

use bytes::Bytes;

use crate::Error;
use crate::envelope::Position;
use crate::liveness::fetch_server::Delivery;
use crate::message::{Body, Chunk, Fetch};
use crate::order::Order;
use crate::record::TermRecord;
use crate::status::Event;

impl Order {
    pub(crate) fn advance_fetches(&mut self) {
        for lane in 0..self.config.replicas {
            self.hold_early(lane);
            let (mut repair, mut alarm) = (self.repair.lane(lane), self.alarm);
            let fetches = repair.review(self, lane, &mut alarm);
            self.repair.set_lane(lane, repair);
            self.alarm = alarm;
            for (source, fetch) in fetches.into_iter().flatten() {
                self.send(source, Body::Fetch(fetch));
            }
        }
        let was_stranded = self.repair.is_stranded();
        self.repair.review_stranding(self.now.mono);
        if self.repair.is_stranded() && !was_stranded {
            self.emit(Event::NeedsCheckpoint);
        }
        self.serve_fetches();
    }

    fn serve_fetches(&mut self) {
        while let Some(Delivery { to, chunk, records }) =
            self.fetch_server.poll(self.now.mono, &self.config, &self.lanes, &self.peers)
        {
            self.post(self.pack(Some(to), Some(Body::Chunk(chunk)), records));
        }
        if let Some(due) = self.fetch_server.next_due() {
            self.alarm.set(due);
        }
    }

    /// Notes that the lane's owner is sending the lane's next envelopes in chunks, so that they are
    /// not fetched as well.
    pub(crate) fn expect_chunks(&mut self, lane: usize, after: Position) {
        let mut repair = self.repair.lane(lane);
        repair.expect_chunks(self, lane, after);
        self.repair.set_lane(lane, repair);
    }

    pub(crate) fn handle_chunk(
        &mut self,
        source: usize,
        chunk: &Chunk,
        records: &[Bytes],
    ) -> Result<(), Error> {
        let lane = chunk.lane as usize;
        let before = self.lanes[lane].frontier();
        let assembled = chunk.piece.as_ref().and_then(|piece| self.lanes[lane].add_piece(piece));
        self.learn_envelopes(records)?;
        self.learn_envelopes(assembled.as_slice())?;
        chunk.seals.iter().try_for_each(|&end| self.learn(TermRecord::sealed(lane, end)))?;
        let mut repair = self.repair.lane(lane);
        repair.note_chunk(self, source, chunk, before);
        self.repair.set_lane(lane, repair);
        Ok(())
    }

    pub(crate) fn handle_fetch(&mut self, peer: usize, fetch: Fetch) {
        // A request that takes a detour arrives once by each path, and must be served only once.
        let latest = &mut self.peers[peer].fetch_ids[fetch.lane as usize];
        if fetch.id > *latest {
            *latest = fetch.id;
            self.fetch_server.serve(peer, fetch);
        }
    }

    /// Sends the other replicas, unasked, what they seem to lack of a lane that is being sealed.
    /// They may accept the seal only once they hold it, and asking would take another RTT.
    pub(crate) fn share_tail(&mut self, lane: usize) {
        let until = self.lanes[lane].head;
        for peer in self.config.others().filter(|&peer| peer != lane) {
            let after = self.peers[peer].ranges[lane].held;
            if after.term == until.term && after < until && self.is_present(peer) {
                self.send_unasked(peer, lane, after);
            }
        }
    }

    /// Sends `peer` what I hold of `lane` past `after`, as if it had asked for that.
    pub(crate) fn send_unasked(&mut self, peer: usize, lane: usize, after: Position) {
        self.fetch_server.send_unasked(peer, lane, after, self.lanes[lane].head);
    }
}
