//! Lets a caller that has a clock notice a script which is taking very long.

use std::cell::RefCell;

use crate::Sha;

pub trait Watchdog {
    /// A script is about to run on this thread.
    fn begin(&mut self, script: Sha);

    /// Asked every few hundred steps. `true` stops the script as if it had run out of work.
    ///
    /// A replica must never say so, since its peers would not stop at the same point. It is for a
    /// tool that makes one state, from which all replicas then start again.
    fn must_stop(&mut self) -> bool;
}

thread_local! {
    static WATCHDOG: RefCell<Option<Box<dyn Watchdog>>> = const { RefCell::new(None) };
}

/// Sets the watchdog of the scripts that run on this thread.
pub fn set_watchdog(watchdog: Option<Box<dyn Watchdog>>) {
    WATCHDOG.set(watchdog);
}

pub(crate) fn begin(script: Sha) {
    WATCHDOG.with_borrow_mut(|watchdog| watchdog.as_mut().map(|it| it.begin(script)));
}

pub(crate) fn must_stop() -> bool {
    WATCHDOG.with_borrow_mut(|watchdog| watchdog.as_mut().is_some_and(|it| it.must_stop()))
}
