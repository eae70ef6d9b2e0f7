//! Spares take seats. Each scene runs with every rule, and again without the one that it is about.

use std::ops::Range;

use host::seats::{Hindrance, Rule};
use host::storage::STUCK_AFTER;
use replica::Level;
use waybill_sim::Violation;
#[cfg(feature = "mutations")]
use waybill_sim::jitter;
use waybill_sim::system::history::Ask;
use waybill_sim::system::{Crash, Plan, Verdict, World};

use super::script::{Script, millis, write};

/// The seat of shard 0 in the second of four regions. That region's next seats are four and eight further on.
const SEAT: usize = 1;

fn plan(shards: usize, spares: usize) -> Plan {
    let mut plan = Plan { batch_interval: millis(8), retained_bytes: 512, ..Plan::new(shards, 4) };
    plan.add_spares(spares);
    plan
}

/// The spares of the region of [`SEAT`], in order of name.
fn spares<const N: usize>(world: &World) -> [usize; N] {
    std::array::from_fn(|it| world.plan().spare_stations().start + SEAT + it * world.plan().regions)
}

fn expect(holds: bool, detail: &str) -> Verdict {
    holds.then_some(()).ok_or(Violation { promise: "the scene", detail: detail.into() })
}

fn await_that(script: &mut Script, detail: &str, holds: impl Fn(&World) -> bool) -> Verdict {
    expect(script.run_until(millis(15_000), holds)?, detail)
}

fn await_holder(script: &mut Script, seat: usize, station: usize) -> Verdict {
    await_that(script, "the spare is not appointed", |it| it.holder_of(seat) == Some(station))?;
    script.run_for(millis(3000))
}

fn is_taking(station: usize) -> impl Fn(&World) -> bool {
    move |world| world.notice_of(station).is_some_and(|it| it.taking.is_some())
}

fn is_held(world: &World, station: usize, why: Hindrance) -> bool {
    world.notice_of(station).is_some_and(|it| it.held.iter().any(|held| held.why() == why))
}

fn push(script: &mut Script, items: Range<usize>) {
    let (client, tag) = (script.client(0), script.tag(0));
    let calls = script.send(client, items.map(|it| write(format!("RPUSH {tag}q i{it}"))).collect());
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
}

fn play(plan: Plan, scene: fn(&mut Script) -> Verdict) {
    let mut script = Script::new(plan);
    scene(&mut script).unwrap();
    script.end();
}

/// The scene passes, and without the rule it fails with these words under some jitter.
#[cfg_attr(not(feature = "mutations"), expect(unused_variables))]
fn needs<R: Copy + 'static>(rule: R, words: &str, plan: Plan, scene: fn(&mut Script) -> Verdict) {
    play(plan.clone(), scene);
    #[cfg(feature = "mutations")]
    jitter::fails_some(words, || {
        let mut script = Script::new(plan.clone());
        switch::take_out([rule]);
        let verdict = scene(&mut script);
        switch::take_out::<R>([]);
        drop(script);
        verdict.unwrap_or_else(|broken| panic!("{broken}"));
    });
}

#[test]
fn a_spare_takes_a_dead_nodes_seat_and_that_node_returns_as_a_spare() {
    let nearest = Plan { commit: cluster::CommitRule::Nearest, ..plan(2, 2) };
    let packed = Plan { is_packed: true, regions: 3, ..plan(3, 2) };
    for plan in [nearest, packed, Plan { regions: 5, ..plan(1, 2) }] {
        play(plan, |script| {
            let [first] = spares(script);
            push(script, 0..30);
            script.destroy(SEAT);
            await_holder(script, SEAT, first)?;
            script.revive(SEAT);
            let is_empty_spare =
                |it: &World| it.notice_of(SEAT).is_some() && !it.has_former_data(SEAT);
            await_that(script, "it is no spare", is_empty_spare)?;
            script.crash(2, Crash::PowerLoss);
            script.run_for(millis(1500))?;
            push(script, 30..40);
            Ok(())
        });
    }
}

