//! The event loop: which part of a node runs when, on which thread, and how long each thread sleeps.
//!
//! Nothing here waits or reads a clock. A real thread does each step as it is told, and a simulated one comes back for
//! the next when the last has been paid for.
//!
//! ```text
//! turn      the stages of one part's turn
//! shift     the loop in which one thread gives turns to some parts, and sleeps between them
//! pace      how long it rests, on a machine that it shares
//! staffing  whether the parts share a thread
//! ```

mod pace;
mod shift;
mod staffing;
mod turn;

pub use pace::{Circumstances, Pace};
pub use shift::{Shift, Sleep, Step, Watch};
pub use staffing::{Sample, Staffing, long_work};
pub use turn::{PAUSE, Part, Progress, SLICE, Turns, Wish};
