//! One removal has one entry, however many reports of it come, and in whatever order.

use wire::{Recallable, Recalled, Receipt};

use super::*;
use crate::state::Mark;

impl Rig {
    /// Runs a pop, and returns the copies that its gateway would keep.
    pub(super) fn pop_unread(&mut self, session: u64, pop: Op) -> Vec<Recalled> {
        self.send(session, &[pop]);
        self.last_items(session)
    }

    fn last_items(&self, session: u64) -> Vec<Recalled> {
        let outcomes = self.state.tables.outcomes_after(session, 0).last().unwrap().clone();
        let items = Receipt::unpack(outcomes.receipts, outcomes.replies);
        let recall = |(name, receipt)| Recalled { name, popped_at: outcomes.time, receipt };
        Receipt::named((session, outcomes.number), outcomes.rank, items).map(recall).collect()
    }

    /// Session 1 confirms all its replies, and recalls these items. Returns whether the shard has answered.
    pub(super) fn recall(&mut self, items: &[Recalled]) -> bool {
        self.confirm_and_recall(self.received(1), items)
    }

    pub(super) fn recall_only(&mut self, items: &[Recalled]) -> bool {
        self.confirm_and_recall(0, items)
    }

    fn confirm_and_recall(&mut self, through: u64, items: &[Recalled]) -> bool {
        let recalled = items.to_vec();
        self.tell_ledger(Settlement { through, recalled, ..Settlement::default() })
    }

    fn tell_ledger(&mut self, settlement: Settlement) -> bool {
        let batches = vec![Batch { settlement: Some(settlement), ..self.batch(1, &[]) }];
        self.time += Duration::from_micros(1);
        let payload = Payload { batches, ..Payload::empty() }.encode_to_vec();
        let responses = self.state.apply(self.time, payload.into());
        self.state.check_invariants();
        self.restart();
        matches!(responses[..], [(1, Response::Settled(_))])
    }

    /// Requeues the key's entries as `waybill unclaimed` does.
    pub(super) fn requeue_in_order(&mut self, key: &str) {
        let listing = self.send(9, &[command(&format!("wb.unclaimed {key} 99 0 withorder"))]);
        let Reply::Array(entries) = &listing[0].1 else { panic!("{listing:?}") };
        let mut order = Vec::from_iter(entries.iter().map(|entry| {
            let Reply::Array(fields) = entry else { panic!("{entry:?}") };
            let [Reply::Bulk(order), Reply::Integer(id), ..] = &fields[..] else {
                panic!("{entry:?}")
            };
            (order, id)
        }));
        order.sort();
        for (_, id) in order.into_iter().rev() {
            self.send(9, &[command(&format!("wb.requeue {key} {id} back"))]);
        }
    }

    /// Gives every entry of the key to this command.
    pub(super) fn settle_all(&mut self, verb: &str, key: &str) {
        for id in Vec::from_iter(self.state.ledger().iter().map(|it| it.id)) {
            assert_eq!(
                self.send(9, &[command(&format!("{verb} {key} {id}"))])[0].1,
                Reply::Integer(1)
            );
        }
    }
}

fn in_doubt(count: usize) -> Vec<Reply> {
    vec![Reply::bulk("in-doubt"); count]
}

#[test]
fn equal_items_are_each_listed_once_however_often_they_are_recalled() {
    let mut rig = Rig::new();
    rig.run("rpush q twin twin twin");
    let items = rig.pop_unread(1, command("lpop q 3"));
    for some in [0..1, 0..2, 1..3, 0..2] {
        assert!(rig.recall(&items[some]));
    }
    assert_eq!(rig.labels("q"), in_doubt(3));
}

#[test]
fn a_recall_adds_nothing_to_any_other_report_even_if_that_has_been_settled() {
    let reports: [fn(&mut Rig); 4] = [
        |rig| _ = rig.wait(2, 6 * SECOND),
        |rig| rig.doubt(1, 1),
        |rig| rig.state.tables.end_sessions(),
        |rig| rig.found_on(rig.back_up()),
    ];
    for report in reports {
        for verb in [None, Some("wb.requeue"), Some("wb.drop")] {
            let mut rig = Rig::new();
            rig.run("rpush q twin twin");
            let items = rig.pop_unread(1, command("lpop q 2"));
            report(&mut rig);
            assert_eq!(rig.labels("q"), in_doubt(2));
            verb.inspect(|verb| rig.settle_all(verb, "q"));
            lives::settle(&mut rig);
            rig.restart();
            assert!(rig.recall(&items));
            assert_eq!(rig.labels("q"), in_doubt(if verb.is_none() { 2 } else { 0 }));
        }
    }
}

