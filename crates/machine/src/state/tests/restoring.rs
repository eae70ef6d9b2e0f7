//! A move of the slot of `{b}` from shard 0 to shard 1, which is saved after each of its steps.

use std::convert::Infallible;

use cluster::{ShardId, founding_slots};
use wire::{MoveCommand, StartMove};

use super::*;
use crate::export::Exporter;
use crate::state::moves::{Action, Late, Parcel, Progress, Stage, Standing, Step};
use crate::{Layout, Share};

const SLOT: u16 = 3300;
const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

#[derive(Clone)]
struct Snapshot {
    time: Time,
    keyspace: Keyspace,
    tables: Tables,
}

type Saved = [Snapshot; 2];

fn save(rigs: &[Rig; 2]) -> Saved {
    rigs.each_ref().map(|Rig { state, time, .. }| Snapshot {
        time: *time,
        keyspace: state.keyspace.clone(),
        tables: state.tables.clone(),
    })
}

fn step(rig: &mut Rig, id: Time, action: Action) -> Standing {
    let step = Step { id, giver: 0, action: Some(action), ..Step::default() };
    match rig.run_op(Op::MoveStep(step.encode_to_vec().into())) {
        Reply::Bulk(standing) => Standing::decode(standing).unwrap(),
        _ => Standing::default(),
    }
}

fn founding_rigs() -> [Rig; 2] {
    SHARDS.map(|shard| {
        let slots = founding_slots(shard, 2);
        Rig {
            state: State::new(slots.clone(), Keyspace::new(slots), Tables::default()),
            ..Rig::new()
        }
    })
}

/// Three jobs are popped before the move: one is in the ledger at once, and two have only receipts.
fn saves_of_a_move() -> Vec<Saved> {
    let mut rigs = founding_rigs();
    rigs[0].run("RPUSH {b}jobs 1 2 3 4");
    rigs[0].send(2, &[command("LPOP {b}jobs")]);
    rigs[0].doubt(2, 1);
    rigs[0].send(3, &[once("{b}pop", "LPOP {b}jobs")]);
    rigs[0].send(3, &[command("LPOP {b}jobs")]);
    let slots = SlotSet::from(SLOT..SLOT + 1);
    let start = StartMove { giver: 0, taker: 1, slots: slots.clone(), pace: 0 };
    rigs[0].run_op(Op::Move(Box::new(MoveCommand::Start(start))));
    let departure = |giver: &Rig| giver.state.tables.moves.departure().unwrap().clone();
    let id = departure(&rigs[0]).id;

    let mut saves = vec![save(&rigs)];
    let mut run = |rigs: &mut [Rig; 2], shard: usize, action| {
        rigs[shard].time = rigs[0].time.max(rigs[1].time);
        let standing = step(&mut rigs[shard], id, action);
        saves.push(save(rigs));
        standing
    };
    let attempt = run(&mut rigs, 1, Action::Open(slots.clone())).attempt;
    let mut exporter = Exporter::new(slots.clone(), Progress::default());
    let mut pass = |giver: &Rig, number| {
        exporter.begin_pass(&giver.state, &departure(giver));
        let bytes = exporter.next_shipment(&giver.state).encode_to_vec().into();
        Action::Parcel(Parcel { attempt, number, bytes, ends_shipment: true })
    };
    let (copy, now) = (pass(&rigs[0], 0), rigs[0].time);
    run(&mut rigs, 1, copy);
    rigs[0].run("SET {b}written after-the-copy");
    run(&mut rigs, 0, Action::Warn(now));
    run(&mut rigs, 0, Action::Give(0));
    let take = pass(&rigs[0], 1);
    let after = run(&mut rigs, 1, take).ledger_through;
    run(&mut rigs, 0, Action::Release(()));
    rigs[0].doubt(3, 2);
    run(&mut rigs, 0, Action::Release(()));
    let entries = Vec::from_iter(rigs[0].state.ledger_entries(&slots).cloned());
    let late =
        Late { after, through: rigs[0].state.last_ledger_id(), entries, is_last: true, part: None };
    assert_eq!(run(&mut rigs, 1, Action::Late(late.into())).stage(), Stage::Finished);
    run(&mut rigs, 0, Action::End(Stage::Finished as i32));
    saves
}

fn layout(saved: &Saved) -> Layout {
    Layout::new(SHARDS.into_iter().zip(saved.iter().map(|it| it.tables.claims())).collect())
}

fn found(saved: &Saved, share: &Share) -> Rig {
    let read = |shard: ShardId, _: &SlotSet| {
        let Snapshot { keyspace, tables, .. } = saved[shard.0].clone();
        Ok::<_, Infallible>((keyspace, tables))
    };
    let (time, keyspace, tables) = share.assemble(saved[0].time, read).unwrap();
    let state = State::new(SlotSet::default(), keyspace, tables);
    let mut rig = Rig { state, time, ..Rig::new() };
    rig.restart();
    rig
}

fn unclaimed(rig: &Rig) -> Vec<Bytes> {
    let mut items = Vec::from_iter(rig.state.tables.ledger.iter().map(|it| it.item.clone()));
    items.sort();
    items
}