#[test]
fn a_spare_takes_the_seat_of_a_node_whose_disk_hangs() {
    play(plan(2, 1), |script| {
        let [spare] = spares(script);
        script.stall_disk(SEAT, STUCK_AFTER + millis(15_000));
        push(script, 0..30);
        script.run_for(STUCK_AFTER - millis(3000))?;
        expect(!is_taking(spare)(script), "a short hang costs it the seat")?;
        await_holder(script, SEAT, spare)?;
        // A simulated stall is the seat's, so the new holder has to wait for its end.
        script.run_for(millis(15_000))?;
        script.crash(2, Crash::PowerLoss);
        script.run_for(millis(1500))?;
        push(script, 30..40);
        Ok(())
    });
}

#[test]
fn a_spare_takes_the_seat_of_a_hung_disk_while_a_fifth_voter_stands_in_for_a_region() {
    let mut plan = Plan { has_log_only: true, retained_bytes: 512, ..Plan::new(1, 5) };
    plan.add_spares(1);
    play(plan, |script| {
        let [spare] = spares(script);
        script.cut_off(3);
        script.run_for(millis(1500))?;
        script.stall_disk(SEAT, STUCK_AFTER + millis(20_000));
        script.run_for(millis(1500))?;
        push(script, 0..30);
        script.run_for(STUCK_AFTER - millis(1500))?;
        await_holder(script, SEAT, spare)?;
        push(script, 30..40);
        script.run_for(millis(20_000))?;
        script.heal();
        Ok(())
    });
}

#[test]
fn a_spare_whose_disk_has_just_hung_or_is_too_small_leaves_the_seat_to_another() {
    for free_bytes in [None, Some((8 << 20) + 100)] {
        let mut script = Script::new(plan(1, 2));
        let [first, second] = spares(&script);
        push(&mut script, 0..300);
        script.set_spare_disk(first, free_bytes);
        script.vacate(SEAT, false);
        await_holder(&mut script, SEAT, second).unwrap();
        assert_eq!(script.appointments(), 1);
        script.end();
    }
}

#[test]
fn a_spare_that_was_too_small_takes_the_seat_once_the_shard_has_shrunk() {
    play(plan(1, 1), |script| {
        let [spare] = spares(script);
        push(script, 0..300);
        script.set_spare_disk(spare, Some((8 << 20) + 1000));
        script.destroy(SEAT);
        await_that(script, "it is not held", |it| is_held(it, spare, Hindrance::DiskFails))?;
        let (client, tag) = (script.client(0), script.tag(0));
        let calls = script.send(client, vec![write(format!("DEL {tag}q"))]);
        script.finish(calls);
        script.run_for(millis(55_000))?;
        await_holder(script, SEAT, spare)
    });
}

#[test]
fn a_node_keeps_its_seat_if_its_disk_recovers_during_the_copy() {
    play(plan(1, 1), |script| {
        let [spare] = spares(script);
        script.set_copy_time(10_000);
        script.stall_disk(SEAT, STUCK_AFTER + millis(5000));
        script.run_for(STUCK_AFTER)?;
        await_that(script, "it does not copy", is_taking(spare))?;
        script.run_for(millis(20_000))?;
        expect(script.appointments() == 0 && !is_taking(spare)(script), "it goes on")
    });
}

#[test]
fn no_node_steps_aside_if_all_disks_hang() {
    play(plan(1, 1), |script| {
        (0..4).for_each(|node| script.stall_disk(node, 2 * STUCK_AFTER));
        let is_at_work = |it: &World| it.plan().spare_stations().any(|spare| is_taking(spare)(it));
        expect(!script.run_until(2 * STUCK_AFTER, is_at_work)?, "a spare copies")
    });
}

