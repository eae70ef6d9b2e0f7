//! Pushes that ignore what their lists have had lately.

use wire::Screen;

use super::*;

impl Rig {
    fn screened(&mut self, op: Op, handed_back: &[&str]) -> Reply {
        let handed_back = handed_back.iter().map(|it| Screen::hash(it.as_bytes())).collect();
        let screen =
            Screen { keys: vec!["q".into(), "r".into()], handed_back, ..Screen::default() };
        self.behind(screen, op)
    }

    fn behind(&mut self, screen: Screen, op: Op) -> Reply {
        let mut ops = Vec::new();
        push_op(&mut ops, &Op::with_screen(&op.encode(Protocol::Resp2), &screen));
        let batch = Batch { ops: ops.into(), ..self.batch(1, &[op]) };
        let reply = self.apply(1, vec![batch]).remove(0).1;
        self.restart();
        reply
    }

    fn push(&mut self, line: &str) -> Reply {
        self.screened(command(line), &[])
    }
}

fn list(items: &str) -> Reply {
    Reply::Array(items.split_whitespace().map(Reply::bulk).collect())
}

#[test]
fn an_item_is_ignored_for_five_minutes_and_only_by_its_own_list() {
    let mut rig = Rig::new();
    assert_eq!(rig.push("rpush q a twin twin"), Reply::Integer(3));
    assert_eq!(rig.push("rpush q a twin twin b"), Reply::Integer(4));
    let all = || multi(["lpush q a", "rpush r a", "rpush log a"]);
    for logged in [1, 2] {
        let lengths = [4, 1, logged].map(Reply::Integer);
        assert_eq!(rig.screened(all(), &[]), Reply::Array(lengths.into()));
    }
    rig.wait(1, ONCE_WINDOW + SECOND);
    rig.push("rpush q a");
    assert_eq!((rig.read("lrange q 0 -1"), rig.labels("q")), (list("a twin twin b a"), Vec::new()));
}

#[test]
fn an_item_that_has_left_is_never_dropped() {
    for removal in ["lpop q", "wb.take q t 1000", "lmove q active left left", "del q"] {
        let mut rig = Rig::new();
        rig.push("rpush q job");
        rig.run(removal);
        assert_eq!(rig.push("rpush q job"), Reply::Integer(1));
        assert_eq!(
            (rig.read("llen q"), rig.labels("q")),
            (Reply::Integer(0), vec![Reply::bulk("repeated")])
        );
        rig.run("wb.requeue q 1");
        assert_eq!(rig.run("lpop q"), Reply::bulk("job"));
        rig.screened(command("rpush q job"), &["job"]);
        // Its node dies, and the worker sends that push again.
        rig.push("rpush q job");
        assert_eq!((rig.read("lrange q 0 -1"), rig.labels("q")), (list("job"), Vec::new()));
    }
}

#[test]
fn a_push_that_has_failed_or_was_undone_is_not_remembered() {
    let mut rig = Rig::new();
    rig.run("set q 1");
    assert_error(rig.push("rpush q job"), "WRONGTYPE");
    rig.run("del q");
    assert_error(rig.screened(multi(["rpush q job", "wb.done t 1"]), &[]), "EXECABORT");
    rig.push("rpush q job");
    assert_eq!(rig.read("lrange q 0 -1"), list("job"));
}

#[test]
fn a_full_shard_answers_a_repeat_and_refuses_a_new_write() {
    let writes = |job: &str| {
        [
            (vec![], once(job, &format!("rpush q {job}"))),
            (vec!["q".into()], command(&format!("rpush q {job}"))),
            (vec![], command(&format!("xadd s idmp shop {job} * to Rotterdam"))),
        ]
    };
    for ((keys, first), (_, second)) in writes("a").into_iter().zip(writes("b")) {
        let (mut rig, screen) = (Rig::new(), Screen { keys, ..Screen::default() });
        let reply = match screen.keys.is_empty() {
            true => rig.run_op(first.clone()),
            false => rig.behind(screen.clone(), first.clone()),
        };
        rig.run("set filler x:2000000");
        rig.memory_limit = Some(MIB as u64);
        let screen = Screen { admits_only_repeat: true, ..screen };
        assert_eq!(rig.behind(screen.clone(), first), reply);
        assert_error(rig.behind(screen, second), "OOM");
    }
}

