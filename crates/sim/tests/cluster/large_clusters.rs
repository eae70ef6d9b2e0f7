//! What a node sends must not grow with its cluster.

use waybill_sim::dice::Dice;
use waybill_sim::seeds::sweep;
use waybill_sim::system::counts::Count;
use waybill_sim::system::{Crash, Feature, Features, Plan, World, adversary, restorer};

use super::script::{Script, millis};

fn one_region(shards: usize) -> Plan {
    Plan { batch_interval: millis(8), ..Plan::new(shards, 1) }
}

/// A cluster whose start is over, and the maps that it has sent in that.
fn start(plan: Plan) -> (World, Count) {
    let mut world = World::new(plan, 1);
    world.begin_counting();
    world.wait_until_whole().unwrap();
    world.run_for(millis(3000)).unwrap();
    let maps = world.end_counting().by_kind(|_| true)["MapExchange"];
    (world, maps)
}

#[test]
fn an_idle_node_sends_no_more_in_a_cluster_of_twice_the_size() {
    let [few, many] = [26, 52].map(|shards| {
        let mut world = start(one_region(shards)).0;
        world.begin_counting();
        world.run_for(millis(3000)).unwrap();
        let Count { packets, bytes, .. } = world.end_counting().total(|_| true);
        [packets, bytes].map(|it| it / shards as u64)
    });
    assert!((0..2).all(|it| many[it] * 10 <= few[it] * 11), "{few:?}, {many:?}");
}

#[test]
fn a_large_cluster_starts_with_under_half_of_the_bytes_of_whole_maps() {
    let [brief, whole] =
        [None, Some(usize::MAX)].map(|few_shards| start(Plan { few_shards, ..one_region(32) }).1);
    println!("{brief:?}, {whole:?}");
    assert!(brief.bytes * 2 < whole.bytes);
}

#[test]
fn a_shard_of_a_large_cluster_restarts_beside_a_dead_one() {
    let mut script = Script::new(one_region(20));
    script.wait(3000);
    [3, 7].into_iter().for_each(|node| script.crash(node, Crash::PowerLoss));
    script.start(3);
    let serves = |world: &World| world.replicas().any(|(shard, it)| shard == 3 && it.is_serving());
    assert!(script.run_until(millis(9000), serves).unwrap());
}

#[test]
fn brief_maps_keep_one_owner_through_moves_restores_and_dead_shards() {
    let features: Features = [Feature::BriefMaps, Feature::Resizing, Feature::Restores].into();
    let run = |seed| {
        restorer::outages::play(Dice::new(seed), false, |plan| plan.few_shards = Some(0))?;
        adversary::run_with(seed, None, false, features)
    };
    if let Err((seed, violation)) = sweep(0..4, crate::threads(), run, drop) {
        panic!("seed {seed} breaks {violation}");
    }
}
