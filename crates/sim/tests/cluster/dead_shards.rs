//! Shards move slots, restart and are restored while another is down, and no slot gets two owners by that.
//!
//! `tests/mutations.rs` plays each public scene too, without the rule that it needs.

use std::time::Duration;

use cluster::ShardId;
use waybill_sim::system::{Crash, Plan, Verdict, World};

use super::old_disks::{Scene, plan};

const SECOND: Duration = Duration::from_secs(1);

impl Scene {
    fn serves_soon(&mut self, shard: usize) -> Verdict<bool> {
        let serves = |it: &World| it.replicas().all(|(id, it)| id != shard || it.is_serving());
        let has_begun = self.world.run_until(8 * SECOND, serves)?;
        self.world.run_for(SECOND).map(|()| has_begun)
    }

    fn restart(&mut self, shard: usize) {
        self.world.stop_shard(shard);
        self.world.start_shard(shard);
    }

    fn moves_soon(&mut self, giver: usize, taker: usize) -> Verdict<bool> {
        self.expect(giver, &format!("WB.MOVE START {giver} {taker} SLOT"), "OK")?;
        self.world.run_for(9 * SECOND).map(|()| self.owns(taker))
    }

    /// These shards run on, but nothing else reaches them. All others reach each other.
    fn isolate(&mut self, shards: &[usize]) {
        self.world.heal();
        let others = Vec::from_iter(self.world.file().shards().filter(|it| !shards.contains(it)));
        self.part(shards, &others);
    }
}

#[test]
fn shards_move_restart_and_are_restored_while_others_are_down() -> Verdict {
    for (shards, dead) in [(4, &[3][..]), (6, &[2, 5])] {
        let mut scene = Scene::new(plan(shards))?;
        let backup = scene.world.save(&Vec::from_iter(0..shards))?.unwrap();
        dead.iter().for_each(|&shard| scene.world.stop_shard(shard));
        assert!(scene.moves_soon(0, 1)?);
        scene.expect(0, "LPOP LIST", "a")?;
        for shard in [0, 1, 1] {
            scene.restart(shard);
            assert!(scene.serves_soon(shard)?);
        }
        scene.expect(0, "LLEN LIST", "1")?;
        scene.world.stop_shard(1);
        let others = Vec::from_iter((0..shards).filter(|it| *it != 1 && !dead.contains(it)));
        let running = scene.world.save(&others)?.unwrap();
        let disks = scene.world.restored(1, &backup, Some((&[1], &running)));
        scene.restart_with(1, disks);
        assert!(scene.serves_soon(1)?);
        assert!(scene.moves_soon(1, 0)?);
        scene.end("2")?;
    }
    Ok(())
}

#[test]
fn of_three_shards_one_restarts_while_another_is_down_but_no_slot_moves() -> Verdict {
    let mut scene = Scene::new(plan(3))?;
    scene.world.stop_shard(2);
    scene.restart(0);
    assert!(scene.serves_soon(0)?);
    assert!(!scene.moves_soon(0, 1)?);
    assert_eq!(scene.world.freshest(0).unwrap().move_awaits(), [ShardId(2)]);
    scene.end("2")
}

#[test]
fn a_shard_is_added_while_another_is_down_and_gets_slots_once_that_is_back() -> Verdict {
    let mut scene = Scene::resizable(plan(4))?;
    let added = scene.world.add_shard(Vec::from_iter(12..15));
    assert!((0..12).all(|node| scene.world.reload(node)));
    scene.world.stop_shard(3);
    (12..15).for_each(|node| scene.world.install_file(node));
    scene.restart(1);
    assert!(scene.serves_soon(1)?);
    scene.world.start_shard(added);
    assert!(scene.serves_soon(added)?);
    assert!(!scene.moves_soon(0, added)?);
    scene.world.start_shard(3);
    scene.world.run_for(9 * SECOND)?;
    assert!(scene.owns(added));
    scene.end("2")
}

#[test]
fn an_excuse_does_not_count_if_all_that_answer_may_have_missed_a_move() -> Verdict {
    let mut scene = Scene::new(plan(4))?;
    (0..12).for_each(|node| scene.world.crash(node, Crash::PowerLoss));
    (0..9).for_each(|node| scene.world.excuse(node, if node < 6 { &[2, 3] } else { &[3] }));
    (0..2).for_each(|shard| scene.world.start_shard(shard));
    assert!(!scene.serves_soon(0)?);
    scene.world.start_shard(2);
    assert!(scene.serves_soon(0)?);
    Ok(())
}

#[test]
fn after_a_power_cut_the_shards_serve_once_they_are_told_to_do_without_the_lost_ones() -> Verdict {
    for (shards, left, lost) in [(4, 3, "3"), (3, 1, "1 2"), (6, 4, "4 5")] {
        let mut scene = Scene::new(plan(shards))?;
        (0..3 * shards).for_each(|node| scene.world.crash(node, Crash::PowerLoss));
        (0..left).for_each(|shard| scene.world.start_shard(shard));
        assert!(!scene.serves_soon(0)?);
        for node in 0..3 * left {
            scene.expect_through(node, &format!("WB.MOVE EXCUSE {} {lost}", node / 3), "OK")?;
        }
        assert!(scene.serves_soon(0)? && scene.serves_soon(left - 1)?);
        scene.expect(0, "LPOP LIST", "a")?;
        // It has held for that start alone.
        (0..left).for_each(|shard| scene.restart(shard));
        assert!(!scene.serves_soon(0)?);
        scene.end("1")?;
    }
    Ok(())
}

