//! This crate's tests are one program, so that they are linked once and run side by side.

mod checkpoints;
mod crashes;
mod folder;
mod history;
