//! Changes of libraries, and the loading of scripts.

use wire::Grant;

use super::refusing::{ADMIN, script};
use super::*;

fn function(grant: &Grant, verb: &str, name: &str) -> Op {
    let source = format!("#!lua name={name}\nredis.register_function('f', function() end)");
    let mut args = words(&format!("function {verb}"));
    args.extend([if verb == "load" { source } else { name.into() }.into(), grant.to_argument()]);
    Op::Command(args)
}

#[test]
fn deleted_libraries_leave_their_room() {
    let mut rig = Rig::new();
    for name in (0..2200).map(|it| format!("{it:01000}")) {
        assert!(!rig.run_op(function(&ADMIN, "load", &name)).is_error());
        assert_eq!(rig.run_op(function(&ADMIN, "delete", &name)), Reply::OK);
    }
    assert!(rig.state.tables.libraries.weight() < MIB);
}

#[test]
fn only_a_cluster_client_may_repeat_a_change_and_only_for_a_while() {
    let (mut rig, to_all) = (Rig::new(), Grant { is_sent_to_all: true, ..ADMIN });
    for verb in ["load", "delete"] {
        (0..3).for_each(|_| assert!(!rig.run_op(function(&to_all, verb, "a")).is_error()));
        assert_error(rig.run_op(function(&ADMIN, verb, "a")), "ERR Library");
        rig.time += 11 * SECOND;
        assert_error(rig.run_op(function(&to_all, verb, "a")), "ERR Library");
    }
}

#[test]
fn an_eval_is_a_read_only_once_its_script_is_loaded() {
    let (mut rig, op) = (Rig::new(), Op::Command(script(ADMIN, "return 1", "unused")));
    let read = |rig: &Rig| rig.state.read(Database::ZERO, &op, rig.time, 0).reply;
    assert_error(read(&rig), "ERR not a read");
    assert_eq!(rig.run_op(op.clone()), read(&rig));
}
