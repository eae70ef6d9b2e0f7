//! The folders, a backup and the archive of a cluster of release 0.2.0 (`1ab4c37c`, level 2), of 0.2.1 (`404e9df3`, level 3),
//! and of 0.3.0 (level 4).
//!
//! With `WAYBILL_RELEASED` naming the last release's program, the ignored test makes its files afresh.

use std::time::SystemTime;

use serde_json::Value;

use super::*;

const SECOND: Shape = Shape { name: "level-2", level: 2, regions: 4, shards: 2, port: 19_700 };
const THIRD: Shape = Shape { name: "level-3", level: 3, port: 19_730, ..SECOND };
const FOURTH: Shape = Shape { name: "level-4", level: 4, port: 19_760, ..SECOND };

/// Longer than the files will be kept.
const YEARS_IN_MILLIS: u64 = 30 * 365 * 86_400_000;
const LIBRARY: &str = "#!lua name=old\nredis.register_function('eight', function() return 8 end)";

/// Writes what the first level lacks.
pub fn fill(client: &mut Client) {
    assert_eq!(client.call(&["FUNCTION", "LOAD", LIBRARY]).unwrap(), Reply::bulk("old"));
    for line in [
        "HSET fields mortal 1 lasting 2",
        &format!("HPEXPIRE fields {YEARS_IN_MILLIS} FIELDS 1 mortal"),
        "XGROUP CREATE stream group 0",
        "XREADGROUP GROUP group consumer STREAMS stream >",
        "MSET {a}pair 1 {b}pair 2",
        "RPUSH {q}ready leased",
        &format!("WB.TAKE {{q}}ready {{q}}taken {YEARS_IN_MILLIS}"),
    ] {
        let reply = call(client, line);
        assert!(!reply.is_error(), "{line}: {reply:?}");
    }
}

/// Returns a date from after this call began, once the archive covers it.
pub fn await_archive(site: &Site, program: &str) -> String {
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    eventually("the archive to cover the present", || {
        let output = site.command(program, "backups --json").output().unwrap();
        let listed: Value = serde_json::from_slice(&output.stdout).ok()?;
        let end = listed[0]["covers"].as_array()?.last()?["to"].as_str()?;
        (*end > *now).then(|| end.to_owned())
    })
}

fn assert_has_what_was_filled(client: &mut Client, shape: Shape) {
    if shape.level >= 4 {
        fourth_level::assert_has_what_was_filled(client);
    }
    let one = |reply| Reply::Array(vec![reply]);
    for (command, expected) in [
        ("FCALL eight 0", Reply::Integer(8)),
        ("HPERSIST fields FIELDS 1 mortal", one(Reply::Integer(1))),
        ("HPERSIST fields FIELDS 1 lasting", one(Reply::Integer(-1))),
        ("XACK stream group 7-1", Reply::Integer(1)),
        ("EXISTS {a}pair {b}pair {q}taken", Reply::Integer(3)),
    ] {
        assert_eq!(call(client, command), expected, "{command}");
    }
    let taken = call(client, "WB.TAKE {q}ready {q}taken 1000");
    assert!(!matches!(taken, Reply::Array(_)) && !taken.is_error(), "{taken:?}");
}

fn upgrade(site: &mut Site) {
    let told = told(site);
    if site.shape.level >= 4 {
        fourth_level::assert_has_an_overlay(site);
    }
    site.start(WAYBILL, &site.nodes());
    let client = &mut site.client(0);
    assert_has_everything(client, &told);
    assert_has_what_was_filled(client, site.shape);
    finish_the_move(client);
    let says = |words: &str| {
        let status = site.command(WAYBILL, "status").output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains(words).then_some(())
    };
    if !node::Level(site.shape.level).reaches(node::Level::OF_THIS_BUILD) {
        eventually("status to ask for the last step", || says("await `waybill upgrade --finish`"));
    }
    eventually("the upgrade to finish", || {
        site.command(WAYBILL, "upgrade --finish").output().unwrap().status.success().then_some(())
    });
    eventually("the new level", || says(&format!("Runs at level {}.", node::Level::OF_THIS_BUILD)));
    assert_has_everything(client, &told);
    assert!(site.nodes().into_iter().all(|node| !site.log(node).contains("REPLICAS DIFFER")));

    let date = await_archive(site, WAYBILL);
    site.kill(&site.nodes());
    restore_from(site, &format!("archive --at {date}"));
    assert_has_everything(&mut site.client(0), &told);
}

fn restore_backup_and_archive(shape: Shape) {
    for is_archive in [false, true] {
        let site = &mut unpack(Shape { port: lab::local::free_ports(2).unwrap(), ..shape });
        let archive = format!("archive --at {}", told(site).archived.unwrap());
        restore_from(site, if is_archive { &archive } else { "backup" });
        assert_has_what_was_filled(&mut site.client(0), shape);
    }
}

#[test]
fn the_folders_of_level_2_lose_nothing_and_their_archive_goes_on() {
    upgrade(&mut unpack(SECOND));
}

#[test]
fn the_folders_of_level_3_lose_nothing_and_their_archive_goes_on() {
    upgrade(&mut unpack(THIRD));
}

#[test]
fn the_folders_of_level_4_lose_nothing_and_their_archive_goes_on() {
    upgrade(&mut unpack(FOURTH));
}

#[test]
fn the_backup_and_the_archive_of_level_2_restore() {
    restore_backup_and_archive(SECOND);
}

#[test]
fn the_backup_and_the_archive_of_level_3_restore() {
    restore_backup_and_archive(THIRD);
}

#[test]
fn the_backup_and_the_archive_of_level_4_restore() {
    restore_backup_and_archive(FOURTH);
}

/// Amid an upgrade each host restores with the program that it has. A founding is known by its time.
#[test]
fn a_backup_is_restored_to_the_founding_that_its_release_makes_of_it() {
    for (shape, time) in [(SECOND, "2027-01-09T00:45:33.028Z"), (THIRD, "2027-01-10T05:19:00.059Z")]
    {
        let site = unpack(Shape { port: lab::local::free_ports(2).unwrap(), ..shape });
        let from = format!("--from {}", site.path("backup").display());
        let said = succeeds(crate::disks::rig::Lone::new().waybill("restore", &from));
        assert!(said.contains(&format!("going on from {time}")), "{said}");
    }
}

#[test]
#[ignore = "needs the released program"]
fn fresh_folders_lose_nothing() {
    let site = &mut Site::new(FOURTH);
    make::run_and_kill(site, &env::var("WAYBILL_RELEASED").unwrap(), 600);
    if env::var_os("KEEP_ARCHIVES").is_some() {
        tar(site, "--numeric-owner -czf", &["data", "backup", "archive", "told.json"]);
    }
    upgrade(site);
}
