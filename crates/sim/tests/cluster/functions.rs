//! Every shard runs the latest version of each library.

use bytes::Bytes;
use resp::Reply;
use waybill_sim::system::{Verdict, World};

use super::old_disks::{Scene, plan};
use super::script::{Script, millis};

fn load(version: i64) -> String {
    let source =
        format!("#!lua\tname=a\nredis.register_function('f',function()return({version})end)");
    format!("FUNCTION LOAD REPLACE {source}")
}

fn call(world: &mut World, command: String) -> Verdict<Reply> {
    let line = world.connect_raw(0);
    world.send_raw(line, &[command]);
    world.run_for(millis(2000))?;
    Ok(world.take_raw(line).remove(0).1)
}

#[test]
fn a_restored_shard_gets_the_changes_that_it_has_missed() -> Verdict {
    let gone = Reply::error("ERR Function not found");
    for (change, answer) in [
        (load(2), Reply::Integer(2)),
        ("FUNCTION DELETE a".into(), gone.clone()),
        ("FUNCTION FLUSH".into(), gone),
    ] {
        let mut scene = Scene::new(plan(2))?;
        assert_eq!(call(&mut scene.world, load(1))?, Reply::Bulk(Bytes::from("a")));
        let backup = scene.world.save(&[0, 1])?.unwrap();
        assert!(!call(&mut scene.world, change)?.is_error());
        scene.world.stop_shard(1);
        let running = scene.world.save(&[0])?.unwrap();
        let disks = scene.world.restored(1, &backup, Some((&[1], &running)));
        scene.restart_with(1, disks);
        scene.world.wait_until_whole()?;
        scene.world.run_for(millis(1000))?;
        for key in [0, 1].map(|shard| plan(2).tags(shard).next().unwrap()) {
            assert_eq!(call(&mut scene.world, format!("FCALL f 1 {key}"))?, answer);
        }
    }
    Ok(())
}

#[test]
fn a_call_in_another_database_follows_an_answered_load() {
    let mut script = Script::new(waybill_sim::system::Plan::finite(1, 4));
    let [admin, caller, writer] = [0, 3, 2].map(|node| script.connect_raw(node));
    script.call(caller, "SELECT 1");
    for version in 0..40 {
        script.send_raw(admin, &[load(version)]);
        while script.take_raw(admin).is_empty() {
            script.send_raw(writer, &["INCR visits".into()]);
            script.wait(2);
        }
        (0..3).for_each(|_| assert_eq!(script.call(caller, "FCALL f 1 k"), version.to_string()));
    }
}

#[test]
fn a_held_flush_is_not_confirmed_if_it_spares_a_library() {
    let mut script = Script::new(super::events::plan());
    let line = script.connect_raw(0);
    script.call(line, "WB.HOLD 60000");
    script.cut_off(0);
    script.wait(2000);
    script.send_raw(line, &["FUNCTION FLUSH".into()]);
    script.wait(2000);
    assert_eq!(script.call_at(1, &load(1)), "a");
    script.heal();
    let reply = script.hear(line, 1).remove(0);
    assert!(reply.starts_with("UNKNOWN"), "{reply}");
    assert_eq!(script.call_at(0, "FUNCTION FLUSH"), "OK");
    assert_eq!(script.call_at(0, "FUNCTION LIST"), "");
}
