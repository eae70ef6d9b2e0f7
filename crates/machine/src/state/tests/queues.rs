//! What an operator is told of the busiest queues.

use keyspace::Backlog;

use super::*;

#[test]
fn a_lists_oldest_job_is_as_old_as_the_push_that_brought_it() {
    let mut rig = Rig::new();
    rig.state.history.take();
    let oldest = |rig: &mut Rig, line| {
        rig.run(line);
        rig.wait(1, 10 * SECOND);
        let Backlog { waiting, oldest_millis, .. } = rig.state.queues(rig.time)[0].backlog;
        (waiting, oldest_millis.map(|it| it / 1000))
    };
    let lines = ["rpush q a b", "rpush q c", "lpop q", "lpop q", "lpop q"];
    let expected = [(2, Some(10)), (3, Some(20)), (2, Some(30)), (1, Some(30)), (0, None)];
    assert_eq!(lines.map(|line| oldest(&mut rig, line)), expected);
}

#[test]
fn leases_and_groups_are_counted_among_many_small_lists() {
    let mut rig = Rig::new();
    rig.wait(1, 10 * SECOND);
    let lines = "rpush q a b c d e;wb.take q t 1 tries 1 dead;wb.later t 60000 f;xadd s * n 1;xadd s * n 2;\
        xadd s * n 3;xgroup create s g 0;xreadgroup group g c count 1 streams s >;wb.take q t 60000 tries 1 dead";
    for (round, line) in lines.split(';').enumerate() {
        rig.time += SECOND;
        rig.run(line);
        (0..50).for_each(|it| _ = rig.run(&format!("rpush small{round}.{it} a")));
    }
    let [leased, group, ..] = &rig.state.queues(rig.time)[..] else { panic!() };
    let counts =
        |it: &QueueStatus| (it.backlog.waiting, it.backlog.taken, it.backlog.delayed, it.dead);
    assert_eq!([counts(leased), counts(group)], [(3, 1, 1, Some(1)), (2, 1, 0, None)]);
    assert_eq!(
        (group.group.as_deref(), group.backlog.oldest_millis),
        (Some(&b"g"[..]), Some(5000))
    );
}

#[test]
fn after_a_restart_the_longest_queues_are_shown_though_no_write_names_them() {
    let mut rig = Rig::new();
    for number in 0..3000 {
        rig.run(&format!("rpush {{q}}{number} a"));
    }
    rig.run("rpush q a b");
    rig.state = State::new(0..16384, rig.state.keyspace, rig.state.tables);
    assert!(rig.state.queues(rig.time).is_empty());
    (0..20).for_each(|_| rig.state.search_for_queues());
    let shown = rig.state.queues(rig.time);
    assert_eq!((shown.len(), &shown[0].key[..], shown[0].backlog.waiting), (16, &b"q"[..], 2));
}

#[test]
fn delayed_jobs_are_shown_before_any_worker_has_asked_and_then_with_their_list() {
    let mut rig = Rig::new();
    let shown = |rig: &mut Rig, line| {
        rig.run(line);
        rig.wait(1, 10 * SECOND);
        Vec::from_iter(
            rig.state.queues(rig.time).iter().map(|it| (it.key.clone(), it.backlog.delayed)),
        )
    };
    rig.run("wb.later t 1000 a");
    assert_eq!(shown(&mut rig, "wb.later t 1000 b"), [("t".into(), 2)]);
    assert_eq!(shown(&mut rig, "wb.take q t 60000"), [("q".into(), 1)]);
}
