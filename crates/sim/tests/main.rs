//! This crate's tests are one program, so that they are linked once and run side by side.

mod bandwidth;
mod cluster;
mod former_holders;
mod foundings;
mod head_starts;
mod intact_disks;
mod link;
mod log_only;
mod lost_writes;
#[cfg(feature = "mutations")]
mod mutations;
mod ordering;
mod pairs;
mod replacing;
mod scripts;
mod stragglers;

/// How many threads a long sweep takes. Other tests run beside it, so it leaves them most cores.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() / 4).max(2)
}
