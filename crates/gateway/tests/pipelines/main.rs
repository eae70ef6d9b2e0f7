//! A gateway's pipelines, with the replicas played by hand.

mod cuts;
mod hot_reads;
mod rig;
mod runs;
mod timeouts;
mod turns;
