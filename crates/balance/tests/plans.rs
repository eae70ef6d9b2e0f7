use cluster::{Database, SLOTS, ShardId, SlotSet, founding_slots};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use waybill_balance::{Limit, Plan, Refusal, Shard, plan};

const GIB: u64 = 1 << 30;

/// A cluster as it was founded, with 64 KiB in each slot of database 0, and some added shards.
fn cluster(founding: usize, added: usize) -> Vec<Shard> {
    let shard = |id| Shard {
        id,
        slots: founding_slots(id, founding),
        max_bytes: 8 * GIB,
        ..Shard::default()
    };
    let mut shards = Vec::from_iter(ShardId::all(founding + added).map(shard));
    (0..SLOTS as u16).for_each(|slot| put(&mut shards, slot, 64 << 10, 0.0));
    shards
}

fn put(shards: &mut [Shard], slot: u16, bytes: u64, load: f64) {
    let shard = shards.iter_mut().find(|shard| shard.slots.contains(slot)).unwrap();
    *shard.slot_bytes.entry(slot).or_default() += bytes;
    shard.used_bytes += bytes;
    shard.slot_loads.extend((load > 0.0).then_some((slot, load)));
    shard.load += load;
}

/// Plans, checks what holds of every plan, and carries it out.
fn rebalance(shards: &mut [Shard]) -> Result<Plan, Refusal> {
    isolate(shards, None)
}

fn isolate(shards: &mut [Shard], slot: Option<u16>) -> Result<Plan, Refusal> {
    let plan = plan(shards, slot)?;
    for shard in &*shards {
        let taken: u64 = plan.moves.iter().filter(|it| it.to == shard.id).map(|it| it.bytes).sum();
        assert!(taken == 0 || shard.used_bytes + taken <= shard.max_bytes / 10 * 9);
    }
    for it in &plan.moves {
        let from = &mut shards[it.from];
        assert!(it.slots.is_subset(&from.slots) && it.from != it.to);
        from.slots = from.slots.difference(&it.slots);
        let bytes =
            Vec::from_iter(from.slot_bytes.extract_if(.., |&slot, _| it.slots.contains(slot)));
        let loads =
            Vec::from_iter(from.slot_loads.extract_if(.., |&slot, _| it.slots.contains(slot)));
        (from.used_bytes, from.load) = (from.used_bytes - it.bytes, from.load - it.load);
        let to = &mut shards[it.to];
        to.slots = to.slots.union(&it.slots);
        to.slot_bytes.extend(bytes);
        to.slot_loads.extend(loads);
        (to.used_bytes, to.load) = (to.used_bytes + it.bytes, to.load + it.load);
    }
    assert!(shards.iter().all(|shard| !shard.is_draining || shard.slots.is_empty()));
    for database in Database::all().skip(1) {
        assert!(shards.iter().any(|shard| SlotSet::from(database.slots()).is_subset(&shard.slots)));
    }
    Ok(plan)
}

fn assert_even(shards: &[Shard]) {
    let sizes = Vec::from_iter(shards.iter().filter(|it| !it.is_draining).map(|it| it.used_bytes));
    let mean = sizes.iter().sum::<u64>() / sizes.len() as u64;
    assert!(sizes.iter().all(|size| size.abs_diff(mean) <= mean / 20), "{sizes:?}");
}

#[test]
fn growing_and_shrinking_take_few_moves_and_end_even() {
    let mut shards = cluster(4, 4);
    let moves = rebalance(&mut shards).unwrap().moves;
    assert_eq!(moves.len(), 4, "{moves:?}");
    assert!(moves.iter().all(|it| it.slots.ranges().count() == 1), "{moves:?}");
    assert_even(&shards);
    assert_eq!(rebalance(&mut shards), Ok(Plan::default()));

    shards[2..].iter_mut().for_each(|shard| shard.is_draining = true);
    assert!(rebalance(&mut shards).unwrap().moves.len() <= 12);
    assert_even(&shards);
}

#[test]
fn one_more_shard_among_many_gets_its_share() {
    let mut shards = cluster(60, 1);
    rebalance(&mut shards).unwrap();
    assert_even(&shards);
}

#[test]
fn a_very_hot_slot_gets_a_shard_to_itself_and_keeps_it() {
    let mut shards = cluster(4, 1);
    put(&mut shards, 100, 0, 50_000.0);
    let alone = vec![(SlotSet::from(100..101), ShardId(4))];
    assert_eq!(rebalance(&mut shards).unwrap().alone, alone);
    assert_eq!(shards[4].slots, alone[0].0);
    assert_eq!(rebalance(&mut shards), Ok(Plan { moves: Vec::new(), alone }));
}

