//! The cluster file.

#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(config) = cluster::Config::parse(text) {
        config.node_ids().for_each(|node| drop(config.nearest_lanes(node)));
        config.shard_ids().for_each(|shard| drop(config.founding_slots(shard)));
    }
});
