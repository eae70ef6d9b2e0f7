//! Undelivered items go back by themselves, once, and no others do.

use super::*;

impl Rig {
    /// Runs the pops in one batch, and reports that none of their replies was sent.
    pub(super) fn pop_in_vain(&mut self, pops: &[Op]) {
        let first = self.received(2) + 1;
        self.send(2, pops);
        self.report_unsent(first);
    }

    /// Session 2 reports that of all its outcomes from this number on.
    pub(super) fn report_unsent(&mut self, first: u64) {
        self.report_unsent_of(2, first);
    }

    pub(super) fn report_unsent_of(&mut self, session: u64, first: u64) {
        let receipts =
            self.state.tables.sessions[&session].receipts.iter().filter(|it| it.number >= first);
        let ids = receipts.flat_map(|all| {
            all.iter().map(|it| ReceiptId { number: all.number, position: it.position })
        });
        let doubts = ids.map(|receipt| Doubt {
            receipt,
            undelivered: true,
            returns: true,
            ..Doubt::default()
        });
        let (through, doubts) = (self.received(session), doubts.collect());
        let settlement = Some(Settlement { through, doubts, ..Settlement::default() });
        let batch = Batch { settlement, ..self.batch(session, &[]) };
        self.apply(session, vec![batch]);
    }

    /// Runs the errands that replicas would send, twice each. Returns how many rounds that took.
    pub(super) fn run_returns(&mut self) -> usize {
        for round in 0.. {
            self.restart();
            let ops = Vec::from_iter(self.state.returning_keys().map(|(_, key)| Op::Return(key)));
            if ops.is_empty() {
                return round;
            }
            self.send(3, &[&ops[..], &ops].concat());
        }
        unreachable!()
    }
}

fn items(line: &str) -> Reply {
    Reply::Array(line.split(' ').map(Reply::bulk).collect())
}

#[test]
fn items_return_to_the_ends_that_they_left_in_their_old_order() {
    let mut rig = Rig::new();
    rig.run("rpush q a b c d e f g h i");
    let pops = ["lpop q", "brpop q 0", "lmpop 1 q left count 2", "rpop q 2", "blmpop 0 1 q right"];
    rig.pop_in_vain(&pops.map(command));
    rig.pop_in_vain(&[command("blpop q 0")]);
    assert_eq!((rig.read("lrange q 0 -1"), rig.run_returns()), (items("e"), 1));
    assert_eq!((rig.read("lrange q 0 -1"), rig.labels("q")), (items("a b c d e f g h i"), vec![]));
}

#[test]
fn so_do_those_that_a_run_of_pops_took() {
    let mut rig = Rig::new();
    rig.run("rpush q a b c d e f");
    rig.pop_in_vain(&["lpop q", "rpop q", "rpop q", "lpop q"].map(command));
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("a b c d e f"));
}

/// One push serves two nodes' workers, and the later is reported first.
#[test]
fn so_do_those_that_one_envelope_gave_to_different_sessions() {
    let mut rig = Rig::new();
    [2, 4].into_iter().for_each(|session| _ = rig.send(session, &[command("blpop q 0")]));
    rig.run("rpush q a b");
    let pushed = rig.state.tables.stamp;
    for session in [4, 2] {
        assert!(!rig.state.has_settled_through(pushed));
        rig.report_unsent_of(session, 0);
    }
    assert!(rig.state.has_settled_through(pushed));
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("a b"));
}

/// Each of four sessions pops, and each is reported only after the last one's items have gone back.
#[test]
fn so_do_those_that_are_reported_one_by_one_in_any_order() {
    let orders = (0..256).map(|it| [0, 2, 4, 6].map(|shift| 4 + (it >> shift & 3)));
    for order in orders.filter(|it| (4..8).all(|session| it.contains(&session))) {
        for (pop, jobs) in [("lpop q 2", "a b c a a d b a e"), ("rpop q 2", "e a b d a a c b a")] {
            let mut rig = Rig::new();
            rig.run(&format!("rpush q {jobs}"));
            (4..8).for_each(|session| _ = rig.send(session, &[command(pop)]));
            for session in order {
                rig.report_unsent_of(session, 0);
                rig.run_returns();
            }
            assert_eq!(rig.read("lrange q 0 -1"), items(jobs), "{order:?}");
        }
    }
}