#[test]
fn a_slot_that_the_operator_isolates_keeps_its_shard_for_as_long_as_it_is_busy() {
    let mut shards = cluster(4, 0);
    shards.iter_mut().for_each(|shard| shard.load = 10_000.0);
    put(&mut shards, 100, 0, 12_000.0);
    assert_eq!(plan(&shards, None).unwrap().alone, []);
    let alone = vec![(SlotSet::from(100..101), ShardId(0))];
    assert_eq!(isolate(&mut shards, Some(100)).unwrap().alone, alone);
    assert_eq!(shards[0].slots, alone[0].0);
    for slot in [None, Some(100)] {
        assert_eq!(
            isolate(&mut shards, slot),
            Ok(Plan { moves: Vec::new(), alone: alone.clone() })
        );
    }
    (shards[0].load, shards[0].slot_loads) = Default::default();
    assert_eq!(rebalance(&mut shards).unwrap().alone, []);
    assert!(shards[0].slots.len() > SLOTS / 5);
}

#[test]
fn a_slot_is_isolated_only_if_the_rest_has_somewhere_to_go() {
    let mut shards = cluster(2, 0);
    shards.iter_mut().for_each(|shard| shard.max_bytes = GIB);
    for shards in [shards, cluster(1, 0)] {
        assert!(matches!(plan(&shards, Some(100)), Err(Refusal::NoShardToSpare { .. })));
    }
    assert_eq!(plan(&cluster(2, 0), Some(u16::MAX)), Err(Refusal::NoSuchSlot(u16::MAX)));
}

#[test]
fn two_hot_slots_are_parted_but_a_light_load_moves_nothing() {
    for (load, is_parted) in [(20_000.0, true), (20.0, false)] {
        let mut shards = cluster(2, 0);
        [100, 101].into_iter().for_each(|slot| put(&mut shards, slot, 0, load));
        assert_eq!(rebalance(&mut shards).unwrap().moves.is_empty(), !is_parted);
        assert_eq!(shards[0].slots.contains(100) != shards[0].slots.contains(101), is_parted);
    }
}

#[test]
fn a_refusal_names_the_disks_if_they_are_the_limit() {
    let mut shards = cluster(3, 0);
    shards[2].is_draining = true;
    shards.iter_mut().for_each(|shard| shard.max_bytes = GIB / 2);
    for (on_disks, words) in [(0, [true, false]), (1, [true, true]), (2, [false, true])] {
        shards[..on_disks].iter_mut().for_each(|shard| shard.limit = Limit::Disks);
        let why = plan(&shards, None).unwrap_err().to_string();
        assert_eq!(["max_memory", "disks"].map(|it| why.contains(it)), words, "{why}");
    }
}

#[test]
fn a_plan_that_does_not_fit_is_refused_with_the_reason() {
    let mut shards = cluster(3, 0);
    shards[2].is_draining = true;
    shards.iter_mut().for_each(|shard| shard.max_bytes = GIB / 2);
    assert!(matches!(plan(&shards, None), Err(Refusal::TooMuchData { .. })));

    shards.iter_mut().for_each(|shard| shard.max_bytes = 2 * GIB);
    put(&mut shards, Database::new(3).unwrap().slots().start + 7, 3 * GIB / 2, 0.0);
    let why = plan(&shards, None).unwrap_err().to_string();
    assert!(why.contains("database 3 of shard 2 holds 1.5 GiB"), "{why}");
}

#[test]
fn random_clusters_are_drained_within_memory_and_come_to_rest() {
    for seed in 0..40 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut shards = cluster(dice.random_range(1..9), dice.random_range(0..5));
        for _ in 0..dice.random_range(0..12) {
            let (bytes, load) = (dice.random_range(0..GIB / 4), dice.random_range(0.0..30_000.0));
            put(&mut shards, dice.random_range(0..cluster::ALL_SLOTS as u16), bytes, load);
        }
        let is_tight = seed % 4 == 0;
        for shard in &mut shards {
            shard.is_draining = shard.id.0 > 0 && dice.random_bool(0.3);
            shard.max_bytes = if is_tight { GIB } else { 8 * GIB };
        }
        match rebalance(&mut shards) {
            Ok(_) => {
                rebalance(&mut shards).unwrap();
                let moves = rebalance(&mut shards).unwrap().moves;
                assert!(moves.is_empty(), "seed {seed}: {moves:?}");
            }
            Err(refusal) => assert!(is_tight, "seed {seed}: {refusal}"),
        }
    }
}

#[test]
fn a_move_that_its_taker_cannot_hold_at_once_is_made_in_parts() {
    let mut shards = cluster(2, 0);
    (shards[0].largest_move, shards[1].is_draining) = (Some(GIB / 8), true);
    put(&mut shards, 9000, GIB / 4, 0.0);
    let plan = rebalance(&mut shards).unwrap();
    assert!(plan.moves.iter().all(|it| it.bytes <= GIB / 8 || it.slots.len() == 1));
    assert!(plan.moves.len() <= 6 && shards[1].slots.is_empty());
}