#[test]
fn an_entry_that_a_confirmation_has_cleared_comes_back_with_the_recall() {
    let mut rig = Rig::new();
    rig.run("rpush q job");
    let items = rig.pop_unread(1, command("lpop q"));
    rig.wait(2, 6 * SECOND);
    rig.recall(&[]);
    assert_eq!(rig.labels("q"), []);
    rig.recall(&items);
    assert_eq!(rig.labels("q"), in_doubt(1));
}

/// Its gateway's confirmation is applied after its recall.
#[test]
fn no_confirmation_clears_an_entry_that_has_been_recalled() {
    let mut rig = Rig::new();
    rig.run("rpush q job");
    let recalled = rig.pop_unread(1, command("lpop q"));
    rig.wait(2, 6 * SECOND);
    rig.recall_only(&recalled);
    rig.recall(&[]);
    assert_eq!(rig.labels("q"), in_doubt(1));
}

#[test]
fn a_recalled_item_is_listed_though_every_replica_has_restarted_since_its_pop() {
    let mut rig = Rig::new();
    rig.run("rpush q job");
    let items = rig.pop_unread(1, command("lpop q"));
    rig.recall(&[]);
    rig.hear_of_cold_start(rig.time + SECOND);
    rig.recall(&items);
    assert_eq!(rig.labels("q"), in_doubt(1));
}

#[test]
fn a_recalled_item_is_not_listed_beside_the_repeat_that_has_got_it() {
    for is_recalled_first in [false, true] {
        let mut rig = Rig::new();
        rig.run("rpush q job");
        let pop = |rig: &mut Rig, session| rig.pop_unread(session, once("id", "lpop q"));
        let items = pop(&mut rig, 1);
        (!is_recalled_first).then(|| pop(&mut rig, 2));
        rig.recall(&items);
        assert_eq!(rig.labels("q").len(), usize::from(is_recalled_first));
        pop(&mut rig, 2);
        assert_eq!(rig.labels("q"), []);
        // Nor once the repeat's own entry has been requeued, or the id has been forgotten.
        rig.doubt(2, 1);
        rig.settle_all("wb.requeue", "q");
        for wait in [Duration::ZERO, 2 * ONCE_WINDOW] {
            rig.wait(2, wait);
            rig.recall(&items);
            assert_eq!((rig.labels("q"), rig.read("llen q")), (Vec::new(), Reply::Integer(1)));
        }
    }
}

#[test]
fn a_removal_that_is_older_than_every_mark_is_listed_all_the_same() {
    let mut rig = Rig::new();
    rig.run("rpush q old");
    let old = rig.pop_unread(1, command("lpop q"));
    rig.recall(&[]);
    settle_more_than_are_remembered(&mut rig, &[]);
    rig.run("rpush q new");
    let new = rig.pop_unread(1, command("lpop q"));
    rig.recall(&[old, new].concat());
    assert_eq!(Vec::from_iter(rig.state.ledger().iter().map(|it| &it.item)), ["old", "new"]);
    assert_eq!(rig.labels("q"), in_doubt(2));
}

#[test]
fn a_repeat_whose_reply_is_lost_lists_the_items_that_were_confirmed_but_never_read() {
    for (fill, pop, length) in [
        ("rpush q twin twin x:5000", "rpop q 3", "llen q"),
        ("zadd q 1 a 2 b 3 c", "zpopmin q 3", "zcount q 1 3"),
    ] {
        let mut rig = Rig::new();
        rig.run(fill);
        let items = rig.pop_unread(1, once("id", pop));
        rig.recall(&[]);
        let repeated = rig.pop_unread(2, once("id", pop));
        let dated =
            |it: &Recalled| Receipt { removed_at: Some(it.popped_at), ..it.receipt.clone() };
        assert!(items.iter().map(dated).eq(repeated.iter().map(|it| it.receipt.clone())));
        rig.doubt(2, 1);
        rig.recall(&items);
        assert_eq!(rig.labels("q"), in_doubt(3));
        rig.settle_all("wb.requeue", "q");
        assert_eq!(rig.read(length), Reply::Integer(3));
    }
}

