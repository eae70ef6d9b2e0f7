//! A restored copy touches neither the original's machines nor its archive, and an undo takes a rehearsal back whole.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use super::applying::Operator;
use super::planning::{HOLDERS, await_archive, await_reply};
use super::*;

fn table(store: &Path) -> String {
    format!("backup = {{ to = 'file://{}', log_every = '1s' }}\n", store.display())
}

fn archiving(shards: usize, spares: usize, store: &Path) -> TestCluster {
    let cluster = start(shards, spares, &(table(store) + NEVER));
    await_reply(&cluster, "ap-0", &["SET", "whose", "real"]);
    await_archive(&cluster, store);
    cluster
}

fn config(cluster: &TestCluster) -> cluster::Config {
    cluster::Config::load(&cluster.config_path()).unwrap()
}

fn hosts_file(cluster: &TestCluster) -> Operator {
    Operator { path: cluster.config_path(), password: None }
}

/// Empty machines at other addresses, whose file has the original's name and these settings.
fn site_for_copy(original: &TestCluster, spares: usize, settings: &str) -> TestCluster {
    let site = start(1, spares, NEVER);
    site.kill("all").unwrap();
    site.wipe("all").unwrap();
    let [old, new] = [&site, original].map(|it| format!("cluster = \"{}\"", config(it).cluster));
    hosts_file(&site).replace(&old, &new).set(settings);
    site
}

fn restore_all(cluster: &TestCluster, options: &str) -> String {
    let restore =
        |it: lab::Node| succeeds(cluster, &format!("restore --name {} {options}", it.name));
    cluster.nodes().unwrap().into_iter().map(restore).collect()
}

fn objects(folder: &Path) -> BTreeSet<PathBuf> {
    let within = |it: PathBuf| if it.is_dir() { objects(&it) } else { [it].into() };
    folder.read_dir().unwrap().flatten().flat_map(|it| within(it.path())).collect()
}

fn await_absence(cluster: &TestCluster, name: &str, file: &str) {
    eventually(file, || (!cluster.data_dir(name).join(file).exists()).then_some(()));
}

#[test]
fn a_copys_plan_seats_none_of_the_originals_spares() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 1, store.path());
    succeeds(&real, "drain eu-0");
    let is_recorded = |it: &PathBuf| it.ends_with("holders/eu-spare-0");
    eventually("the holder's record", || {
        objects(store.path()).iter().any(is_recorded).then_some(())
    });
    let (copy, from) =
        (site_for_copy(&real, 0, ""), format!("--from file://{}", store.path().display()));
    let plan = succeeds(&copy, &format!("plan-restore {from} --archive none --to plan"));
    assert!(!plan.contains("eu-spare-0"), "{plan}");
    restore_all(&copy, &format!("{from} --plan plan"));
    copy.start("all").unwrap();
    await_reply(&copy, "eu-0", &["SET", "whose", "copy"]);
    await_absence(&copy, "eu-0", "restored");
    await_archive(&real, store.path());
    assert_eq!(await_reply(&real, "eu-spare-0", &["GET", "whose"]), Reply::bulk("real"));

    let own = succeeds(&real, &format!("plan-restore {from} --archive keep --to plan"));
    assert!(own.contains("eu-spare-0 has the seat of eu-0"), "{own}");
}

#[test]
fn a_copy_whose_file_has_kept_one_of_the_originals_spares_is_refused() {
    let real = start(1, 1, NEVER);
    succeeds(&real, "backup --name ap-0 --to whole");
    let copy = site_for_copy(&real, 1, "");
    let [old, new] = [&copy, &real].map(|it| format!("peer = \"{}\"", config(it).spares[0].peer));
    let (file, from) = (hosts_file(&copy), format!("--from {}/whole", real.dir().display()));
    file.replace(&old, &new);
    let plan = format!("plan-restore {from} --archive none --to {}/plan", copy.dir().display());
    for words in [plan, format!("restore --name eu-0 {from}")] {
        file.runs(&words, 1, "would join the two clusters");
    }
}

