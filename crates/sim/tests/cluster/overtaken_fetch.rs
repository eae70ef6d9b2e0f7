//! A replica fetches a peer's state, and meanwhile another peer turns up that still has the log.
//!
//! `tests/mutations.rs` plays it too, with a replica that saves the state all the same.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Plan, Verdict, World};

const MILLISECOND: Duration = Duration::from_millis(1);
/// The node that falls behind, and the one that keeps the envelopes which it missed first.
const LAGGARD: usize = 4;
const KEEPER: usize = 3;

/// A replica keeps one batch of `write`, and not two.
pub fn plan() -> Plan {
    Plan { retained_bytes: 16 << 10, ..Plan::new(1, 5) }
}

fn write(world: &mut World, first: usize) -> Verdict {
    let (client, tag) = (
        world.connect(0, Reads::Linearizable, Duration::ZERO),
        world.plan().tags(0).next().unwrap(),
    );
    for number in first..first + 7 {
        world
            .send(client, vec![Ask::Write(format!("APPEND {tag}k {number}{},", "x".repeat(1000)))]);
        world.run_for(30 * MILLISECOND)?;
    }
    world.run_for(700 * MILLISECOND)
}

fn set_links(world: &mut World, node: usize, others: &[usize], set: fn(&mut World, usize, usize)) {
    for &other in others {
        set(world, node, other);
        set(world, other, node);
    }
}

/// The length of the stall is drawn, and a short one lets the fetch end first.
pub fn play(plan: Plan) -> Verdict {
    (1..=4).try_for_each(|seed| play_seed(plan.clone(), seed))
}

fn play_seed(plan: Plan, seed: u64) -> Verdict {
    let mut world = World::new(plan, seed);
    world.wait_until_whole()?;
    set_links(&mut world, LAGGARD, &[0, 1, 2, KEEPER], World::cut);
    world.run_for(700 * MILLISECOND)?;
    write(&mut world, 0)?;
    set_links(&mut world, KEEPER, &[0, 1, 2], World::cut);
    world.run_for(700 * MILLISECOND)?;
    write(&mut world, 10)?;

    world.stall_links(LAGGARD, 5000 * MILLISECOND);
    set_links(&mut world, LAGGARD, &[0, 1, 2], World::mend);
    assert!(world.run_until(2000 * MILLISECOND, |it| it.transfers == 1)?, "no state was lent");
    set_links(&mut world, LAGGARD, &[KEEPER], World::mend);
    world.run_for(1000 * MILLISECOND)?;
    // With the keeper away again, the others keep what follows the fetched state, so it is not fetched anew.
    set_links(&mut world, LAGGARD, &[KEEPER], World::cut);
    write(&mut world, 20)?;
    let has_caught_up = |it: &World| it.replicas().nth(LAGGARD).unwrap().1.order().is_caught_up();
    assert!(has_caught_up(&world), "the log did not overtake the fetch");
    world.run_for(3000 * MILLISECOND)?;
    world.wind_down()?;
    judge(&world).map(drop)
}

#[test]
fn a_fetched_state_that_the_log_has_overtaken_is_dropped() {
    play(plan()).unwrap();
}