/// Seed 3001272. There a `WB.ONCE` goes by its database's first slot, and an entry by its key's.
#[test]
fn a_repeat_or_a_put_back_stops_a_recall_in_any_database() {
    let all = SlotSet::all();
    let state = State::new(all.clone(), Keyspace::new(all), Tables::default());
    let mut rig = Rig { state, ..Rig::new() };
    let run = |rig: &mut Rig, op: Op| {
        let mut ops = Vec::new();
        push_op(&mut ops, &op.encode_in(Database::new(6).unwrap(), Protocol::Resp2));
        let batch = Batch { ops: ops.into(), ..rig.batch(1, &[op]) };
        assert!(!rig.apply(1, vec![batch])[0].1.is_error());
        rig.last_items(1)
    };
    run(&mut rig, command("rpush q a b c"));
    let repeated = run(&mut rig, once("id", "lpop q"));
    run(&mut rig, once("id", "lpop q"));
    rig.state.history.take();
    let put_back = run(&mut rig, command("lpop q"));
    let batch = rig.state.history.take().remove(0);
    let record = keyspace::history::records(&batch.series[0]).last().unwrap();
    let name = wire::RecordName { id: record.id(), time: record.time, index: record.index };
    let id = format!("\0{}", Once::id_to_settle(name)).into();
    let unread = run(&mut rig, command("lpop q"));
    run(&mut rig, Op::Once(Once { id, digest: "lpush".into() }, words("lpush q b")));
    assert!(rig.recall(&[repeated, put_back, unread].concat()));
    assert_eq!(Vec::from_iter(rig.state.ledger().iter().map(|it| &it.item)), ["c"]);
}

/// Pops a job under `WB.ONCE`. Returns the op by which the history puts it back, and the hash of its removal.
fn pop_once(rig: &mut Rig) -> (Op, u64) {
    rig.run("rpush q job");
    rig.send(1, &[once("id", "lpop q")]);
    let time = rig.state.tables.stamp;
    let hash = keyspace::history::removal_hash(Database::ZERO, b"q", b"job", time);
    let name = wire::RecordName { id: hash + 1, time, index: 0 };
    let id = format!("\0{}", Once::id_to_settle(name)).into();
    (Op::Once(Once { id, digest: "lpush".into() }, words("lpush q job")), hash)
}

#[test]
fn a_pop_that_was_repeated_is_one_removal_to_the_ledger_and_the_history() {
    for is_put_back_first in [false, true] {
        let rig = &mut Rig::new();
        let (put_back, hash) = pop_once(rig);
        rig.send(2, &[once("id", "lpop q")]);
        rig.doubt(2, 1);
        rig.restart();
        is_put_back_first.then(|| rig.run_op(put_back));
        rig.state.history.take();
        rig.run("wb.requeue q 1");
        assert_eq!(rig.read("llen q"), Reply::Integer(1));
        let batch = rig.state.history.take().remove(0);
        let mut events = keyspace::history::records(&batch.series[2]).map(|it| it.event);
        assert!(
            is_put_back_first || events.any(|it| it == keyspace::history::Event::Settled(hash))
        );
    }
}

/// The job is listed and requeued between the operator's look and the put-back. Returns how often it is then queued.
fn copies_after_a_late_put_back() -> Reply {
    let rig = &mut Rig::new();
    let (Op::Once(once, args), _) = pop_once(rig) else { unreachable!() };
    let as_of = |looked| {
        let id = Once::id_to_settle_as_of(once.settled_record().unwrap(), looked);
        Op::Once(Once { id: format!("\0{id}").into(), ..once.clone() }, args.clone())
    };
    let looked = rig.state.tables.stamp;
    rig.doubt(1, 1);
    rig.run("wb.requeue q 1");
    let requeued = rig.state.tables.stamp;
    rig.restart();
    rig.run_op(as_of(looked));
    rig.run_op(Op::Once(once.clone(), args.clone()));
    let copies = rig.read("llen q");
    // Whoever has seen the requeue means an equal item, which goes back once under either form of its id.
    assert_eq!(rig.run_op(as_of(requeued)), Reply::Integer(2));
    assert_eq!(rig.run_op(Op::Once(once, args)), Reply::Integer(2));
    copies
}

