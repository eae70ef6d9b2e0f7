//! The work that a call may still do.
//!
//! The host's meter has the last word. Asking it at every step would be slow, so the budget counts
//! for itself, and settles with the host around each command and at the end.

use std::cell::{Cell, RefCell};

use crate::{Host, Stopped};

pub struct Budget<'a> {
    host: RefCell<&'a mut dyn Host>,
    /// The work that the host allowed when it was last asked, and how much of that has been done.
    allowed: Cell<usize>,
    spent: Cell<usize>,
    is_stopped: Cell<bool>,
}

impl<'a> Budget<'a> {
    pub fn new(host: &'a mut dyn Host) -> Budget<'a> {
        let allowed = host.charge(0);
        Budget {
            host: RefCell::new(host),
            allowed: Cell::new(allowed.unwrap_or(0)),
            spent: Cell::new(0),
            is_stopped: Cell::new(allowed.is_none()),
        }
    }

    /// Once this has failed, it always does.
    #[inline]
    pub fn charge(&self, work: usize) -> Result<(), Stopped> {
        self.spent.set(self.spent.get().saturating_add(work));
        if self.spent.get() > self.allowed.get() {
            self.stop();
        }
        if self.is_stopped.get() { Err(Stopped) } else { Ok(()) }
    }

    pub fn stop(&self) {
        self.is_stopped.set(true);
    }

    pub fn stop_if_overdue(&self) {
        if self.host.borrow_mut().is_overdue() {
            self.stop();
        }
    }

    pub fn with_host<R>(&self, ask: impl FnOnce(&mut dyn Host) -> R) -> Result<R, Stopped> {
        self.settle()?;
        let answer = ask(*self.host.borrow_mut());
        self.settle().map(|()| answer)
    }

    pub fn settle(&self) -> Result<(), Stopped> {
        match self.host.borrow_mut().charge(self.spent.take()) {
            Some(allowed) => self.allowed.set(allowed),
            None => self.stop(),
        }
        self.charge(0)
    }
}
