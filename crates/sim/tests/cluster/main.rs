//! The whole cluster in the simulator: a bounded number of seeds, scripts for single promises,
//! proof that the judge can say no, and garbage at every door.

mod clocks;
mod features;
mod follow_ups;
mod full_shards;
mod garbage;
mod hand_overs;
mod healing;
mod in_doubt;
mod large_write;
mod late_takes;
mod late_write;
mod moves;
mod old_disks;
mod overload;
mod overtaken_fetch;
mod owners;
mod packets;
mod pipelines;
mod planted;
mod promises;
mod pubsub;
mod read_load;
mod redirects;
mod regressions;
mod resized_feeds;
mod scene;
mod script;
mod script_behind_oom;
mod seeds;
mod shrinking;
mod streams;
mod subscribers;
mod suspensions;
mod timekeeping;
mod uploads;