#[test]
fn a_put_back_fails_if_its_job_has_been_requeued_since_its_sender_looked() {
    assert_eq!(copies_after_a_late_put_back(), Reply::Integer(1));
    switch::take_out([crate::Rule::RequeuesStopPutBacks]);
    assert_eq!(copies_after_a_late_put_back(), Reply::Integer(2));
}

/// Such a database keeps its ids in its first slot, whatever their keys.
#[test]
fn so_does_one_in_another_database() {
    let state = State::new(SlotSet::all(), Keyspace::new(SlotSet::all()), Tables::default());
    let (mut rig, database) = (Rig { state, ..Rig::new() }, Database::new(6).unwrap());
    let run = |rig: &mut Rig, op: Op| {
        let mut ops = Vec::new();
        push_op(&mut ops, &op.encode_in(database, Protocol::Resp2));
        let batch = Batch { ops: ops.into(), ..rig.batch(1, &[op]) };
        rig.apply(1, vec![batch]).remove(0).1
    };
    run(&mut rig, command("rpush q job"));
    run(&mut rig, command("lpop q"));
    let time = rig.state.tables.stamp;
    rig.doubt(1, 1);
    assert_eq!(run(&mut rig, command("wb.requeue q 1")), Reply::Integer(1));
    let hash = keyspace::history::removal_hash(database, b"q", b"job", time);
    let id = Once::id_to_settle_as_of(wire::RecordName { id: hash + 1, time, index: 0 }, time);
    let id = database.qualify(format!("\0{id}").as_bytes()).into_owned().into();
    let put_back = Op::Once(Once { id, digest: "lpush".into() }, words("lpush q job"));
    assert_eq!(run(&mut rig, put_back), Reply::error(wire::LEDGER_CHANGED));
}

/// A repeat of the pop withdraws the entry that the operator has seen. Returns the replies to two tries of the put-back.
fn put_back_a_withdrawn_entry() -> [Reply; 2] {
    let rig = &mut Rig::new();
    let (put_back, _) = pop_once(rig);
    let Op::Once(Once { id, .. }, _) = put_back.clone() else { unreachable!() };
    rig.doubt(1, 1);
    rig.send(2, &[once("id", "lpop q")]);
    let requeue = Op::Once(Once { id, digest: "requeue".into() }, words("wb.requeue q 1 left"));
    [requeue, put_back].map(|it| rig.run_op(it))
}

#[test]
fn a_put_back_whose_entry_has_been_withdrawn_fails_and_can_be_tried_again() {
    let refusal = Reply::error(wire::LEDGER_CHANGED);
    assert_eq!(put_back_a_withdrawn_entry(), [refusal, Reply::Integer(1)]);
    switch::take_out([crate::Rule::RequeuesStopPutBacks]);
    assert_eq!(put_back_a_withdrawn_entry()[0], Reply::Integer(0));
}

#[test]
fn a_repeat_does_not_hand_out_a_job_that_the_history_has_put_back() {
    for is_doubted in [false, true] {
        let rig = &mut Rig::new();
        let (put_back, _) = pop_once(rig);
        rig.send(3, &[put_back]);
        is_doubted.then(|| rig.doubt(1, 1));
        assert_error(rig.send(2, &[once("id", "lpop q")]).remove(0).1, "ERR the item");
    }
}

#[test]
fn a_put_back_that_has_failed_can_be_tried_again() {
    let rig = &mut Rig::new();
    let (put_back, _) = pop_once(rig);
    rig.run("set q string");
    assert_error(rig.run_op(put_back.clone()), "WRONGTYPE");
    rig.run("del q");
    (0..2).for_each(|_| assert_eq!(rig.run_op(put_back.clone()), Reply::Integer(1)));
}

