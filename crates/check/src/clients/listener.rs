//! Receiving a pipeline's replies, with proof of how long each took.
//!
//! A client's own clock readings only bound a wait from above, since its thread may run late. So in a long wait
//! it looks at its socket again and again, and records the last time at which that was still empty.

use std::io;
use std::time::Duration;

use lab::Client;
use resp::Reply;

use crate::judge::timing::ANSWER_LIMIT;
use crate::record::{Micros, Recorder, Silence};

/// The looks are this share of the whole wait apart.
const LOOK_ONE_IN: Micros = 100;

pub(super) struct Listener<'a> {
    socket: &'a mut Client,
    recorder: &'a Recorder,
    /// It gives up after a silence of this length.
    patience: Duration,
    flushed: Micros,
    silences: Vec<Silence>,
}

impl<'a> Listener<'a> {
    /// Call it once the pipeline has been sent.
    pub fn new(socket: &'a mut Client, recorder: &'a Recorder, patience: Duration) -> Listener<'a> {
        Listener { socket, recorder, patience, flushed: recorder.now(), silences: Vec::new() }
    }

    /// The next reply, which belongs to the call at this place.
    pub fn receive(&mut self, call: usize) -> io::Result<Reply> {
        let from = self.recorder.now();
        let mut silence = Silence { call, flushed: self.flushed, from, until: from };
        let outcome = self.wait(&mut silence);
        self.silences.extend((silence.until > from).then_some(silence));
        outcome?;
        self.socket.set_timeout(self.patience)?;
        self.socket.receive()
    }

    fn wait(&mut self, silence: &mut Silence) -> io::Result<()> {
        let mut looked = silence.from;
        while Duration::from_micros(silence.until - silence.from) < self.patience {
            let age = looked - self.flushed;
            let gap = ANSWER_LIMIT.saturating_sub(age).max(age / LOOK_ONE_IN);
            self.socket.set_timeout(Duration::from_micros(gap))?;
            if self.socket.wait_for_reply()? {
                return Ok(());
            }
            silence.until = std::mem::replace(&mut looked, self.recorder.now());
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    pub fn into_silences(self) -> Vec<Silence> {
        self.silences
    }
}
