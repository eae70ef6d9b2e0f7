//! How many bytes of envelopes may go with one heartbeat. The rest follow in chunks.
//!
//! A lane is silent while its heartbeat crosses the link. On a narrow one, a burst of writes would get
//! it sealed, and then each lane to which the gateway sent the burst again. So the room is small in
//! each new term, until a larger burst has reached the peers within their patience.
//!
//! Chunks travel on TCP, which may be too slow to show that if it loses packets. So there is also room
//! for what the lane has lately written in 50 ms, since gateways send no more than commits.
//! Where links lose much though they are not full, a burst would wait for TCP every time, so the room is whole.

use std::time::Duration;

use super::view::View;
use crate::record::Position;

/// This crosses a link of 100 kB/s before anyone is suspected.
const LEAST_BYTES: usize = 12 << 10;
/// The load counts with this part of what was written in the last one or two periods.
const PERIOD: Duration = Duration::from_millis(500);
const PARTS: usize = 20;
/// Heartbeats in every short tick take about this much of a link in one period.
const HEARTBEAT_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct HeartbeatRoom {
    term: u64,
    /// The room that a burst has earned in that term.
    proved: usize,
    probe: Option<Probe>,
    period: u128,
    /// In this period and the one before.
    written: [usize; 2],
}

/// A burst that is on its way, and would earn more room.
struct Probe {
    last: Position,
    earns: usize,
    sent: Duration,
    /// One bit for each peer that has got it in time.
    prompt: u32,
}

impl HeartbeatRoom {
    /// The room in a heartbeat for which so many bytes have been written, up to the lane's head.
    pub fn take(&mut self, view: &View, bytes: usize) -> usize {
        let (now, last) = (view.now.mono, view.lanes[view.config.me].head);
        if std::mem::replace(&mut self.term, last.term) != last.term {
            (self.proved, self.probe) = (0, None);
        }
        self.review_probe(view);
        let earns = (bytes + bytes / 2).min(view.config.heartbeat_bytes);
        if earns > self.proved.max(LEAST_BYTES) {
            self.probe.get_or_insert(Probe { last, earns, sent: now, prompt: 0 });
        }
        let period = now.as_nanos() / PERIOD.as_nanos();
        self.written = match period.saturating_sub(std::mem::replace(&mut self.period, period)) {
            0 => self.written,
            1 => [0, self.written[0]],
            _ => [0, 0],
        };
        let load = (self.written[0] + self.written[1]) / PARTS;
        self.written[0] += bytes;
        // As with a probe, one peer does not count.
        if view.config.others().filter(|&peer| view.links[peer].is_lossy).count() > 1 {
            return view.config.heartbeat_bytes;
        }
        load.max(self.proved).max(LEAST_BYTES).min(view.config.heartbeat_bytes)
    }

    /// Whether the lane's envelopes take less of a link than its heartbeats can.
    pub fn has_light_load(&self) -> bool {
        self.written.iter().all(|&bytes| bytes < HEARTBEAT_BYTES)
    }

    /// One slow peer does not count, since it cannot get the lane sealed by itself.
    fn review_probe(&mut self, view: &View) {
        let Some(probe) = &mut self.probe else { return };
        let mut is_open = false;
        for peer in view.config.others() {
            let rtt = view.links[peer].route_rtt().unwrap_or_default();
            let is_in_time = view.now.mono <= probe.sent + rtt + view.network.last_patience();
            let has_it = view.gossip[peer].ranges[view.config.me].held >= probe.last;
            probe.prompt |= u32::from(is_in_time && has_it) << peer;
            is_open |= is_in_time;
        }
        let is_proved = probe.prompt.count_ones() as usize >= (view.config.replicas.max(3) - 2);
        if is_proved {
            self.proved = probe.earns;
        }
        self.probe.take_if(|_| is_proved || !is_open);
    }
}