/// Shard 0 gives the slot to shard 1 if it can do so without the `deaf` shards. Then the `old` shards go back to before that,
/// and hear none but those.
fn go_back_among_the_deaf(plan: Plan, deaf: &[usize], old: &[usize]) -> Verdict {
    let mut scene = Scene::new(plan)?;
    let disks = Vec::from_iter(old.iter().map(|&shard| (shard, scene.world.copy_shard(shard))));
    scene.isolate(deaf);
    scene.moves_soon(0, 1)?;
    let knows = |it: &usize| !deaf.contains(it) && !old.contains(it);
    let knowing = Vec::from_iter(scene.world.file().shards().filter(knows));
    old.iter().for_each(|&shard| scene.world.stop_shard(shard));
    scene.world.run_for(SECOND)?;
    disks.into_iter().for_each(|(shard, disks)| scene.restart_with(shard, disks));
    scene.isolate(&knowing);
    scene.serves_soon(0)?;
    scene.world.check_services()
}

pub fn half_of_the_shards_miss_a_move(plan: Plan) -> Verdict {
    go_back_among_the_deaf(plan, &[2, 3], &[0])
}

pub fn only_the_shard_that_missed_a_move_answers(plan: Plan) -> Verdict {
    go_back_among_the_deaf(plan, &[3], &[0])
}

pub fn a_shard_that_logged_a_move_goes_back_with_the_giver(plan: Plan) -> Verdict {
    go_back_among_the_deaf(plan, &[3], &[0, 2])
}

/// The whole cluster goes back to before a move. Then the taker goes forward again, while the giver runs out of its reach.
pub fn taker_alone_goes_forward_again(plan: Plan) -> Verdict {
    let mut scene = Scene::new(plan)?;
    let before = Vec::from_iter((0..4).map(|shard| scene.world.copy_shard(shard)));
    scene.move_and_pop()?;
    let after = scene.world.copy_shard(1);
    before.into_iter().enumerate().for_each(|(shard, disks)| scene.restart_with(shard, disks));
    scene.world.wait_until_whole()?;
    scene.world.run_for(SECOND)?;
    scene.isolate(&[0]);
    scene.restart_with(1, after);
    scene.serves_soon(1)?;
    // What it has logged while it waited must not help its next start.
    scene.restart(1);
    scene.serves_soon(1)?;
    scene.end("2")
}

/// All but the taker go back to before a move, and are told that the taker is dead. One of them is to move the slot again.
pub fn excused_owner_is_the_only_shard_to_miss_a_move(plan: Plan) -> Verdict {
    let mut scene = Scene::new(plan)?;
    let before = [0, 2, 3].map(|shard| (shard, scene.world.copy_shard(shard)));
    scene.move_and_pop()?;
    scene.isolate(&[1]);
    for (shard, disks) in before {
        scene.world.excuse(3 * shard, &[1]);
        scene.restart_with(shard, disks);
    }
    assert!(scene.serves_soon(0)?);
    scene.moves_soon(0, 2)?;
    scene.world.heal();
    scene.world.run_for(8 * SECOND)?;
    (0..4).try_for_each(|shard| scene.expect(shard, "LLEN LIST", "1"))
}

/// Of five shards, shard 2 logs a move first. It goes back, and starts on the word of the three that have not heard of it.
/// Only then does the taker hear, and it seems to be the third.
pub fn a_shard_forgets_a_move_before_the_next_has_logged_it(plan: Plan) -> Verdict {
    let mut scene = Scene::new(plan)?;
    let [giver, first] = [0, 2].map(|shard| scene.world.copy_shard(shard));
    scene.isolate(&[0, 2]);
    scene.expect(0, "WB.MOVE START 0 1 SLOT", "OK")?;
    scene.world.run_for(4 * SECOND)?;
    scene.restart_with(2, first);
    scene.isolate(&[0]);
    assert!(scene.serves_soon(2)?);
    scene.isolate(&[0, 1]);
    scene.world.run_for(9 * SECOND)?;
    scene.restart_with(0, giver);
    scene.isolate(&[1]);
    scene.serves_soon(0)?;
    scene.world.check_services()
}

#[test]
fn no_shard_starts_on_the_word_of_those_that_have_missed_a_move() -> Verdict {
    half_of_the_shards_miss_a_move(plan(4))?;
    only_the_shard_that_missed_a_move_answers(plan(4))?;
    a_shard_that_logged_a_move_goes_back_with_the_giver(plan(4))?;
    a_shard_forgets_a_move_before_the_next_has_logged_it(plan(5))
}

#[test]
fn no_slot_is_taken_from_a_silent_shard_that_serves_it() -> Verdict {
    taker_alone_goes_forward_again(plan(4))?;
    excused_owner_is_the_only_shard_to_miss_a_move(plan(4))
}