#[test]
fn a_spare_gives_up_its_copy_when_the_holder_returns() {
    play(plan(1, 1), |script| {
        let [spare] = spares(script);
        script.set_copy_time(2000);
        script.destroy(SEAT);
        await_that(script, "it does not copy", is_taking(spare))?;
        script.revive(SEAT);
        script.run_for(millis(4000))?;
        expect(script.appointments() == 0 && !is_taking(spare)(script), "it goes on")
    });
}

#[test]
fn neither_a_cut_nor_its_healing_replaces_anyone() {
    let mut plan = plan(2, 1);
    plan.fleet.replace_after = Some(millis(2000));
    needs(Rule::SilenceNeedsWitnesses, "no storms", plan, |script| {
        script.set_copy_time(5);
        script.cut_off(SEAT);
        script.destroy(SEAT);
        script.run_for(millis(6000))?;
        script.heal();
        script.run_for(millis(1900))?;
        script.revive(SEAT);
        script.run_for(millis(3000))?;
        expect(script.appointments() == 0, "a seat has changed")
    });
}

#[test]
fn a_holder_that_only_the_spare_misses_keeps_its_seat() {
    needs(Rule::PeersMustMissTheHolder, "not held", plan(2, 1), |script| {
        let [spare] = spares(script);
        script.part_stations(spare, SEAT);
        script.run_for(millis(5000))?;
        expect(is_held(script, spare, Hindrance::HolderIsHeard), "it is not held")
    });
}

#[test]
fn a_spare_that_misses_most_of_its_region_takes_nothing() {
    let mut plan = plan(4, 1);
    plan.fleet.max_missing = 3;
    needs(Rule::SparesHearTheirRegion, "not held", plan, |script| {
        let [spare] = spares(script);
        [SEAT + 4, SEAT + 8].into_iter().for_each(|other| script.part_stations(spare, other));
        script.destroy(SEAT);
        script.run_for(millis(4000))?;
        script.revive(SEAT);
        expect(is_held(script, spare, Hindrance::RegionUnheard), "it is not held")
    });
}

#[test]
fn both_dead_nodes_of_a_region_of_two_are_replaced() {
    let mut plan = plan(2, 2);
    plan.fleet.max_missing = 3;
    play(plan, |script| {
        let seats = [SEAT, SEAT + 4];
        seats.into_iter().for_each(|seat| script.destroy(seat));
        await_that(script, "a seat stays vacant", |it| {
            seats.map(|seat| it.generation_of(seat)) == [1; 2]
        })?;
        script.run_for(millis(3000))
    });
}

/// The paused holder would commit its own replacement, and leave a shard of three with two empty disks.
#[test]
fn no_appointment_is_logged_on_the_last_heartbeats_of_a_replica_that_has_lost_its_disk() {
    let plan = Plan { regions: 3, ..plan(1, 1) };
    needs(Rule::AppointmentsAwaitEchoes, "is replaced", plan, |script| {
        let [spare] = spares(script);
        script.set_copy_time(5);
        script.pause_station(SEAT, millis(5000));
        await_that(script, "it does not copy", is_taking(spare))?;
        script.crash(2, Crash::PowerLoss);
        script.put_disks_back(2, Default::default());
        script.run_for(millis(6000))?;
        expect(script.generation_of(SEAT) == 0, "the holder is replaced")
    });
}

#[test]
fn a_lost_rack_is_replaced_only_after_the_longer_wait() {
    needs(Rule::ManyMissingWaitLonger, "not held", plan(4, 2), |script| {
        let [first, second] = spares(script);
        [SEAT, SEAT + 4].into_iter().for_each(|station| script.destroy(station));
        script.run_for(millis(5500))?;
        expect(is_held(script, first, Hindrance::TooManyMissing), "it is not held")?;
        await_holder(script, SEAT, first)?;
        await_holder(script, SEAT + 4, second)
    });
}

