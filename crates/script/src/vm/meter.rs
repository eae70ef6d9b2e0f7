//! The counter that Lua's C code and the library both charge, and the way out of Lua when it runs out.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr;

use level::LuaPrices;

use crate::Stopped;

/// `struct wb_meter` of `lua/waybill.h`. Each thread has one.
#[repr(C)]
pub struct Meter {
    /// The work that may still be done. It is negative once the script must stop.
    pub left: Cell<i64>,
    exit: Cell<*mut c_void>,
    /// The number of the level whose prices the call pays.
    pub level: Cell<u32>,
}

unsafe extern "C-unwind" {
    safe fn wb_this_meter() -> *const Meter;
    fn wb_run_stoppable(
        work: unsafe extern "C-unwind" fn(*mut c_void),
        argument: *mut c_void,
    ) -> c_int;
    fn wb_stop() -> !;
}

impl Meter {
    pub fn of_this_thread() -> &'static Meter {
        // SAFETY: it lasts as long as the thread, which a reference to its cells cannot leave.
        unsafe { &*wb_this_meter() }
    }

    #[inline]
    pub fn prices(&self) -> LuaPrices {
        level::Level(self.level.get()).lua_prices()
    }

    /// Whether the innermost frame is Lua's, so that the script can be stopped at once.
    pub fn is_in_lua(&self) -> bool {
        !self.exit.get().is_null()
    }

    /// Runs an operation of Lua's, and leaves it wherever it is when the work runs out.
    ///
    /// # Safety
    /// `operation` owns nothing, and raises no ordinary error. If it is stopped, the state is not
    /// used again.
    pub unsafe fn in_lua<F: Fn() -> R + Copy, R: Copy>(&self, operation: F) -> Result<R, Stopped> {
        unsafe extern "C-unwind" fn call<F: Fn() -> R, R>(pair: *mut c_void) {
            // SAFETY: this is the pair from below.
            let (operation, result) = unsafe { &mut *pair.cast::<(F, Option<R>)>() };
            *result = Some(operation());
        }
        let mut pair = (operation, None::<R>);
        // SAFETY: a jump skips only `call` and `operation`, which own nothing.
        unsafe { wb_run_stoppable(call::<F, R>, (&raw mut pair).cast()) };
        pair.1.ok_or(Stopped)
    }

    /// Runs Rust code that Lua has called. It is never jumped over, and must look at the meter itself.
    pub fn in_rust<R>(&self, work: impl FnOnce() -> R) -> R {
        let exit = self.exit.replace(ptr::null_mut());
        let result = work();
        self.exit.set(exit);
        result
    }

    /// Makes the innermost [`Meter::in_lua`] fail.
    ///
    /// # Safety
    /// Lua has called the caller, whose frame owns nothing.
    pub unsafe fn stop(&self) -> ! {
        // SAFETY: as the caller promises.
        unsafe { wb_stop() }
    }
}
