//! A `WB.ONCE` id that lapses while its client may be kept away does not run again.

use waybill_sim::system::Plan;

use super::lives::Scene;

const PUSH: &str = "WB.ONCE id RPUSH ready job";
/// Each outage lasts for twice this many milliseconds, which is longer than the id is remembered.
const HALF: u64 = 190_000;

#[derive(Clone, Copy, Debug)]
pub enum Outage {
    /// Two regions are parted from the other two.
    Split,
    AllAreDown,
    /// One region is cut off, and the others restart in turn.
    CutAmidRestarts,
}

pub const OUTAGES: [Outage; 3] = [Outage::Split, Outage::AllAreDown, Outage::CutAmidRestarts];

fn part(scene: &mut Scene, first_beyond: usize) {
    for (near, far) in (0..first_beyond).flat_map(|a| (first_beyond..4).map(move |b| (a, b))) {
        scene.0.cut(near, far);
        scene.0.cut(far, near);
    }
}

/// How many copies of the job there are once its push has been sent again.
pub fn copies_after(plan: Plan, outage: Option<Outage>) -> String {
    let mut scene = Scene::new(plan);
    scene.ask(3, PUSH);
    match outage {
        Some(Outage::Split) => part(&mut scene, 2),
        Some(Outage::AllAreDown) => scene.kill(0..4),
        Some(Outage::CutAmidRestarts) => part(&mut scene, 3),
        None => {}
    }
    scene.wait(HALF);
    for node in (0..3).filter(|_| matches!(outage, Some(Outage::CutAmidRestarts))) {
        scene.kill([node]);
        scene.start([node]);
        scene.wait(8000);
    }
    scene.wait(HALF);
    scene.0.heal();
    scene.0.wait_until_whole().unwrap();
    scene.ask(2, "SET awake 1");
    let client = scene.0.connect_raw(2);
    scene.0.send_raw(client, &[PUSH.into()]);
    scene.wait(2000);
    scene.ask(2, "LLEN ready")
}

#[test]
fn an_id_is_refused_after_any_long_outage_and_may_be_used_again_otherwise() {
    for outage in OUTAGES {
        assert_eq!(copies_after(Plan::new(1, 4), Some(outage)), "1", "{outage:?}");
    }
    assert_eq!(copies_after(Plan::new(1, 4), None), "2");
}
