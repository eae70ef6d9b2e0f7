//! When a level comes into force.

use super::*;

/// The level of a later release. It computes what this one does.
pub const NEXT: Level = Level(Level::OF_THIS_BUILD.0 + 1);

impl Rig {
    /// Has each lane announce its build. The state is that of the first.
    pub fn install(&mut self, builds: [Level; 3]) {
        self.state = std::mem::replace(&mut self.state, Rig::new().state).in_build(builds[0]);
        for (lane, level) in builds.into_iter().enumerate() {
            let announcement = Some(Announcement::new(lane, builds.len(), level));
            self.time = self.time.next();
            let payload = Payload { announcement, ..Payload::empty() };
            self.state.apply(self.time, payload.encode_to_vec().into());
        }
    }

    fn level_of_the_next_envelope(&mut self) -> Level {
        self.restart();
        self.wait(1, SECOND);
        self.state.level()
    }
}

#[test]
fn a_level_needs_every_lane_and_the_operator_and_then_stays() {
    let (mut rig, this) = (Rig::new(), Level::OF_THIS_BUILD);
    assert_error(rig.run_op(Op::Upgrade(NEXT)), "ERR not every replica");
    rig.install([NEXT; 3]);
    assert_eq!(rig.level_of_the_next_envelope(), this);

    rig.install([NEXT, this, NEXT]);
    assert_error(rig.run_op(Op::Upgrade(NEXT)), "ERR not every replica");
    assert_eq!(rig.level_of_the_next_envelope(), this);

    rig.install([NEXT; 3]);
    for asked in [NEXT, NEXT, this] {
        assert_eq!(rig.run_op(Op::Upgrade(asked)), Reply::OK);
        assert_eq!(rig.level_of_the_next_envelope(), NEXT);
    }
}

#[test]
fn a_shard_that_was_restored_into_fewer_regions_rises_without_the_absent_ones() {
    let mut rig = Rig::new();
    rig.install([NEXT, NEXT, Level::OF_THIS_BUILD]);
    assert!(rig.state.tables.levels.knows(0, 3, NEXT));
    assert!(!rig.state.tables.levels.knows(0, 2, NEXT));
    let payload = Payload { announcement: Some(Announcement::new(0, 2, NEXT)), ..Payload::empty() };
    rig.time = rig.time.next();
    rig.state.apply(rig.time, payload.encode_to_vec().into());
    assert_eq!(rig.run_op(Op::Upgrade(NEXT)), Reply::OK);
}

#[test]
fn a_founder_learns_whether_any_lane_runs_an_earlier_release() {
    let mut rig = Rig::new();
    assert_eq!(rig.state.tables.levels.do_all_run(NEXT), None);
    let verdicts =
        [(0, NEXT), (1, Level::OF_THIS_BUILD), (1, NEXT), (2, NEXT)].map(|(lane, level)| {
            let announcement = Some(Announcement::new(lane, 3, level));
            rig.time = rig.time.next();
            rig.state.apply(
                rig.time,
                Payload { announcement, ..Payload::empty() }.encode_to_vec().into(),
            );
            rig.state.tables.levels.do_all_run(NEXT)
        });
    assert_eq!(verdicts, [None, Some(false), None, Some(true)]);
}

#[test]
#[should_panic = "upgraded past this release"]
fn an_older_build_applies_nothing_after_the_rise() {
    let mut rig = Rig::new();
    rig.install([NEXT; 3]);
    rig.state = rig.state.in_build(Level::OF_THIS_BUILD);
    assert_eq!(rig.run_op(Op::Upgrade(NEXT)), Reply::OK);
    rig.run("SET key 1");
}

#[test]
fn a_late_envelope_of_the_first_level_does_not_bring_that_back() {
    let mut rig = Rig::new();
    let levels = [Payload::default(), Payload::empty(), Payload::default()].map(|payload| {
        rig.time += SECOND;
        rig.state.apply(rig.time, payload.encode_to_vec().into());
        rig.state.level()
    });
    assert_eq!(levels, [Level::FIRST, Level::OF_THIS_BUILD, Level::OF_THIS_BUILD]);
}