/// Their node says meanwhile that it has copies only of the `kept` items.
fn settle_more_than_are_remembered(rig: &mut Rig, kept: &[Recalled]) {
    let (marks, part) = (rig.state.limits().settled_removals(), 4096);
    for _ in 0..=marks / part {
        rig.run(&format!("rpush q{}", " job".repeat(part)));
        rig.run(&format!("lpop q {part}"));
        rig.doubt(1, 1);
        let drops = rig.state.ledger().iter().map(|it| command(&format!("wb.drop q {}", it.id)));
        Vec::from_iter(drops).chunks(1024).for_each(|drops| _ = rig.send(9, drops));
        name_copies(rig, cluster::SlotSet::all(), kept);
    }
    assert_eq!(
        (rig.labels("q"), rig.state.ledger().marks.save().len()),
        (Vec::new(), marks + kept.len())
    );
}

#[test]
fn a_settled_job_is_not_listed_again_after_many_later_settlements() {
    let mut rig = Rig::new();
    rig.run("rpush q old");
    let old = rig.pop_unread(1, command("lpop q"));
    rig.doubt(1, 1);
    rig.settle_all("wb.drop", "q");
    settle_more_than_are_remembered(&mut rig, &old);
    rig.recall(&old);
    assert!(rig.labels("q").is_empty(), "it is listed again");
}

/// Leaves more marks of put-backs and of repeated pops than are remembered, for removals at this time.
pub(super) fn mark_more_than_are_remembered(rig: &mut Rig, time: Time) {
    for id in 0..=rig.state.limits().settled_removals() as u64 {
        rig.state.mark(Mark::of_put_back(wire::RecordName { id, time, index: 0 }, 0));
        rig.state.mark(Mark::of_repeated_pop(&[id.to_le_bytes(); 2].concat(), time, 0));
    }
}

/// The node says that it has copies of these items alone.
fn name_copies(rig: &mut Rig, slots: cluster::SlotSet, kept: &[Recalled]) {
    let times = kept.iter().map(|it| it.popped_at).collect();
    let word = Recallable { slots, through: rig.time, times };
    rig.tell_ledger(Settlement { recallable: Some(word.into()), ..Settlement::default() });
}

#[test]
fn a_job_that_was_put_back_or_popped_again_is_not_listed_after_many_later_ones() {
    for (is_put_back, is_node_silent) in [(true, true), (true, false), (false, true)] {
        let rig = &mut Rig::new();
        let ((put_back, _), old) = (pop_once(rig), rig.last_items(1));
        rig.send(2, &[if is_put_back { put_back } else { once("id", "lpop q") }]);
        if !is_node_silent {
            name_copies(rig, cluster::SlotSet::all(), &old);
            // A node with an old slot map does not speak for the job's slot.
            name_copies(rig, cluster::SlotSet::default(), &[]);
        }
        rig.restart();
        mark_more_than_are_remembered(rig, rig.time + 9 * SECOND);
        rig.recall(&old);
        assert!(rig.labels("q").is_empty(), "it is listed again");
    }
}

#[test]
fn marks_that_are_kept_for_a_node_are_forgotten_when_it_has_no_copy_left() {
    let rig = &mut Rig::new();
    pop_once(rig);
    let (count, old) = (rig.state.limits().settled_removals(), rig.last_items(1));
    mark_more_than_are_remembered(rig, old[0].popped_at);
    mark_more_than_are_remembered(rig, rig.time + 9 * SECOND);
    name_copies(rig, cluster::SlotSet::all(), &old);
    assert!(rig.state.ledger().marks.save().len() > 4 * count);
    (0..17).for_each(|_| name_copies(rig, cluster::SlotSet::all(), &[]));
    assert_eq!(rig.state.ledger().marks.save().len(), 3 * count);
}

/// The put-back has the time of the removal, and the node names that of the repeat.
#[test]
fn the_job_of_a_repeated_pop_that_was_put_back_is_not_listed_after_many_later_put_backs() {
    let rig = &mut Rig::new();
    let (put_back, _) = pop_once(rig);
    rig.send(1, &[once("id", "lpop q")]);
    let old = rig.last_items(1);
    rig.run_op(put_back);
    name_copies(rig, cluster::SlotSet::all(), &old);
    mark_more_than_are_remembered(rig, rig.time + 9 * SECOND);
    rig.recall(&old);
    assert!(rig.labels("q").is_empty(), "it is listed again");
}