#[test]
fn a_copy_with_the_originals_table_writes_nothing_until_it_is_declared_the_replacement() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    succeeds(&real, "backup --name ap-0 --to whole");
    let (from, name) = (format!("--from {}/whole", real.dir().display()), config(&real).cluster);
    real.kill("all").unwrap();
    let (copy, before) = (site_for_copy(&real, 0, &table(store.path())), objects(store.path()));
    let printed = restore_all(&copy, &from);
    copy.start("all").unwrap();
    await_reply(&copy, "eu-0", &["SET", "whose", "copy"]);
    await_finding(&copy, "a cluster on other machines");
    assert!(printed.contains("NOTHING WILL BE ARCHIVED"), "{printed}");
    assert_eq!(objects(store.path()), before);

    fs::remove_dir_all(store.path().join(name).join("machines")).unwrap();
    await_archive(&copy, store.path());
}

#[test]
fn a_plan_gives_the_archive_to_other_machines_only_once_the_original_has_stopped() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    let from = format!("--from file://{}", store.path().display());
    let next = site_for_copy(&real, 0, &table(store.path()));
    succeeds(&next, &format!("plan-restore {from} --archive file --to plan"));
    // A busy machine can make the original miss an upload, and then it passes for stopped.
    eventually("a refusal", || {
        next.wipe("eu-0").unwrap();
        let printed = waybill(&next, &format!("restore --name eu-0 {from} --plan plan")).1;
        printed.contains("is still writing").then_some(())
    });
    real.kill("all").unwrap();
    restore_all(&next, &format!("{from} --plan plan"));
    next.start("all").unwrap();
    await_archive(&next, store.path());
}

#[test]
fn an_archive_that_has_lost_the_applied_file_the_holders_and_the_machines_gets_them_again() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 1, store.path());
    Operator::named(&real, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&real, "drain eu-0");
    let own = store.path().join(config(&real).cluster);
    let folders = ["applied", "holders", "machines"].map(|it| own.join(it));
    let await_all = || {
        let has_object = |it: &PathBuf| it.read_dir().is_ok_and(|mut it| it.next().is_some());
        eventually("its objects", || folders.iter().all(has_object).then_some(()));
    };
    await_all();
    for folder in &folders {
        fs::rename(folder, folder.with_extension("gone")).unwrap();
    }
    await_all();
}

/// `stat` fails on a link to itself, even for root.
#[test]
fn an_archive_that_cannot_be_read_is_not_taken_for_an_unused_one() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    succeeds(&real, "backup --name ap-0 --to whole");
    let (from, own) = (
        format!("--from {}/whole", real.dir().display()),
        store.path().join(config(&real).cluster),
    );
    eventually("its machines", || own.join("machines").read_dir().ok()?.next()?.ok());
    let next = site_for_copy(&real, 0, &table(store.path()));
    succeeds(&next, &format!("plan-restore {from} --archive file --to plan"));
    let restore = format!("restore --name eu-0 {from} --plan plan");
    std::os::unix::fs::symlink("loop", own.join("shard-0/loop")).unwrap();
    assert!(matches!(waybill(&next, &restore), (1, said) if said.contains("cannot be read")));

    std::os::unix::fs::symlink("loop", own.join("machines/loop")).unwrap();
    succeeds(&next, &restore);
    let note = fs::read_to_string(next.data_dir("eu-0").join("own-archive")).unwrap();
    assert!(note.starts_with("not "), "{note}");
}

#[test]
fn a_copy_keeps_out_of_an_archive_that_lists_no_machines_as_that_of_release_0_2() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    Operator::named(&real, "own").set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    succeeds(&real, "backup --name ap-0 --to whole");
    let (from, own) = (
        format!("--from {}/whole", real.dir().display()),
        store.path().join(config(&real).cluster),
    );
    let is_applied =
        |it: &PathBuf| it.starts_with(own.join("applied")) && !it.to_string_lossy().contains('#');
    eventually("its applied file", || objects(&own).iter().any(is_applied).then_some(()));
    real.kill("all").unwrap();
    _ = fs::remove_dir_all(own.join("machines"));
    let (copy, before) = (site_for_copy(&real, 0, &table(store.path())), objects(store.path()));
    let printed = restore_all(&copy, &from);
    assert!(printed.contains("NOTHING WILL BE ARCHIVED"), "{printed}");
    copy.start("all").unwrap();
    await_reply(&copy, "eu-0", &["SET", "whose", "copy"]);
    await_finding(&copy, "may be the archive of another cluster");
    assert_eq!(objects(store.path()), before);

    // A second rehearsal finds data on its disks, and may be unable to read the store.
    copy.kill("all").unwrap();
    std::os::unix::fs::symlink("loop", own.join("loop")).unwrap();
    restore_all(&copy, &format!("{from} --replace"));
    fs::remove_file(own.join("loop")).unwrap();
    copy.start("all").unwrap();
    assert!(copy.data_dir("eu-0").join("own-archive").exists());

    fs::remove_file(copy.data_dir("eu-0").join("own-archive")).unwrap();
    await_archive(&copy, store.path());
}

