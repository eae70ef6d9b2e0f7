//! Seeds with features: those that they draw by default, and those with which they once failed.

use waybill_sim::seeds::sweep;
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::features::Coverage;
use waybill_sim::system::{Feature, Features};

#[test]
fn default_seeds_draw_each_feature_alone_and_with_each_other_and_all_at_once() {
    let draws = Vec::from_iter((0..1000).map(Features::draw));
    assert!(draws.contains(&Features::NONE) && draws.contains(&Feature::drawn().collect()));
    for first in Feature::drawn() {
        assert!(draws.contains(&[first].into()), "{first} is never alone");
        for second in Feature::drawn() {
            let both = draws.iter().filter(|it| it.contains(first) && it.contains(second)).count();
            assert!(both >= 100, "only {both} seeds have {first} and {second}");
        }
    }
}

#[test]
fn default_seeds_exercise_every_feature_and_break_no_promise() {
    let mut coverage = Coverage::default();
    let run = |seed| {
        let drawn = Features::draw(seed);
        adversary::run_with(seed, None, false, drawn).map(|(_, exercised)| (drawn, exercised))
    };
    // A few seeds take most of the time, so none of them should wait for a thread.
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    if let Err((seed, violation)) = sweep(0..40, threads, run, |it| coverage.add(it.0, it.1)) {
        panic!("seed {seed} ({:?}) breaks {violation}", Features::draw(seed));
    }
    assert_eq!(coverage.missed(), [], "\n{coverage}");
}

/// Any change to the code sends a seed down another path, so each cause also has a scripted scene.
#[test]
fn seeds_that_once_failed_pass() {
    use Feature::*;
    use Weather::*;

    let early = || Feature::all().filter(|&it| it <= Refusals);
    let mixed: &[Feature] = &[Moves, Scripts, Sets, Uploads];
    let seeds: &[(u64, Option<Weather>, &[Feature])] = &[
        // A stale read.
        (403_679, None, &[]),
        (785_230_039, None, &[Database]),
        // A hole in a pipeline.
        (7040, Some(Stormy), &[Uploads]),
        // A command overtook one that got `MOVED`.
        (5117, Some(Rolling), &[Moves]),
        (5155, Some(Rolling), &[Moves]),
        (6167, Some(Ticking), &[Moves]),
        (7020, Some(Stormy), mixed),
        // Nodes waited for ever for voters that were far apart.
        (50_339, Some(Stormy), &[Schedulers, Clocks]),
        // A suspension stepped the calendar.
        (3_001_272, None, &Vec::from_iter(Feature::all().filter(|&it| it <= Packets))),
        (3_001_705, None, &[Redirects, Database, Sets, Streams, LargeValues, Clocks]),
        // A clock left its bounds.
        (771_000_038, None, &[]),
        (781_000_065, Some(Stormy), &[Uploads]),
        // `TRYAGAIN` with no fault.
        (7, None, &[Moves]),
        (781_220_004, None, &[Scripts, Sets]),
        (785_200_025, None, &[Scripts, Sets, Redirects]),
        // No progress.
        (96, None, &[Moves]),
        (7074, Some(Stormy), &[Scripts, Sets]),
        (780_220_043, None, &[Scripts, Sets]),
        (7028, Some(Stormy), mixed),
        (7084, Some(Stormy), mixed),
        (7112, Some(Stormy), mixed),
        (20_810, None, &[Restores, Sets, Streams, Clocks, Uploads]),
        (4_001_044, None, &Vec::from_iter(early().filter(|it| ![Moves, Sets].contains(it)))),
        // The judge or the simulated operator was wrong.
        (5_002_113, None, &[Scripts, Resizing, Uploads]),
        (10_253, None, &[Scripts, Redirects, Resizing, Database, Schedulers, Sets, Clocks]),
        (10_360, None, &[Resizing, Sets, Streams, LargeValues]),
        (20_851, None, &[Redirects, Resizing, Restores, Database, Pubsub, Schedulers, Streams]),
        (1_000_186, None, &[Moves, Scripts, Resizing, Restores, Pubsub, Sets]),
    ];
    let run = |place| {
        let (seed, weather, features) = seeds[place as usize];
        let features = Features::from_iter(features.iter().copied());
        let violation = adversary::run_with(seed, weather, false, features).err();
        Ok::<_, ()>(violation.map(|it| format!("{seed} ({weather:?}, {features:?}) breaks {it}")))
    };
    let mut failures = Vec::new();
    sweep(0..seeds.len() as u64, crate::threads(), run, |failure| failures.extend(failure))
        .unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