#[test]
fn a_job_that_was_put_back_is_not_listed_however_many_marks_its_shard_keeps() {
    let [fewer, more] = [2, 10].map(|pools| {
        let rig = &mut Rig::new();
        rig.send(1, &["rpush other job", "lpop other"].map(command));
        let time = rig.state.tables.stamp;
        for id in 0..pools * rig.state.limits().settled_removals() as u64 {
            rig.state.mark(Mark::of_put_back(wire::RecordName { id, time, index: 0 }, 0));
        }
        let ((put_back, _), old) = (pop_once(rig), rig.last_items(1));
        rig.send(2, &[put_back]);
        mark_more_than_are_remembered(rig, rig.time + 9 * SECOND);
        rig.recall(&old);
        rig.labels("q")
    });
    assert_eq!(fewer, []);
    assert_eq!(more, [], "it is listed again");
}

#[test]
fn jobs_of_one_commit_are_requeued_in_their_old_order_whichever_is_reported_first() {
    for is_rest_recalled in [true, false] {
        let mut rig = Rig::new();
        rig.run("rpush q a b c");
        rig.send(1, &[command("lpop q 2"), command("lpop q")]);
        let items = rig.last_items(1);
        for at in (usize::from(!is_rest_recalled)..3).rev() {
            assert!(rig.recall_only(&items[at..=at]));
        }
        rig.state.tables.end_sessions();
        rig.requeue_in_order("q");
        let popped = rig.send(9, &[command("lpop q 9")]).remove(0).1;
        assert_eq!(popped, Reply::Array(["a", "b", "c"].map(Reply::bulk).into()));
    }
}

/// The shard as `waybill restore` makes it from a backup of `saved`, once it has run at `time`.
fn restored(saved: &State, time: Time) -> Rig {
    let shard = cluster::ShardId(0);
    let share =
        crate::Layout::new([(shard, saved.tables.claims())].into()).share(shard, SlotSet::all());
    let read = |_, _: &_| Ok::<_, ()>((saved.keyspace.clone(), saved.tables.clone()));
    let (_, keyspace, tables) = share.assemble(saved.tables.stamp, read).unwrap();
    let mut rig =
        Rig { state: State::new(SlotSet::default(), keyspace, tables), time, ..Rig::new() };
    rig.restart();
    rig.wait(7, SECOND);
    rig
}

fn copy_of(rig: &Rig) -> State {
    State::new(SlotSet::all(), rig.state.keyspace.clone(), rig.state.tables.clone())
}

#[test]
fn only_the_pops_that_a_restore_has_undone_are_not_listed() {
    let mut rig = Rig::new();
    rig.run("rpush q before undone");
    let before = rig.pop_unread(1, command("lpop q"));
    rig.recall(&[]);
    let (saved, undone) = (copy_of(&rig), rig.pop_unread(1, command("lpop q")));
    let mut rig = restored(&saved, rig.time + SECOND);
    rig.send(8, &[command("lpush q after")]);
    let after = rig.pop_unread(8, command("lpop q"));
    for _ in 0..2 {
        assert!(rig.recall(&[&before[..], &undone, &after].concat()));
        let listed = Vec::from_iter(rig.state.ledger().iter().map(|it| it.item.clone()));
        assert_eq!(listed, ["before", "after"]);
        rig = restored(&copy_of(&rig), rig.time + SECOND);
    }
}

#[test]
fn a_job_that_was_put_back_is_not_listed_after_a_restore_and_many_later_put_backs() {
    let rig = &mut Rig::new();
    let ((put_back, _), old) = (pop_once(rig), rig.last_items(1));
    rig.recall(&[]);
    rig.send(2, &[put_back]);
    let rig = &mut restored(&copy_of(rig), rig.time + SECOND);
    mark_more_than_are_remembered(rig, rig.time + 9 * SECOND);
    assert!(rig.recall(&old));
    assert!(rig.labels("q").is_empty(), "it is listed again");
}
