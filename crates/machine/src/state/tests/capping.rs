//! The hard limit of a database, and the bills of ops.

use wire::billing::{PaidOps, Payer};

use super::*;

fn capped(database: u32) -> Rig {
    let limit = DatabaseLimit { database, limit: 5000, ..DatabaseLimit::default() };
    Rig { database_limits: vec![limit], ..Rig::new() }
}

/// Which of these pushes, and of a pop behind them, run. Each is from another connection.
fn outcomes(rig: &mut Rig) -> Vec<Outcome> {
    let ops = ["RPUSH q x:3000"; 4].into_iter().chain(["LPOP q"]).map(command);
    rig.send(1, &Vec::from_iter(ops)).into_iter().map(|it| it.0).collect()
}

#[test]
fn pushes_stop_at_their_databases_limit_and_hold_up_no_other_connection() {
    use Outcome::{Replied, Took, Void};
    assert_eq!(outcomes(&mut capped(0)), [Replied, Replied, Void, Void, Took]);
    for mut rig in [capped(3), capped(99), Rig { is_at_level_1: true, ..capped(0) }] {
        assert_eq!(outcomes(&mut rig), [Replied, Replied, Replied, Replied, Took]);
    }
}

#[test]
fn a_payer_is_charged_for_its_own_ops_in_a_run_of_one_queue() {
    let mut rig = Rig::new();
    let mut batch = rig.batch(1, &["RPUSH q a", "RPUSH q x:9000", "RPUSH q b"].map(command));
    batch.payers = vec![PaidOps { index: 2, count: u32::MAX, payer: Payer::default() }];
    rig.apply(1, vec![batch]);
    let [(1, 1, work)] = Vec::from_iter(rig.state.bills.posts())[..] else { panic!("one post") };
    assert!(work[1] > 10 * work[2] && work[2] > 0, "{work:?}");
    let charged = Vec::from_iter(rig.state.bills.charges().iter().map(|it| it.work));
    assert_eq!(charged, [u64::from(work[2])]);
    assert!(rig.state.tables.outcomes_after(1, 0).all(|it| it.work.is_empty()));
}