#[test]
fn a_backup_without_the_taker_lacks_the_slots_that_it_may_have_written() {
    let mut held_though_taken = 0;
    for saved in saves_of_a_move() {
        assert!(layout(&saved).lacking().is_empty());
        let [giver, taker] = [0, 1].map(|it| saved[it].tables.claims());
        let alone = Layout::new([(SHARDS[0], giver)].into());
        if taker.owned.contains(SLOT) {
            assert!(alone.lacking().contains(SLOT));
            held_though_taken += usize::from(!alone.missing().contains(SLOT));
        }
    }
    assert!(held_though_taken > 0);
}

#[test]
fn after_any_step_of_a_move_a_backup_has_each_job_once_in_any_number_of_shards() {
    for (step, saved) in saves_of_a_move().iter().enumerate() {
        let layout = layout(saved);
        assert_eq!(layout.check_whole(), Ok(()));
        for count in [1, 2, 7] {
            for shard in ShardId::all(count) {
                let mut rig = found(saved, &layout.share(shard, founding_slots(shard, count)));
                if !rig.state.keyspace.owns(SLOT) {
                    assert_eq!((rig.state.keyspace.used_bytes(), unclaimed(&rig)), (0, vec![]));
                    continue;
                }
                assert_eq!(unclaimed(&rig), ["1", "2", "3"], "step {step}");
                assert_eq!(rig.read("EXISTS {b}written"), Reply::Integer((step > 2).into()));
                // A repeat takes its item back out of the ledger.
                assert_eq!(rig.send(9, &[once("{b}pop", "LPOP {b}jobs")])[0].1, Reply::bulk("2"));
                assert_eq!(unclaimed(&rig), ["1", "3"]);
                assert_eq!(rig.read("LRANGE {b}jobs 0 -1"), Reply::Array(vec![Reply::bulk("4")]));
            }
        }
    }
}

/// One side is restored from any step, while the other runs on from that step or a later one.
#[test]
fn a_shard_that_is_restored_beside_the_other_side_of_a_move_leaves_the_slot_one_owner() {
    let saves = saves_of_a_move();
    let pairs = (0..saves.len()).flat_map(|then| (then..saves.len()).map(move |now| (then, now)));
    for ((then, now), restored) in pairs.flat_map(|pair| [(pair, 0), (pair, 1)]) {
        let (shard, other) = (SHARDS[restored], &saves[now][1 - restored]);
        let running = [(SHARDS[1 - restored], other.tables.claims())].into();
        let share = layout(&saves[then]).share_beside(shard, &[shard], &running);
        let founding = founding_slots(SHARDS[1 - restored], 2);
        let state = State::new(founding, other.keyspace.clone(), other.tables.clone());
        let mut rigs = [found(&saves[then], &share), Rig { state, ..Rig::new() }];
        rigs.rotate_left(restored);
        let [giver, taker] = &mut rigs;
        for rig in [&mut *giver, &mut *taker] {
            (rig.time, rig.next_seqs) = (other.time + SECOND, [(1, 0)].into());
            rig.state.tables.sessions.remove(&1);
        }
        assert!(!(giver.state.keyspace.owns(SLOT) && taker.state.keyspace.owns(SLOT)));

        // The move is cancelled, and ends as the taker's answer says.
        if let Some(departure) = giver.state.tables.moves.departure().cloned() {
            let id = departure.id;
            let mut stage = step(taker, id, Action::Refuse(())).stage();
            if stage != Stage::Refused {
                step(giver, id, Action::Release(()));
                let late =
                    Late { after: departure.last_ledger_id, is_last: true, ..Late::default() };
                stage = step(taker, id, Action::Late(late.into())).stage();
            }
            step(giver, id, Action::End(stage as i32));
        }
        let case = format!("shard {restored} from step {then}, beside step {now}");
        let [first, second] = rigs.each_ref().map(|rig| rig.state.keyspace.owned());
        assert!(first.is_disjoint(second) && first.union(second) == SlotSet::all(), "{case}");
        assert!(rigs.iter().all(|rig| rig.state.tables.moves.is_idle()), "{case}");
        let owner = rigs.iter().find(|rig| rig.state.keyspace.owns(SLOT)).unwrap();
        assert_eq!(owner.read("LLEN {b}jobs"), Reply::Integer(1), "{case}");
    }
}

#[test]
fn every_shard_of_a_restored_cluster_has_the_calendar_even_if_it_is_new() {
    let mut saved = saves_of_a_move().remove(0);
    let step =
        CalendarStep { from: Default::default(), to: timestamp::Calendar::from_millis(-5000) };
    for Snapshot { tables, .. } in &mut saved {
        tables.calendar = tables.calendar.after(step, tables.stamp);
    }
    for shard in ShardId::all(3) {
        let restored = found(&saved, &layout(&saved).share(shard, founding_slots(shard, 3)));
        assert_eq!(restored.state.keyspace.calendar(), step.to);
    }
}

/// An id may be used again once its life is over, and each shard numbers its entries from 1.
#[test]
fn ledgers_are_merged_whose_entries_have_the_same_number_and_once_id() {
    let mut rigs = founding_rigs();
    for (rig, key) in rigs.iter_mut().zip(["b", "a"]) {
        rig.run(&format!("RPUSH {key} {key}"));
        rig.send(2, &[once("worker:1", &format!("LPOP {key}"))]);
        rig.doubt(2, 1);
    }
    let saved = save(&rigs);
    let mut rig = found(&saved, &layout(&saved).share(SHARDS[0], SlotSet::all()));
    assert_eq!(unclaimed(&rig), ["a", "b"]);
    rig.state.tables.ledger.remove(&"a".into(), 1).unwrap();
    rig.state.check_invariants();
}
