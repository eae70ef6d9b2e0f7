//! What the ledger keeps, what gives way in it, and what happens when it is full.

use keyspace::errors::LEDGER_FULL;
use wire::{Unseen, UnseenRank};

use super::*;

const LIMIT: usize = 2 * MIB;

fn unseen(rank: UnseenRank, kind: u32) -> Option<Unseen> {
    Some(Unseen { rank: rank as i32, kind })
}

impl Rig {
    fn at_level_1() -> Rig {
        Rig { is_at_level_1: true, ..Rig::new() }
    }

    /// Pushes so many items and takes them in a transaction. Returns its receipt.
    fn take(&mut self, key: &str, items: usize) -> ReceiptId {
        self.run(&format!("rpush {key}{}", numbered("job", items)));
        let reply = self.run_op(multi([&*format!("lpop {key} {items}")]));
        assert!(!reply.is_error(), "{reply:?}");
        ReceiptId { number: self.received(1), position: 0 }
    }

    /// Sends one settlement, with a doubt of this receipt for each label.
    fn label(&mut self, receipt: ReceiptId, labels: &[Option<Unseen>]) {
        let doubt = |&unseen| Doubt { receipt, unseen, ..Doubt::default() };
        let (through, doubts) = (self.received(1), labels.iter().map(doubt).collect());
        let settlement = Some(Settlement { through, doubts, ..Settlement::default() });
        let batch = Batch { settlement, ..self.batch(1, &[]) };
        self.apply(1, vec![batch]);
    }

    fn list(&mut self, key: &str, items: usize, label: Option<Unseen>) {
        let receipt = self.take(key, items);
        self.label(receipt, &[label]);
    }

    pub(super) fn labels(&self, key: &str) -> Vec<Reply> {
        let Reply::Array(entries) = self.read(&format!("wb.unclaimed {key}")) else { panic!() };
        let label = |entry| if let Reply::Array(it) = entry { it[4].clone() } else { entry };
        entries.into_iter().map(label).collect()
    }
}

#[test]
fn a_flood_pushes_out_only_unseen_entries_of_its_own_sort() {
    let mut rigs = [(); 2].map(|()| Rig { is_at_level_1: true, ..Rig::limited_to(LIMIT) });
    for (rig, restarts) in rigs.iter_mut().zip([false, true]) {
        rig.list("events", 5000, None);
        rig.list("due", 50, unseen(UnseenRank::Plain, 1));
        rig.list("results", 50, unseen(UnseenRank::Matched, 2));
        // Each is larger than the flood's keys, and differs from them only in its rank or its kind.
        rig.list("rank", 3000, unseen(UnseenRank::Missed, 2));
        rig.list("kind", 3000, unseen(UnseenRank::Plain, 3));
        for turn in 0..20 {
            rig.list("events", 2000, unseen(UnseenRank::Plain, 1));
            rig.list(&format!("result{turn}"), 1600, unseen(UnseenRank::Plain, 2));
            if restarts && turn == 16 {
                rig.restart();
            }
        }
        assert_eq!(rig.labels("events")[..5000], vec![Reply::bulk("in-doubt"); 5000]);
        for (key, count) in [("due", 50), ("results", 50), ("rank", 3000), ("kind", 3000)] {
            assert_eq!(rig.labels(key), vec![Reply::bulk("unseen"); count]);
        }
        let Stats { unclaimed, unseen, unseen_dropped, .. } = rig.state.stats();
        assert_eq!((unclaimed, unseen + unseen_dropped as usize), (5000, 78_100));
        assert_eq!(unseen, 32_768);
        let overview = Reply::Array(vec![Reply::bulk("events"), Reply::Integer(5000)]);
        assert_eq!(rig.read("wb.unclaimed"), Reply::Array(vec![overview]));
    }
    assert!(rigs[0].state.tables.encode() == rigs[1].state.tables.encode());
}

/// One rank's fair share of a single room would be half of it.
#[test]
fn no_flood_in_calm_pushes_out_an_entry_that_a_fault_was_near() {
    let mut rig = Rig::at_level_1();
    for _ in 0..10 {
        rig.list("due", 1500, unseen(UnseenRank::Spared, 1));
        rig.list("due", 1500, unseen(UnseenRank::Troubled, 1));
    }
    (0..20).for_each(|_| rig.list("events", 2000, unseen(UnseenRank::Plain, 1)));
    assert_eq!(rig.state.ledger().iter().filter(|it| it.key == "due").count(), 30_000);
    assert_eq!(rig.state.stats().unseen, 30_000 + 32_768);
}

#[test]
fn the_entries_of_level_1_all_outlast_it() {
    let mut rig = Rig::at_level_1();
    rig.list("due", 1, unseen(UnseenRank::Plain, 1));
    rig.list("due", 1, None);
    rig.is_at_level_1 = false;
    (0..17).for_each(|_| rig.list("due", 2000, unseen(UnseenRank::Plain, 1)));
    rig.restart();
    assert_eq!(rig.state.stats().unseen, 34_001);
    assert_eq!(rig.labels("due")[..2], ["unseen", "in-doubt"].map(Reply::bulk));
    assert_eq!(rig.run("wb.requeue due 1"), Reply::Integer(1));
    assert_eq!(rig.run("lpop due"), Reply::bulk("job0"));
}

#[test]
fn a_receipt_that_was_spared_is_unseen_if_its_gateway_falls_silent() {
    let mut rig = Rig::at_level_1();
    let [spared, other] = ["a", "b"].map(|key| rig.take(key, 1));
    let (through, renewed) = (other.number, vec![spared.number, other.number]);
    let settlement = Settlement { through, renewed, spared: vec![spared], ..Settlement::default() };
    let batch = Batch { settlement: Some(settlement), ..rig.batch(1, &[]) };
    rig.apply(1, vec![batch]);
    rig.restart();
    rig.wait(2, 6 * SECOND);
    assert_eq!(
        ["a", "b"].map(|key| rig.labels(key)),
        ["unseen", "in-doubt"].map(|it| [Reply::bulk(it)])
    );
}

