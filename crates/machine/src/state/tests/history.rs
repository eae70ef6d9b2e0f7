//! What the history records.

use keyspace::Origin;
use keyspace::history::{Event, Record, Series, records};

use super::scripts::eval;
use super::*;

fn filled() -> Rig {
    let mut rig = Rig::new();
    for line in ["rpush l a b c a", "sadd s m", "zadd z 1 p 2 q 3 r", "hset h f v", "set k v"] {
        rig.run(line);
    }
    rig.state.history.take();
    rig
}

fn describe(record: Record) -> String {
    let what = match record.event {
        Event::Removed(_, item) => item.escape_ascii().to_string(),
        other => format!("{other:?}"),
    };
    let target = record.moved_to.map_or(String::new(), |key| format!(">{}", key.escape_ascii()));
    format!("{}:{what}{target}", record.key.escape_ascii())
}

/// The records of each series since the last call.
fn recorded(rig: &mut Rig) -> [String; 3] {
    let batches = rig.state.history.take();
    Series::ALL.map(|series| {
        let all = batches.iter().flat_map(|batch| records(&batch.series[series as usize]));
        Vec::from_iter(all.map(describe)).join(" ")
    })
}

#[test]
fn every_way_out_of_a_collection_is_recorded() {
    let whole_list = "l:a l:b l:c l:a";
    for (line, expected) in [
        ("lpop l", "l:a"),
        ("rpop l 2", "l:a l:c"),
        ("blmpop 0 2 none l left count 2", "l:a l:b"),
        ("lmove l m left left", "l:a>m"),
        ("lmove l l left right", ""),
        ("lmove l k left left", ""),
        ("lrem l 0 a", "l:a l:a"),
        ("lrem l 0 x", ""),
        ("ltrim l 1 1", "l:a l:a l:c"),
        ("ltrim z 1 1", ""),
        ("lset l 1 x", "l:b"),
        ("spop s", "s:m"),
        ("srem s m m x", "s:m"),
        ("smove s t m", "s:m>t"),
        ("bzpopmax z 0", "z:r"),
        ("zrem z x q", "z:q"),
        ("zremrangebyrank z 0 0", "z:p"),
        ("zremrangebyscore z 2 3", "z:q z:r"),
        ("zremrangebyscore z 0 9", "z:p z:q z:r"),
        ("zadd z 9 p", ""),
        ("del l k h", whole_list),
        ("set l x", whole_list),
        ("expire l 0", whole_list),
        ("sunionstore l none", whole_list),
        ("rename s z", "s:m>z z:p z:q z:r"),
        ("copy k s replace", "s:m"),
        ("flushall", ":Flushed"),
    ] {
        let mut rig = filled();
        rig.run(line);
        assert_eq!(recorded(&mut rig), [expected, "", ""], "{line}");
    }
}

#[test]
fn woken_pops_and_expiries_are_recorded() {
    let mut rig = filled();
    rig.send(2, &[command("blpop w 0"), command("blmove w busy left left 0")]);
    rig.run("rpush w x y");
    rig.run("pexpire s 1");
    (0..3).for_each(|_| drop(rig.wait(1, SECOND)));
    assert_eq!(recorded(&mut rig), ["w:x w:y>busy s:m", "", ""]);
}

#[test]
fn scripts_and_transactions_have_their_own_series_and_leave_no_record_if_undone() {
    let mut rig = filled();
    let undone = multi(["rpop l", "zpopmax z", "copy k k2 db 1"]);
    let script = eval("redis.call('zrem', 'z', 'p') redis.call('lpop', 'l')");
    let outcomes =
        rig.send(1, &[undone, script, multi(["hget h f", "hdel h f"]), command("lpop l")]);
    assert_error(outcomes[0].1.clone(), "EXECABORT");
    assert_eq!(recorded(&mut rig), ["l:b", "l:a h:fv", "z:p"]);
}

#[test]
fn the_items_of_a_huge_key_are_listed_only_in_part() {
    let mut rig = filled();
    (0..3).for_each(|_| drop(rig.run("rpush l x:7000000 y")));
    rig.run("del l");
    let [commands, ..] = recorded(&mut rig);
    assert_eq!(commands.replace('x', ""), "l:a l:b l:c l:a l: l:y l: l:y l:Unlisted(2)");
}

#[test]
fn no_batch_covers_the_time_between_a_backup_and_its_restore() {
    let mut rig = filled();
    rig.state.tables.end_sessions();
    rig.wait(2, SECOND);
    assert_eq!(rig.state.history.take()[0].after, rig.time.previous());
}

const FROM_THE_ENDS: [&str; 8] = [
    "lmpop 1 q right count 2",
    "ltrim q 0 1",
    "ltrim q 2 2",
    "ltrim q 3 1",
    "lrem q -1 e",
    "lrem q 0 e",
    "lrem q -1 a",
    "lmove q other right left",
];

fn assert_in_order(rig: &mut Rig, line: &str) {
    let items = Reply::Array(["a", "b", "c", "d", "e"].map(Reply::bulk).into());
    assert_eq!(rig.send(9, &[command("lrange q 0 -1")])[0].1, items, "{line}");
}

#[test]
fn records_that_are_put_back_from_the_last_to_the_first_restore_their_list() {
    for line in FROM_THE_ENDS {
        let mut rig = Rig::new();
        rig.run("rpush q a b c d e");
        rig.state.history.take();
        rig.run(line);
        let batch = rig.state.history.take().remove(0);
        for record in Vec::from_iter(records(&batch.series[0])).into_iter().rev() {
            let Event::Removed(origin, item) = record.event else { panic!("{record:?}") };
            let push = if origin == Origin::ListTail { "rpush" } else { "lpush" };
            rig.run(&format!("{push} q {}", item.escape_ascii()));
        }
        assert_in_order(&mut rig, line);
    }
}

#[test]
fn a_transactions_items_are_requeued_at_the_ends_that_they_left() {
    for line in &FROM_THE_ENDS[..7] {
        let mut rig = Rig::new();
        rig.run("rpush q a b c d e");
        let taken = rig.pop_unread(1, multi(["lrange q 0 -1", line]));
        assert!(rig.recall(&taken));
        rig.requeue_in_order("q");
        assert_in_order(&mut rig, line);
    }
}

#[test]
fn a_delayed_jobs_first_take_and_a_move_to_the_dead_list_are_recorded() {
    let mut rig = filled();
    rig.run("wb.later t 1 job");
    for expected in ["t:job>t", "", "t:job>dead"] {
        rig.wait(1, SECOND);
        rig.run("wb.take q t 1 tries 2 dead");
        assert_eq!(recorded(&mut rig)[0], expected);
    }
}
