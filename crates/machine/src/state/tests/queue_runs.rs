//! Pushes and pops that run together must do what they would one by one.

use super::*;

/// The replies, the keys, the ledger once every reply is in doubt, and the history.
fn effects_of(
    mut rig: Rig,
    ops: &[Op],
    batch_ops: usize,
) -> impl PartialEq + std::fmt::Debug + use<> {
    rig.state.history.take();
    let replies = Vec::from_iter(ops.chunks(batch_ops).flat_map(|ops| rig.send(1, ops)));
    let lists = ["lrange a 0 -1", "lrange b 0 -1"].map(|it| rig.read(it));
    let batches = rig.state.history.take();
    let records =
        batches.iter().flat_map(|it| &it.series).flat_map(|it| keyspace::history::records(it));
    let history = Vec::from_iter(records.map(|it| format!("{:?}", (it.command, it.key, it.event))));
    rig.wait(1, 2 * Level::SECOND.lifetimes().receipt());
    let stats = rig.state.stats();
    (replies, lists, history, (stats.unclaimed, stats.unclaimed_bytes, stats.ops_applied))
}

#[test]
fn a_batch_of_pushes_and_pops_does_what_they_do_one_by_one() {
    let lines = [
        "lpop a",
        "RPOP a",
        "LPop a",
        "rpush a #",
        "LPUSH a #",
        "rpush a x:3000",
        "rpush a #",
        "lpop b",
        "rpush b #",
        "lpop a 2",
        "rpush a # #",
        "lpush a",
        "lpop a #",
        "lpops a",
        "rpush text #",
        "lpop text",
        "set text #",
        "xpush a #",
    ];
    for seed in 0..200u32 {
        let op = |number: u32| {
            let draw = wire::fingerprint([seed, number].map(u32::to_le_bytes).as_flattened());
            let kinds = if seed % 2 == 0 { 7 } else { lines.len() };
            command(&lines[draw as usize % kinds].replace('#', &format!("job{number}")))
        };
        let ops = Vec::from_iter((0..150).map(op));
        assert_eq!(effects_of(Rig::new(), &ops, 150), effects_of(Rig::new(), &ops, 1), "{seed}");
    }
}

#[test]
fn a_run_pays_for_one_look_up_and_a_pop_of_its_last_item_removes_the_list() {
    let mut rig = Rig::new();
    rig.send(1, &vec![command("rpush a job"); 100]);
    assert!(rig.state.last_metered() < 30 * rig.state.prices().lookup());
    let replies = rig.send(1, &vec![command("lpop a"); 101]);
    assert_eq!(
        replies[99..],
        [(Outcome::Took, Reply::bulk("job")), (Outcome::Replied, Reply::Nil)]
    );
    assert_eq!(rig.read("exists a"), Reply::Integer(0));
}

#[test]
fn a_run_of_pushes_ends_at_the_memory_limit() {
    let mut rig = Rig::limited_to(100_000);
    let outcomes = rig.send(1, &vec![command("rpush a x:1000"); 200]);
    let pushed = outcomes.iter().take_while(|it| it.0 == Outcome::Replied).count();
    assert!((95..=100).contains(&pushed), "{pushed}");
    assert_eq!(rig.read("llen a"), Reply::Integer(pushed as i64));
}

/// The waiter leaves the list in place, and the context is then that of its node.
#[test]
fn no_run_follows_a_push_that_has_woken_a_waiter() {
    let mut rig = Rig::new();
    let ops = ["rpush a 1", "rpush a 2", "rpush a 3", "lpop a", "lpop a"].map(command);
    rig.state.history.take();
    for (session, node, ops) in
        [(2, "waiter", &[command("blmove a a left left 0")][..]), (3, "popper", &ops)]
    {
        let batch = Batch { node: node.into(), ..rig.batch(session, ops) };
        rig.apply(session, vec![batch]);
    }
    let batches = rig.state.history.take();
    let records =
        batches.iter().flat_map(|it| &it.series).flat_map(|it| keyspace::history::records(it));
    let pops = records.filter(|it| it.command == b"lpop").map(|it| it.node.to_vec());
    assert_eq!(Vec::from_iter(pops), [b"popper"; 2]);
}