#[test]
fn a_copy_keeps_out_of_such_an_archive_though_its_machines_had_a_cluster_of_that_name() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    succeeds(&real, "backup --name ap-0 --to whole");
    let copy = site_for_copy(&real, 0, "");
    HOLDERS.iter().for_each(|it| _ = succeeds(&copy, &format!("form --name {it}")));
    copy.start("all").unwrap();
    await_health(&copy);
    copy.kill("all").unwrap();
    let machines = store.path().join(config(&real).cluster).join("machines");
    eventually("its machines", || {
        (objects(store.path()).iter().filter(|it| it.starts_with(&machines)).count() == 4)
            .then_some(())
    });
    hosts_file(&copy).set(&table(store.path()));
    let restore = format!("restore --name eu-0 --from {}/whole --replace", real.dir().display());
    _ = fs::remove_dir_all(&machines);
    let printed = succeeds(&copy, &restore);
    assert!(printed.contains("may be the archive of another cluster"), "{printed}");
}

#[test]
fn machines_that_have_rehearsed_take_over_without_the_rehearsals_log() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    succeeds(&real, "backup --name ap-0 --to whole");
    let from = format!("--from {}/whole", real.dir().display());
    real.kill("all").unwrap();
    let copy =
        site_for_copy(&real, 0, &format!("{}storage.log_size = '1 MiB'", table(store.path())));
    restore_all(&copy, &from);
    copy.start("all").unwrap();
    let spool = || {
        let files = copy.data_dir("eu-0").join("shard-0").read_dir().unwrap().flatten();
        let names = files.map(|it| it.file_name().to_string_lossy().into_owned());
        Vec::from_iter(names.filter(|it| it.starts_with(store::SPOOL_PREFIX) && it.contains("log")))
    };
    eventually("a spooled log", || {
        await_reply(&copy, "eu-0", &["SET", "whose", &"copy".repeat(20_000)]);
        spool().pop()
    });
    copy.kill("all").unwrap();
    succeeds(&copy, &format!("plan-restore {from} --archive file --to plan"));
    restore_all(&copy, &format!("{from} --plan plan --replace"));
    assert_eq!(spool(), [""; 0]);
}

#[test]
fn a_folder_in_the_store_that_cannot_be_read_hides_no_other() {
    let store = tempfile::tempdir().unwrap();
    let (real, other) = (archiving(1, 0, store.path()), store.path().join("other"));
    fs::create_dir(&other).unwrap();
    std::os::unix::fs::symlink("loop", other.join("loop")).unwrap();
    succeeds(&real, "backups");
    let nameless = || {
        let mut command = Command::new(WAYBILL);
        command.args(["backups", "--from"]).arg(store.path()).output().unwrap().status.code()
    };
    assert_eq!(nameless(), Some(1));
    fs::rename(other, store.path().join("lost+found")).unwrap();
    assert_eq!(nameless(), Some(0));
}

#[test]
fn a_cluster_that_changes_all_its_addresses_keeps_its_archive() {
    let store = tempfile::tempdir().unwrap();
    let real = archiving(1, 0, store.path());
    for name in HOLDERS {
        eventually("its admission", || {
            real.data_dir(name).join("own-archive").exists().then_some(())
        });
    }
    real.kill("all").unwrap();
    let moved = site_for_copy(&real, 0, &table(store.path()));
    for name in HOLDERS {
        _ = fs::remove_dir(moved.data_dir(name));
        fs::rename(real.data_dir(name), moved.data_dir(name)).unwrap();
    }
    moved.start("all").unwrap();
    await_archive(&moved, store.path());
}