const CUT: Duration = Duration::from_secs(600);

#[test]
fn a_write_that_was_held_through_a_long_cut_is_judged_as_of_its_arrival() {
    let mut rig = Rig::new();
    rig.time += CUT;
    let send = |rig: &mut Rig, job: &str, first_try| {
        let screen = Screen { keys: vec!["q".into()], first_try, ..Screen::default() };
        assert!(!rig.behind(screen, command(&format!("rpush q {job}"))).is_error());
        rig.read("llen q")
    };
    send(&mut rig, "lapsed", None);
    rig.wait(1, CUT);
    send(&mut rig, "applied", None);
    let came = Some(rig.time + 5 * SECOND);
    rig.wait(1, CUT);
    for (job, first_try, length) in
        [("live", None, 3), ("applied", came, 3), ("new", came, 4), ("lapsed", came, 5)]
    {
        assert_eq!(send(&mut rig, job, first_try), Reply::Integer(length), "{job}");
    }
}

/// The shard stands still with an envelope unsettled. A push that it has long forgotten comes again meanwhile, and is held.
fn list_after_a_standstill() -> Reply {
    let rig = &mut Rig::new();
    lives::settle(rig);
    rig.push("rpush q job");
    rig.time += CUT;
    lives::settle(rig);
    rig.push("rpush r unsettled");
    let first_try = Some(rig.time + 3 * SECOND);
    rig.time += CUT;
    lives::write_off(rig, 0);
    let screen = Screen { keys: vec!["q".into()], first_try, ..Screen::default() };
    rig.behind(screen, command("rpush q job"));
    rig.read("lrange q 0 -1")
}

#[test]
fn so_is_one_that_was_held_while_its_shard_stood_still() {
    assert_eq!(list_after_a_standstill(), list("job job"));
    switch::take_out([crate::Rule::WaitsCountFromFindings]);
    assert_eq!(list_after_a_standstill(), list("job"));
}

#[test]
#[should_panic(expected = "it is refused within its hold")]
fn known_bug_a_held_push_is_refused_if_more_items_have_lapsed_than_leave_a_trace() {
    let mut rig = Rig::limited_to(8 * MIB);
    rig.push("rpush q applied");
    let first_try = Some(rig.time + SECOND);
    for round in 0..3 {
        assert!(
            !rig.push(&format!("rpush r{}", numbered(&format!("{round}:"), 10_000))).is_error()
        );
        rig.wait(1, ONCE_WINDOW + SECOND);
    }
    (0..100).for_each(|_| _ = rig.wait(1, SECOND));
    let screen = Screen { keys: vec!["q".into()], first_try, ..Screen::default() };
    rig.behind(screen.clone(), command("rpush q applied"));
    assert_eq!(rig.read("lrange q 0 -1"), list("applied"));
    assert!(
        !rig.behind(screen, command("rpush q new")).is_error(),
        "it is refused within its hold"
    );
}

#[test]
fn an_id_that_has_lapsed_in_a_long_outage_does_not_run_again() {
    for is_in_long_outage in [true, false] {
        let mut rig = Rig::new();
        rig.run_op(once("id", "incr n"));
        rig.time += CUT;
        let payload = Payload { is_in_long_outage, ..Payload::empty() };
        rig.state.apply(rig.time, payload.encode_to_vec().into());
        rig.restart();
        rig.wait(1, CUT);
        let expected =
            if is_in_long_outage { Reply::error(wire::FORGOTTEN) } else { Reply::Integer(2) };
        assert_eq!(rig.run_op(once("id", "incr n")), expected);
    }
}
