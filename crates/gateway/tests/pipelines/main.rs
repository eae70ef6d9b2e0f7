//! A gateway's pipelines, with the replicas played by hand.

mod cuts;
mod rig;
mod runs;
mod timeouts;
mod turns;