#[test]
fn a_shard_whose_hosts_all_name_the_archive_leaves_it_alone_while_anothers_do_not() {
    let store = tempfile::tempdir().unwrap();
    let cluster = archiving(2, 0, store.path());
    succeeds(&cluster, "backup --name ap-0 --to whole");
    cluster.kill("all").unwrap();
    cluster.wipe("all").unwrap();
    let (before, [stale, edited]) =
        (objects(store.path()), ["stale", "edited"].map(|it| Operator::named(&cluster, it)));
    edited.replace(&table(store.path()), "");
    let from = format!("--from {}/whole", cluster.dir().display());
    for (file, shard) in [(&stale, "0"), (&edited, "1")] {
        for name in HOLDERS.map(|it| it.replace('0', shard)) {
            file.runs(&format!("restore --name {name} {from}"), 0, "Restored");
        }
    }
    // A node reads the hosts' file as it starts.
    cluster.start(&HOLDERS.join(",")).unwrap();
    for name in HOLDERS {
        eventually("a start", || {
            (cluster.log(name).matches("listening").count() > 1).then_some(())
        });
    }
    fs::write(cluster.config_path(), edited.text()).unwrap();
    cluster.start("all").unwrap();
    await_finding(&cluster, "backup-late");
    assert_eq!(objects(store.path()), before);
    assert!(cluster.log("us-east-0").contains("until most nodes of shard 1"));
}

/// Stops the cluster, and restores these nodes from a plan with no archive. Returns the id by which each is undone.
fn rehearse_in_place(cluster: &TestCluster, store: &Path, names: &[&str]) -> Vec<String> {
    let from = format!("--from file://{}", store.display());
    cluster.kill("all").unwrap();
    succeeds(cluster, &format!("plan-restore {from} --archive none --to plan"));
    let restore = |name| {
        let printed =
            succeeds(cluster, &format!("restore --name {name} {from} --plan plan --replace"));
        printed.split_once("with --id ").unwrap().1[..8].to_owned()
    };
    names.iter().map(restore).collect()
}

fn store_of(cluster: &TestCluster, name: &str) -> Option<cluster::StoreUrl> {
    node::news::last_in_force(&cluster.config_path(), name).unwrap().backup.to
}

#[test]
fn an_undo_before_any_start_takes_the_plans_file_back_and_so_does_its_reversal() {
    let store = tempfile::tempdir().unwrap();
    let cluster = archiving(1, 0, store.path());
    rehearse_in_place(&cluster, store.path(), &["eu-0"]);
    for (options, has_store) in
        [("", true), (" --to shard-0.undone-1", false), (" --to shard-0.undone-2", true)]
    {
        succeeds(&cluster, &format!("undo-restore --name eu-0{options}"));
        assert_eq!(store_of(&cluster, "eu-0").is_some(), has_store, "{options}");
    }
    cluster.start("all").unwrap();
    await_archive(&cluster, store.path());
    await_absence(&cluster, "eu-0", "earlier-news");
    hosts_file(&cluster).runs("config", 0, "revision = 1");
}

#[test]
fn an_undo_of_a_rehearsal_that_has_served_brings_the_archive_back() {
    let store = tempfile::tempdir().unwrap();
    let cluster = archiving(1, 1, store.path());
    let ids = rehearse_in_place(&cluster, store.path(), &HOLDERS);
    cluster.start("all").unwrap();
    await_reply(&cluster, "eu-0", &["SET", "whose", "copy"]);
    HOLDERS.iter().for_each(|name| await_absence(&cluster, name, "restored"));
    eventually("a spare to have the plan's file", || {
        store_of(&cluster, "eu-spare-0").is_none().then_some(())
    });
    cluster.kill("all").unwrap();
    for (name, id) in HOLDERS.iter().zip(ids) {
        succeeds(&cluster, &format!("undo-restore --name {name} --id {id}"));
    }
    cluster.start("all").unwrap();
    assert_eq!(await_reply(&cluster, "eu-0", &["GET", "whose"]), Reply::bulk("real"));
    await_archive(&cluster, store.path());
    eventually("the spare to have the store", || store_of(&cluster, "eu-spare-0"));
}