#[test]
fn a_late_item_goes_behind_only_those_that_were_away_with_it_and_are_still_first() {
    let mut rig = Rig::new();
    rig.run("rpush q a b c d");
    rig.send(2, &[command("lpop q 2")]);
    rig.send(4, &[command("lpop q")]);
    rig.report_unsent(0);
    rig.run_returns();
    assert_eq!(rig.run("lpop q"), Reply::bulk("a"));
    rig.report_unsent_of(4, 0);
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("b c d"));
    rig.pop_in_vain(&[command("lpop q")]);
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("b c d"));
}

#[test]
fn an_item_that_its_return_hands_to_a_worker_in_vain_is_first_again() {
    let mut rig = Rig::new();
    rig.run("rpush q a b");
    rig.pop_in_vain(&[command("lpop q 2")]);
    rig.send(4, &[command("blpop q 0")]);
    rig.run_returns();
    rig.report_unsent_of(4, 0);
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("a b"));
}

#[test]
fn a_late_flood_goes_behind_an_earlier_one() {
    let (mut rig, jobs) = (Rig::new(), numbered("job", 16_001));
    rig.run(&format!("rpush q{jobs}"));
    [2, 4].into_iter().for_each(|session| _ = rig.send(session, &[command("lpop q 8000")]));
    for session in [2, 4] {
        rig.report_unsent_of(session, 0);
        rig.run_returns();
    }
    assert!(rig.read("lrange q 0 -1") == items(jobs.trim()));
}

#[test]
fn members_return_with_their_scores_but_overwrite_no_newer_one() {
    let mut rig = Rig::new();
    rig.run("sadd s a");
    rig.run("zadd z 1 a 2 b");
    rig.pop_in_vain(&["spop s", "zpopmin z 2"].map(command));
    rig.run("zadd z 9 a");
    rig.run_returns();
    assert_eq!(
        [rig.read("sismember s a"), rig.read("zcount z 2 2"), rig.read("zcount z 9 9")],
        [1; 3].map(Reply::Integer)
    );
    assert_eq!(rig.state.stats().unclaimed, 0);
}

#[test]
fn a_returned_item_wakes_a_parked_worker() {
    let mut rig = Rig::new();
    rig.run("rpush q job");
    rig.pop_in_vain(&[command("lpop q")]);
    rig.send(4, &[command("blpop q 0")]);
    let batch = rig.batch(3, &[Op::Return("q".into())]);
    assert_eq!(rig.apply(4, vec![batch]), [(Outcome::Took, items("q job"))]);
}

#[test]
fn nothing_returns_that_may_have_been_delivered_or_was_popped_before_the_upgrade() {
    let mut rig = Rig { is_at_level_1: true, ..Rig::new() };
    rig.run("rpush q doubtful once listed open");
    rig.pop_in_vain(&[command("rpop q")]);
    assert_eq!(rig.run("wb.requeue q 1 back"), keyspace::errors::SYNTAX);
    rig.send(2, &[command("rpop q")]);
    rig.is_at_level_1 = false;
    rig.wait(3, Duration::ZERO);
    rig.report_unsent(0);
    rig.pop_in_vain(&[once("id", "rpop q")]);
    rig.run("rpop q");
    rig.doubt(1, 1);
    assert_eq!((rig.run_returns(), rig.run_op(Op::Return("q".into()))), (0, Reply::Integer(0)));
    let labels = ["undelivered", "undelivered", "in-doubt", "in-doubt"];
    assert_eq!(rig.labels("q"), labels.map(Reply::bulk));
    // An operator can still put each back at its own end.
    rig.run("rpush q new");
    assert_eq!(rig.run("wb.requeue q 4 back"), Reply::Integer(1));
    assert_eq!(rig.read("lrange q 0 -1"), items("new doubtful"));
}