#[test]
fn the_last_machine_of_a_returning_rack_gets_the_usual_time() {
    play(plan(4, 1), |script| {
        [SEAT, SEAT + 4].into_iter().for_each(|station| script.destroy(station));
        script.run_for(millis(4000))?;
        script.revive(SEAT);
        let [spare] = spares(script);
        let has_begun = script.run_until(millis(900), is_taking(spare))?;
        script.revive(SEAT + 4);
        expect(!has_begun, "the spare does not wait")
    });
}

#[test]
fn no_more_spares_copy_at_once_than_the_file_allows() {
    let mut plan = plan(4, 2);
    (plan.fleet.max_missing, plan.fleet.max_rebuilds) = (2, 1);
    needs(Rule::SparesPair, "not held", plan, |script| {
        let [first, second] = spares(script);
        script.set_copy_time(1500);
        [SEAT, SEAT + 4].into_iter().for_each(|station| script.destroy(station));
        await_that(script, "the first does not copy", is_taking(first))?;
        script.run_for(millis(1000))?;
        expect(is_held(script, second, Hindrance::TooManyRebuilds), "the second is not held")?;
        script.expect_replacements()
    });
}

#[test]
fn a_spare_that_pauses_while_it_copies_is_passed_over() {
    needs(Rule::NoticesLapse, "not appointed", plan(2, 2), |script| {
        let [first, second] = spares(script);
        script.set_copy_time(1000);
        script.destroy(SEAT);
        await_that(script, "the first does not copy", is_taking(first))?;
        script.run_for(millis(500))?;
        script.pause_station(first, millis(16_000));
        await_holder(script, SEAT, second)
    });
}

/// Neither spare hears of the other, so both ask for the seat at once.
#[cfg(feature = "mutations")]
#[test]
fn the_log_appoints_one_of_two_spares_that_race() {
    fn race<const PAUSE: u64>(script: &mut Script) -> Verdict {
        switch::take_out([Rule::SparesPair]);
        let [first, second] = spares(script);
        script.set_copy_time(5);
        script.destroy(SEAT);
        await_that(script, "the first does not copy", is_taking(first))?;
        script.pause_station(second, millis(PAUSE));
        let outcome = script.run_for(millis(5000));
        switch::take_out::<Rule>([]);
        outcome
    }
    // If both ask at once, one envelope has both appointments, and nobody could see the first.
    jitter::passes_all(|| {
        [race::<260>, race::<400>].into_iter().for_each(|it| play(plan(1, 2), it))
    });
    needs(replica::Rule::AppointmentsNameTheirGeneration, "one holder", plan(1, 2), race::<400>);
}

#[test]
fn the_old_machine_keeps_its_data_and_returns_if_its_successor_dies_unsettled() {
    needs(Rule::DataOutlastsTheChange, "former data", plan(1, 1), |script| {
        let [spare] = spares(script);
        push(script, 0..30);
        script.destroy(SEAT);
        await_that(script, "nobody is appointed", |it| it.appointments() == 1)?;
        script.destroy(spare);
        script.revive(SEAT);
        await_that(script, "the seat stays vacant", |it| it.generation_of(SEAT) == 2)?;
        await_holder(script, SEAT, SEAT)?;
        script.revive(spare);
        Ok(())
    });
}

#[test]
fn a_shard_of_five_changes_one_seat_at_a_time() {
    let plan = Plan { regions: 5, ..plan(1, 1) };
    needs(replica::Rule::SeatsChangeInTurn, "two change", plan, |script| {
        script.set_copy_time(5);
        [1, 2].into_iter().for_each(|station| script.destroy(station));
        await_that(script, "nobody is appointed", |it| it.appointments() > 0)?;
        let seat = if script.generation_of(1) > 0 { 1 } else { 2 };
        let appointed = script.plan().spare_stations().start + seat;
        script.pause_station(appointed, millis(2000));
        script.run_for(millis(2000))?;
        expect(script.appointments() == 1, "two change at once")?;
        await_that(script, "the other stays vacant", |it| it.appointments() == 2)
    });
}

