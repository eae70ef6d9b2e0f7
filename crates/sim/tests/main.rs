//! This crate's tests are one program, so that they are linked once and run side by side.

mod bandwidth;
mod cluster;
mod former_holders;
mod foundings;
mod head_starts;
mod link;
#[cfg(feature = "mutations")]
mod mutations;
mod ordering;
mod replacing;
mod scripts;
mod stragglers;
