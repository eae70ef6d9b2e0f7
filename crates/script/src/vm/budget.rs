//! The work that a call may still do.
//!
//! The host's meter has the last word. Asking it at every step would be slow, so the budget counts
//! on the interpreter's own meter, and settles with the host around each command and at the end.

use std::cell::{Cell, RefCell};

use super::meter::Meter;
use crate::{Host, Stopped};

/// Larger amounts are cut to these, so that no sum overflows.
const ALLOWED_MAX: usize = 1 << 60;
const CHARGE_MAX: usize = 1 << 50;

pub struct Budget<'a> {
    host: RefCell<&'a mut dyn Host>,
    pub meter: &'static Meter,
    pub memory_max: usize,
    /// The bytes that Rust code holds for the call, outside the arena. They count toward `memory_max`.
    pub held: Cell<usize>,
    /// What the meter showed when the host was last told.
    settled: Cell<i64>,
}

impl<'a> Budget<'a> {
    pub fn new(host: &'a mut dyn Host) -> Budget<'a> {
        let allowed = host.charge(0);
        let meter = Meter::of_this_thread();
        meter.level.set(host.level().0);
        let memory_max = host.memory_max();
        let budget = Budget {
            host: RefCell::new(host),
            meter,
            memory_max,
            held: Cell::new(0),
            settled: Cell::new(0),
        };
        budget.allow(allowed);
        budget
    }

    /// Once this has failed, it always does.
    #[inline]
    pub fn charge(&self, work: usize) -> Result<(), Stopped> {
        let left = self.meter.left.get() - work.min(CHARGE_MAX) as i64;
        self.meter.left.set(left);
        if left < 0 { Err(Stopped) } else { Ok(()) }
    }

    /// Ends the call, whatever work is left. The host is charged only for what was done.
    pub fn stop(&self) {
        let unused = (self.meter.left.get() + 1).max(0);
        self.meter.left.update(|left| left - unused);
        self.settled.update(|settled| settled - unused);
    }

    pub fn with_host<R>(&self, ask: impl FnOnce(&mut dyn Host) -> R) -> Result<R, Stopped> {
        self.settle()?;
        let answer = ask(*self.host.borrow_mut());
        self.settle().map(|()| answer)
    }

    pub fn settle(&self) -> Result<(), Stopped> {
        let left = self.meter.left.get();
        let allowed = self.host.borrow_mut().charge((self.settled.get() - left) as usize);
        self.allow(allowed.filter(|_| left >= 0));
        self.charge(0)
    }

    fn allow(&self, work: Option<usize>) {
        let left = work.map_or(-1, |work| work.min(ALLOWED_MAX) as i64);
        self.meter.left.set(left);
        self.settled.set(left);
    }
}
