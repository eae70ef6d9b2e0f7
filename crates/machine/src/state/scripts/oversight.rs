//! How an operator gets a shard past a script that ends its process, or never returns.
//!
//! No such script is known, but the interpreter is C, and every replica would meet it again at each
//! restart. So a [`Witness`] notes each call before it begins, and the operator can stop that call.
//! A second witness notes each envelope, so that any other request can be stopped with its envelope.
//!
//! A stop changes what a log means. That is safe only if no replica has finished the call, since
//! that replica may have answered it. A node starts with a new stop only if it can show that it never
//! finished the call, and no replica applies a stop before all its peers have started with it.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use cluster::ScriptCall;
use level::Lifetimes;
use script::Sha;
use timestamp::Time;

/// Remembers what the interpreter is doing, in a place that outlasts the process.
pub trait Witness: Debug + Send + Sync {
    /// A script is about to be compiled or run. A read outside the log is no numbered call.
    fn note_beginning(&self, script: Sha, call: Option<ScriptCall>);
    fn note_end(&self);
    /// The cluster's clock has not passed this time, so no earlier process has run a later call.
    fn note_clock(&self, latest: Time);
}

#[derive(Clone, Debug, Default)]
pub struct Oversight {
    /// The calls that get an error and do not run. This is the only setting on which the replicated
    /// state depends, so all replicas must have the same.
    pub stops: Vec<ScriptCall>,
    pub witness: Option<Arc<dyn Witness>>,
    /// It is told of each envelope, as of a call. So any request can be stopped as a script can.
    pub envelope_witness: Option<Arc<dyn Witness>>,
}

impl Oversight {
    pub fn witnesses(&self) -> Vec<Arc<dyn Witness>> {
        self.witness.iter().chain(&self.envelope_witness).cloned().collect()
    }

    pub(in crate::state) fn begin_envelope(&self, stamp: Time) {
        let call = Some(ScriptCall::of_envelope(stamp.nanos()));
        self.envelope_witness.iter().for_each(|it| it.note_beginning(Sha([0; 20]), call));
    }

    pub(in crate::state) fn end_envelope(&self) {
        self.envelope_witness.iter().for_each(|it| it.note_end());
    }

    #[inline]
    pub(in crate::state) fn has_stopped(&self, call: ScriptCall, lifetimes: Lifetimes) -> bool {
        self.stops.iter().any(|stop| {
            let since = call.nanos.checked_sub(stop.nanos).map(Duration::from_nanos);
            call.is_envelope() == stop.is_envelope()
                && call.number >= stop.number
                && since.is_some_and(|since| since <= lifetimes.script_stop())
        })
    }

    pub(super) fn note_beginning(&self, script: Sha, call: Option<ScriptCall>) {
        self.witness.iter().for_each(|witness| witness.note_beginning(script, call));
    }

    pub(super) fn note_end(&self) {
        self.witness.iter().for_each(|witness| witness.note_end());
    }
}