#[test]
fn drains_and_restarts_of_a_whole_shard_take_turns() {
    needs(Rule::StopsTakeTurns, "one seat at a time", plan(1, 1), |script| {
        push(script, 0..30);
        [0, 1].into_iter().for_each(|seat| script.vacate(seat, false));
        [2, 3].into_iter().for_each(|seat| script.restart_in_turn(seat));
        let is_done = script.run_until(millis(40_000), |it| !it.has_orders())?;
        expect(is_done && script.appointments() == 2, "some never get their turn")
    });
}

/// Cluster seed 402. The log gives no turn to a seat that has not settled.
#[test]
fn a_new_holder_that_is_asked_to_stop_at_once_settles_first() {
    play(Plan { regions: 5, ..plan(1, 1) }, |script| {
        let [spare] = spares(script);
        script.destroy(SEAT);
        await_that(script, "nobody starts", |it| it.holder_of(SEAT) == Some(spare))?;
        // While its lane is sealed it would need no turn, if all the others were there.
        script.crash(2, Crash::Kill);
        script.restart_in_turn(SEAT);
        script.run_for(millis(5000))?;
        script.start(2);
        await_that(script, "it never gets its turn", |it| !it.has_orders())
    });
}

#[test]
fn a_drained_holder_returns_if_the_spare_dies() {
    play(plan(1, 1), |script| {
        let [spare] = spares(script);
        script.vacate(SEAT, false);
        await_that(script, "it does not step aside", |it| !it.is_serving(SEAT))?;
        script.destroy(spare);
        await_that(script, "it does not return", |it| it.is_whole())?;
        expect(script.appointments() == 0, "the dead spare is appointed")
    });
}

#[test]
fn a_spare_of_an_older_release_is_not_appointed() {
    let mut plan = plan(1, 1);
    plan.features = [waybill_sim::system::Feature::Upgrades].into();
    play(plan, |script| {
        let ([spare], later) = (spares(script), Level(Level::OF_THIS_BUILD.0 + 1));
        for seat in 0..4 {
            script.install_release(seat, later);
            script.restart_in_turn(seat);
        }
        script.run_until(millis(40_000), |it| !it.has_orders() && it.is_whole())?;
        script.run_for(millis(1500))?;
        let client = script.client(0);
        assert_eq!(script.ask(client, Ask::Setting(format!("WB.UPGRADE 0 {later}"))), "OK");
        script.destroy(SEAT);
        await_that(script, "it is not held", |it| is_held(it, spare, Hindrance::OldRelease))?;
        script.install_on_spare(spare, later);
        await_holder(script, SEAT, spare)
    });
}

#[test]
fn only_an_operators_word_fills_a_seat_of_a_shard_that_has_lost_its_majority() {
    play(plan(1, 1), |script| {
        let [spare] = spares(script);
        push(script, 0..30);
        [SEAT, 2].into_iter().for_each(|station| script.destroy(station));
        script.vacate(SEAT, false);
        script.run_for(millis(4000))?;
        expect(is_held(script, spare, Hindrance::PeersUnheard), "it is not held")?;
        script.vacate(SEAT, true);
        await_holder(script, SEAT, spare)?;
        await_holder(script, 2, spare + 1)
    });
}

#[test]
fn three_former_holders_and_an_empty_disk_do_not_revive_the_old_shard() {
    play(plan(1, 1), |script| {
        let first_spare = script.plan().spare_stations().start;
        for seat in 1..4 {
            script.destroy(seat);
            await_holder(script, seat, first_spare + seat)?;
            push(script, 10 * seat..10 * seat + 10);
        }
        script.swap_disks(0, None);
        script.plan().spare_stations().for_each(|station| script.destroy(station));
        (0..script.plan().spare_stations().end).for_each(|station| script.revive(station));
        script.wait_until_whole()?;
        let has_successor = |seat| script.holder_of(seat) == Some(first_spare + seat);
        expect((1..4).all(has_successor), "a former holder is back")
    });
}
