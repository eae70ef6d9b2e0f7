//! A gateway's pipelines, with the replicas played by hand.

mod bunches;
mod cuts;
mod discarded_replies;
mod fences;
mod flow;
mod full_ledger;
mod grown;
mod hand_outs;
mod hang_ups;
mod holds;
mod hot_reads;
mod late_replies;
mod leaving;
mod levels;
mod long_gaps;
mod memory;
mod open_connections;
mod resends;
mod retries;
mod rig;
mod runs;
mod scripts;
mod shares;
mod timeouts;
mod turns;
mod uploads;