#[test]
fn an_item_whose_key_has_another_type_stays_in_the_ledger_for_the_operator() {
    let mut rig = Rig::new();
    rig.run("rpush q a b");
    rig.pop_in_vain(&[command("lpop q 2")]);
    rig.run("set q text");
    assert_eq!((rig.run_returns(), rig.read("get q")), (1, Reply::bulk("text")));
    rig.run("del q");
    assert_eq!((rig.run_returns(), rig.labels("q")), (0, vec![Reply::bulk("undelivered"); 2]));
}

#[test]
fn a_flood_returns_in_parts_even_to_a_full_shard() {
    let mut rig = Rig::new();
    let jobs = numbered("job", 10_000);
    rig.run(&format!("rpush q{jobs} x:3000000"));
    rig.pop_in_vain(&["lpop q 10000", "lpop q"].map(command));
    rig.run("set ballast x:2000000");
    rig.memory_limit = Some(MIB as u64);
    assert!(rig.run_returns() > 1);
    assert_eq!(
        (rig.read("lrange q 0 -2"), rig.read("llen q")),
        (items(&jobs[1..]), Reply::Integer(10_001))
    );
}

#[test]
fn an_item_returns_after_a_restore_unless_someone_has_settled_it() {
    let mut rig = Rig::new();
    rig.run("rpush q a b c");
    rig.pop_in_vain(&[command("lpop q 3")]);
    rig.run("wb.drop q 1");
    rig.run("wb.requeue q 3");
    rig.found_on(rig.back_up());
    rig.next_seqs.clear();
    rig.run_returns();
    assert_eq!(rig.read("lrange q 0 -1"), items("b c"));
}

#[test]
fn a_key_that_returning_items_make_anew_ends_as_the_old_one_would_have() {
    for (add, pop) in [("rpush q a b c", "lpop q"), ("sadd q a b c", "spop q")] {
        for (wait, ttl, listed) in [(1, 3, 0), (5, -2, 3)] {
            let mut rig = Rig::new();
            rig.run(add);
            rig.run("expire q 4");
            rig.pop_in_vain(&[pop; 3].map(command));
            rig.wait(1, wait * SECOND);
            rig.run_returns();
            assert_eq!((rig.run("ttl q"), rig.labels("q").len()), (Reply::Integer(ttl), listed));
        }
    }
}

#[test]
fn a_key_that_is_made_anew_has_its_last_end_and_not_that_at_the_pop() {
    let kinds = [
        ("rpush q a b c", "lpop q", "lpop q 2"),
        ("rpush q a b c", "lpop q", "ltrim q 1 0"),
        ("sadd q a b c", "spop q", "spop q 2"),
        ("zadd q 1 a 2 b 3 c", "zpopmin q", "zpopmax q 2"),
        ("zadd q 1 a 2 b 3 c", "zpopmin q", "zremrangebyscore q 0 9"),
    ];
    // The TTL after 1 s and after 11 s. With -2 the item stays in the ledger.
    let changes = [
        ("exists q", [9, -2]),
        ("persist q", [-1, -1]),
        ("expire q 3600", [3599, 3589]),
        ("expire q 3", [2, -2]),
        ("del q", [-1, -1]),
        ("rename q {q}other", [-1, -1]),
        ("flushall", [-1, -2]),
    ];
    for (add, pop, drain) in kinds {
        for (change, ttls) in changes {
            for (wait, ttl) in [1, 11].into_iter().zip(ttls) {
                let mut rig = Rig::new();
                rig.send(1, &[add, "expire q 10"].map(command));
                rig.pop_in_vain(&[command(pop)]);
                rig.send(1, &[change, drain].map(command));
                rig.wait(3, wait * SECOND);
                rig.run_returns();
                assert_eq!(rig.run("ttl q"), Reply::Integer(ttl), "{change}, {drain}, {wait} s");
                assert_eq!(rig.labels("q").contains(&Reply::bulk("undelivered")), ttl == -2);
            }
        }
    }
}

