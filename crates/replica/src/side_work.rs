//! What takes too long for the replica's own thread.
//!
//! There it would stop the heartbeats and the clock. The peers would close the lane, the gateways would look
//! for another replica, and after half a second the node would have to prove its clock anew.

use std::time::Duration;

use bytes::Bytes;
use order::{Envelope, Now, Time};
use wire::Response;

use crate::Replica;
use crate::long_reads::{LongAnswer, LongRead};
use crate::state::{Rehearsal, State, Verdict};

/// Work with all that it needs. See [`Replica::poll_side_work`].
pub struct SideWork(Task);

enum Task {
    Read(Box<LongRead>),
    Rehearsal(Box<Rehearsal>),
    Envelope(Box<State>, Time, Bytes),
}

pub struct SideResult(Done);

enum Done {
    Read(LongAnswer),
    Rehearsal(Verdict, usize),
    Envelope(Applied),
}

pub(crate) struct Applied {
    state: Box<State>,
    responses: Vec<(u64, Response)>,
}

/// The next envelope has a long script, and is applied on another thread. The replica keeps a snapshot in place
/// of its state, and to the order the envelope is unapplied until that is back. So reads of other keys go on.
#[derive(Default)]
pub(crate) struct LongEnvelope {
    unpolled: Option<Task>,
    /// Its time and lane.
    away: Option<(Time, usize)>,
    back: Option<Applied>,
    /// A peer's state has replaced the snapshot meanwhile.
    is_skipped: bool,
}

impl SideWork {
    pub fn run(self) -> SideResult {
        SideResult(match self.0 {
            Task::Read(read) => Done::Read(read.run()),
            Task::Rehearsal(rehearsal) => {
                let (verdict, work) = rehearsal.run();
                Done::Rehearsal(verdict, work)
            }
            Task::Envelope(mut state, time, payload) => {
                let responses = state.apply(time, payload);
                Done::Envelope(Applied { state, responses })
            }
        })
    }
}

impl SideResult {
    /// How long the meter says that it took.
    pub fn work(&self) -> Duration {
        Duration::from_nanos(match &self.0 {
            Done::Read(answer) => answer.reading.work,
            Done::Rehearsal(_, work) => *work,
            Done::Envelope(applied) => applied.state.last_work(),
        } as u64)
    }

    /// Whether the shard's writes have had to wait for it.
    pub fn is_envelope(&self) -> bool {
        matches!(self.0, Done::Envelope(_))
    }
}

impl LongEnvelope {
    pub fn begin(&mut self, state: &mut State, envelope: &Envelope) {
        self.away = Some((envelope.time, envelope.lane));
        let lent = Box::new(state.lend());
        self.unpolled = Some(Task::Envelope(lent, envelope.time, envelope.ops.clone()));
    }

    pub fn is_running(&self) -> bool {
        self.away.is_some() && self.back.is_none()
    }

    pub fn is_back(&self) -> bool {
        self.back.is_some()
    }

    /// Puts the state back, if the envelope has been applied to it. Returns what [`State::apply`] did.
    pub fn finish(&mut self, state: &mut State, next: &Envelope) -> Option<Vec<(u64, Response)>> {
        let applied = self.back.take()?;
        assert_eq!(self.away.take(), Some((next.time, next.lane)), "the order is final");
        state.take_back(*applied.state);
        Some(applied.responses)
    }

    pub fn note_skip(&mut self, state: &mut State) {
        self.is_skipped = self.away.is_some();
        self.end_if_skipped(state);
    }

    fn end_if_skipped(&mut self, state: &mut State) {
        if let Some(mut applied) = self.back.take_if(|_| self.is_skipped) {
            applied.state.replace(state.keyspace.clone(), state.tables.clone());
            state.take_back(*applied.state);
            *self = LongEnvelope::default();
        }
    }
}

impl Replica {
    /// Work that the caller must run away from the event loop, and whose result it must give to
    /// [`Replica::handle_side_result`]. At most three run at once.
    pub fn poll_side_work(&mut self) -> Option<SideWork> {
        let task = self.long_envelope.unpolled.take();
        let task = task.or_else(|| self.reads.poll_long().map(Task::Read));
        task.or_else(|| self.rehearsals.poll(&self.state).map(Task::Rehearsal)).map(SideWork)
    }

    pub fn handle_side_result(&mut self, now: Now, result: SideResult) {
        match result.0 {
            Done::Read(answer) => {
                let (reads, mut view) = self.reads_with_view(now);
                reads.finish_long(answer, &mut view);
                self.send_answers();
            }
            Done::Rehearsal(verdict, _) => {
                let verdict = self.status.term.map(|_| verdict);
                self.rehearsals.finish(self.order.clock(now), verdict);
                verdict.into_iter().for_each(|it| self.intake.tell(it));
            }
            Done::Envelope(applied) => {
                self.long_envelope.back = Some(applied);
                self.long_envelope.end_if_skipped(&mut self.state);
            }
        }
    }
}