#[test]
fn a_known_failure_outranks_unseen_in_either_order() {
    let plain = unseen(UnseenRank::Plain, 1);
    for is_overdue in [false, true] {
        for (labels, expected) in
            [([plain, None], "in-doubt"), ([None, plain], "in-doubt"), ([plain, plain], "unseen")]
        {
            let mut rig = Rig::at_level_1();
            let receipt = rig.take("q", 1);
            rig.wait(2, if is_overdue { 6 * SECOND } else { SECOND });
            rig.label(receipt, &labels);
            assert_eq!(rig.labels("q"), [Reply::bulk(expected)]);
            assert_eq!(rig.run("wb.requeue q 1"), Reply::Integer(1));
        }
    }
}

#[test]
fn a_full_ledger_stops_the_key_that_has_filled_it_until_entries_are_settled() {
    let mut rig = Rig::limited_to(LIMIT);
    rig.list("q", 4200, None);
    rig.send(2, &[command("blpop q 0")]);
    rig.run("rpush q a b c");
    let pops = [command("lpop q"), multi(["lrange q 0 0", "ltrim q 1 -1"]), once("id", "lpop q")];
    for pop in &pops {
        assert_eq!(rig.run_op(pop.clone()), LEDGER_FULL);
    }
    assert_eq!(rig.run("lmove q empty left left"), Reply::bulk("a"));
    assert_eq!([rig.read("llen q"), rig.read("llen empty")], [2, 1].map(Reply::Integer));
    for id in 1..=400 {
        assert_eq!(rig.run(&format!("wb.drop q {id}")), Reply::Integer(1));
    }
    assert_eq!(rig.run_op(pops[2].clone()), Reply::bulk("b"));
}

#[test]
fn a_full_ledger_stops_no_other_key_though_that_has_more_entries() {
    let mut rig = Rig::limited_to(LIMIT);
    rig.list("small", 100, None);
    rig.run("rpush large x:1000000 x:1000000");
    rig.run("lpop large 2");
    rig.label(ReceiptId { number: rig.received(1), position: 0 }, &[None]);
    for (key, popped) in
        [("large", LEDGER_FULL), ("small", Reply::bulk("a")), ("new", Reply::bulk("a"))]
    {
        assert_eq!(rig.run(&format!("rpush {key} a x:300000")), Reply::Integer(2));
        assert_eq!(rig.run(&format!("lpop {key}")), popped);
    }
    assert!(rig.state.stats().is_ledger_full && rig.state.used_bytes() < LIMIT / 2);
}

#[test]
fn ever_new_keys_cannot_make_the_ledger_grow_without_bound() {
    let mut rig = Rig::limited_to(LIMIT);
    let is_refused = |key: &usize| {
        rig.run(&format!("rpush q{key} x:2000000"));
        let reply = rig.run(&format!("lpop q{key}"));
        rig.label(ReceiptId { number: rig.received(1), position: 0 }, &[None]);
        reply == LEDGER_FULL
    };
    assert!((0..100).find(is_refused).is_some_and(|key| key > 1));
}

/// A hung worker has two equal jobs. An operator puts one back from the history, and the worker is killed.
#[test]
fn an_item_that_was_put_back_from_the_history_is_not_requeued_as_well() {
    for is_listed_first in [false, true] {
        let mut rig = Rig::new();
        rig.run("rpush q twin twin");
        rig.state.history.take();
        rig.run("lpop q 2");
        let batch = rig.state.history.take().remove(0);
        let record = keyspace::history::records(&batch.series[0]).last().unwrap();
        let name = wire::RecordName { id: record.id(), time: record.time, index: record.index };
        let receipt = ReceiptId { number: rig.received(1), position: 0 };
        let kill = |rig: &mut Rig| rig.label(receipt, &[None]);
        is_listed_first.then(|| kill(&mut rig));
        let id = format!("\0{}", Once::id_to_settle(name)).into();
        rig.send(2, &[Op::Once(Once { id, digest: "lpush".into() }, words("lpush q twin"))]);
        rig.restart();
        kill(&mut rig);
        (1..=2).for_each(|entry| drop(rig.run(&format!("wb.requeue q {entry}"))));
        assert_eq!((rig.read("llen q"), rig.labels("q")), (Reply::Integer(2), Vec::new()));
    }
}

/// The pops are all made before any is known to be lost. Each entry has a copy of the key.
#[test]
fn open_receipts_count_towards_the_ledgers_bound() {
    let bound = LIMIT / 2 + Level::FIRST.limits().open_receipts_bytes();
    let mut rig = Rig::limited_to(LIMIT);
    rig.run(&format!("rpush x:4000{}", " 7".repeat(100_000)));
    let mut pop = || rig.run("lpop x:4000 500");
    assert_eq!(std::iter::repeat_with(&mut pop).take(200).find(Reply::is_error), Some(LEDGER_FULL));
    rig.restart();
    assert_eq!(rig.run("lpop x:4000"), LEDGER_FULL);
    assert!(rig.state.stats().is_ledger_full);
    let Reply::Integer(left) = rig.read("llen x:4000") else { panic!() };
    assert!(((100_000 - left as usize) * (4000 + 256)).abs_diff(bound) < 4 * MIB, "{left}");
    rig.label(ReceiptId::default(), &[]);
    assert_eq!(rig.run("lpop x:4000"), Reply::bulk("7"));
}
