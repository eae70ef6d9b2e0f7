//! A write that would change nothing gets the same reply as a read, and any other gets none.

use super::*;

fn eval(source: &str) -> Op {
    let words = ["eval", source, "2", "string", "none"].map(|it| Bytes::from(it.to_owned()));
    Op::Command(words.into_iter().chain([wire::Grant::default().to_argument()]).collect())
}

fn filled(scripts: &[&'static str]) -> Rig {
    let mut rig = Rig::new();
    let lines =
        "set string 1;rpush list a;sadd set a;zadd zset 1 a;wb.later due 0 a;wb.later later 9999 a";
    lines.split(';').for_each(|line| _ = rig.run(line));
    for &source in scripts {
        rig.run_op(Op::Script { source: source.into(), is_pinned: true });
    }
    rig
}

#[test]
fn an_idle_write_reads_as_it_runs() {
    let lines = "lpop none;rpop none 3;spop none;spop none 2;zpopmin none;zpopmax none 2;rpoplpush none string;\
        lmove none list left right;lmpop 2 none nil left;zmpop 1 none max count 2;setnx list 2;set string 2 nx;\
        set list 2 nx px 50;set string 2 EX 5 NX;wb.take none later 5 tries 2 list;wb.take none nil 5 count 3";
    let scripts = ["return redis.call('get',KEYS[1])", "return {redis.call('lpop',KEYS[2]),7}"];
    let mut rig = filled(&scripts);
    let digest = |rig: &Rig| (0..16384).map(|it| rig.state.keyspace.slot_changed(it)).max();
    let before = digest(&rig);
    for op in lines.split(';').map(command).chain(scripts.map(eval)) {
        let (mut read, mut logged) = (Vec::new(), Vec::new());
        rig.state.read(Database::ZERO, &op, rig.time, 0).reply.encode(Protocol::Resp2, &mut read);
        rig.run_op(op.clone()).encode(Protocol::Resp2, &mut logged);
        assert!(read == logged && read[0] != b'-' && digest(&rig) == before, "{op:?}");
    }
}

#[test]
fn no_other_write_is_answered() {
    let lines = "lpop list;lpop string;lpop none -1;lpop none 1 2;spop set;zpopmin zset;lmove list none left left;\
        lmove none nil up down;lmpop 2 none list left;lmpop 1 none min;zmpop 1 none min count 0;setnx none 1;\
        set none 1 nx;set string 1;set string 1 nx px 0;wb.take list nil 5;wb.take none due 5;incr none";
    let scripts = [
        "redis.pcall('set',KEYS[1],2) return 1",
        "pcall(redis.call,'publish','news',1) return 1",
        "return redis.call('llen','list')",
        "while true do end",
    ];
    let rig = filled(&scripts);
    for op in lines.split(';').map(command).chain(scripts.map(eval)) {
        assert_error(rig.state.read(Database::ZERO, &op, rig.time, 0).reply, "ERR not a read");
    }
}