#[test]
fn that_holds_within_one_envelope_and_for_a_ttl_that_came_after_the_pop() {
    for (first, then, ttl) in [("expire q 10", "persist q", -1), ("persist q", "expire q 10", 10)] {
        let mut rig = Rig::new();
        rig.pop_in_vain(&["rpush q a b", first, "lpop q", then, "lrem q 0 b"].map(command));
        // This empties the key once more, and is rolled back.
        assert!(rig.run_op(multi(["rpush q c", "lrem q 0 c", "wb.done {q}t 1"])).is_error());
        rig.run_returns();
        assert_eq!(rig.run("ttl q"), Reply::Integer(ttl), "{then}");
    }
}

#[test]
fn an_item_stays_in_the_ledger_if_its_key_has_expired_whether_or_not_that_is_remembered() {
    for is_forgotten in [false, true] {
        let mut rig = Rig::new();
        rig.pop_in_vain(&["rpush q a b", "expire q 2", "lpop q"].map(command));
        (0..4).for_each(|_| _ = rig.wait(1, SECOND));
        if is_forgotten {
            rig.state.keyspace.thin_tombstones(0, rig.state.tables.stamp, Default::default);
        }
        rig.run_returns();
        assert_eq!((rig.run("ttl q"), rig.labels("q").len()), (Reply::Integer(-2), 1));
    }
}

#[test]
fn a_returning_item_undoes_no_later_change_of_its_keys_expiry() {
    for (change, others, ttl) in
        [("persist q", 0, -1), ("expire q 99", 1, 99), ("expire q 99", 5, 99)]
    {
        let mut rig = Rig::new();
        rig.run("rpush q a b");
        rig.run("expire q 4");
        rig.pop_in_vain(&[command("lpop q")]);
        rig.send(2, &[change, "lpop q", "sadd other a"].map(command));
        (0..others).for_each(|_| _ = rig.send(2, &vec![command("expire other 9"); 1000]));
        rig.run_returns();
        assert_eq!(rig.run("ttl q"), Reply::Integer(ttl), "{change} {others}");
    }
}

#[test]
fn an_emptied_key_gets_its_end_back_however_many_other_keys_have_gone() {
    for is_listed in [false, true] {
        let mut rig = Rig::new();
        rig.send(1, &["rpush q a", "expire q 10"].map(command));
        let first = rig.received(2) + 1;
        rig.send(2, &[command("lpop q")]);
        rig.send(1, &["rpush q b", "expire q 1000", "lpop q"].map(command));
        is_listed.then(|| rig.report_unsent(first));
        let watch = rig.watch("q");
        (0..rig.state.limits().tombstones() / 512).for_each(|round| rig.churn(round));
        assert_ne!(rig.exec(&watch), "nil", "the key has not changed");
        (!is_listed).then(|| rig.report_unsent(first));
        rig.restart();
        rig.run_returns();
        let ttl = rig.run("ttl q");
        assert!(matches!(ttl, Reply::Integer(900..=1000)), "{ttl:?}");
    }
}

/// A shared connection may have each of its pops suspected, for as long as its shard is full or another is away.
#[test]
fn weak_doubts_are_listed_but_never_fill_the_ledger() {
    let mut rig = Rig::limited_to(MIB);
    let mut pop = |is_weak| {
        rig.run("rpush q x:10000");
        assert_eq!(rig.send(2, &[command("lpop q")])[0].0, Outcome::Took);
        let through = rig.received(2);
        let receipt = ReceiptId { number: through, position: 0 };
        let doubts = vec![Doubt { receipt, is_weak, ..Doubt::default() }];
        let settlement = Some(Settlement { through, doubts, ..Settlement::default() });
        let batch = Batch { settlement, ..rig.batch(2, &[]) };
        rig.apply(2, vec![batch]);
        assert!(!rig.state.tables.sessions[&2].has_receipts());
        rig.labels("q").len()
    };
    let listed = Vec::from_iter((0..200).map(|_| pop(true)));
    assert_eq!((listed[0], listed[199]), (1, 7));
    assert_eq!(pop(false), 8);
}
