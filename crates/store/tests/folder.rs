//! The data folder's refusals, on the real file system.

use std::time::Duration;
use std::{fs, thread};

use waybill_store::{Disk, Folder, FolderError, Identity};

fn identity() -> Identity {
    Identity { cluster: "a".into(), node: "eu-0".into(), shards: 2, ..Identity::default() }
}

#[test]
fn a_folder_serves_one_process_of_one_node_of_one_cluster() {
    let path = tempfile::tempdir().unwrap();
    let open = |identity| Folder::open(path.path(), &identity);
    let first = open(identity()).unwrap();
    assert!(matches!(open(identity()), Err(FolderError::InUse)));
    drop(first);
    let other_cluster = open(Identity { cluster: "b".into(), ..identity() });
    assert!(matches!(other_cluster, Err(FolderError::OtherCluster { .. })));
    let other_node = open(Identity { node: "ap-0".into(), ..identity() });
    assert!(matches!(other_node, Err(FolderError::OtherNode { .. })));
    assert!(matches!(open(Identity { shards: 3, ..identity() }), Err(FolderError::OtherLayout)));
    open(identity()).unwrap();
}

#[test]
fn one_damaged_identity_is_mended_and_two_are_refused() {
    let path = tempfile::tempdir().unwrap();
    let open = || Folder::open(path.path(), &identity());
    let damage = |name| fs::write(path.path().join(name), "rubbish, and plenty of it").unwrap();
    open().unwrap().shard(0).unwrap();
    for name in ["identity", "identity.copy"] {
        damage(name);
        open().unwrap();
    }
    damage("identity");
    damage("identity.copy");
    assert!(matches!(open(), Err(FolderError::Anonymous)));
}

#[test]
fn only_the_latest_copy_stays_set_aside() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::open(path.path(), &identity()).unwrap();
    for name in ["first", "second"] {
        folder.shard(0).unwrap().create(name).unwrap();
        let aside = folder.set_aside(0).unwrap();
        assert!(aside.join(name).exists());
        assert_eq!(fs::read_dir(aside).unwrap().count(), 1);
        assert!(folder.shard(0).unwrap().list().unwrap().is_empty());
    }
}

#[test]
fn a_process_that_is_just_ending_is_waited_for() {
    let path = tempfile::tempdir().unwrap();
    let first = Folder::open(path.path(), &identity()).unwrap();
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(50));
        drop(first);
    });
    Folder::open(path.path(), &identity()).unwrap();
}

#[test]
fn each_start_gets_the_next_count_and_the_count_wraps() {
    let path = tempfile::tempdir().unwrap();
    let start = || Folder::open(path.path(), &identity()).unwrap().count_start().unwrap();
    assert_eq!([start(), start()], [1, 2]);
    fs::write(path.path().join("lock"), [7; 255]).unwrap();
    assert_eq!([start(), start()], [0, 1]);
}

#[test]
fn a_later_revision_may_add_and_drop_shards_and_there_is_no_way_back_to_before_an_addition() {
    let path = tempfile::tempdir().unwrap();
    let open = |revision, lanes: &[(u64, u64)]| {
        let lanes = lanes.iter().copied().collect();
        let numbered_shards = if revision == 1 { 2 } else { 3 };
        let identity = Identity { revision, lanes, numbered_shards, ..identity() };
        Folder::open(path.path(), &identity).map(drop)
    };
    open(1, &[(0, 1), (1, 1)]).unwrap();
    assert!(matches!(open(1, &[(1, 1), (2, 0)]), Err(FolderError::OtherLayout)));
    assert!(matches!(open(2, &[(1, 2)]), Err(FolderError::OtherLayout)));
    open(3, &[(2, 0)]).unwrap();
    open(2, &[(1, 1), (2, 0)]).unwrap();
    assert!(matches!(open(1, &[(0, 1), (1, 1)]), Err(FolderError::LaterRevision(2))));
}

#[test]
fn a_folder_takes_another_seat_only_once_its_own_node_has_erased_the_last() {
    let path = tempfile::tempdir().unwrap();
    let (path, as_spare) = (path.path(), |node| Folder::open_as_spare(path.path(), "a", node));
    let first = Identity { lanes: [(0, 2)].into(), ..identity() };
    let second = Identity { seat: Some("eu-1".into()), lanes: [(1, 2)].into(), ..identity() };
    Folder::open(path, &first).unwrap().shard(0).unwrap().create("log").unwrap();
    assert!(matches!(Folder::open(path, &second), Err(FolderError::OtherSeat(it)) if it == "eu-0"));
    assert!(matches!(as_spare("eu-spare-0"), Err(FolderError::OtherNode { .. })));

    let folder = as_spare("eu-0").unwrap();
    assert_eq!(Folder::seat_at(path).as_deref(), Some("eu-0"));
    let mut changes = folder.changes();
    let kept_by_a_restore = folder.keep_aside(0, &mut changes).unwrap();
    changes.carry_out(Vec::new()).unwrap();
    folder.shard(0).unwrap().create("log").unwrap();
    folder.erase_seat().unwrap();
    assert_eq!((Folder::seat_at(path), folder.shard_path(0).exists()), (None, false));
    assert!(kept_by_a_restore.join("log").exists());
    drop(folder);

    let folder = Folder::open(path, &second).unwrap();
    assert_eq!(Folder::seat_at(path).as_deref(), Some("eu-1"));
    folder.shard(1).unwrap().create("log").unwrap();
    let kept = folder.keep_seat_aside().unwrap();
    folder.erase_seat().unwrap();
    assert!(kept[0].join("log").exists());
}

#[test]
fn changes_that_have_failed_midway_are_finished_by_whoever_opens_the_folder() {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::open(path.path(), &identity()).unwrap();
    folder.shard(0).unwrap().create("old").unwrap();
    folder.stage(0).unwrap().create("new").unwrap();
    let (mut changes, obstacle) = (folder.changes(), path.path().join("note.draft"));
    let aside = folder.keep_aside(0, &mut changes).unwrap();
    folder.adopt_staged(0, &mut changes);
    changes.write(&path.path().join("note"), b"done".into());
    fs::create_dir(&obstacle).unwrap();
    assert!(changes.carry_out(Vec::new()).is_err());
    drop(folder);
    assert!(Folder::open(path.path(), &identity()).is_err());
    fs::remove_dir(obstacle).unwrap();
    let folder = Folder::open(path.path(), &identity()).unwrap();
    assert!(aside.join("old").exists() && folder.shard_path(0).join("new").exists());
    assert_eq!(fs::read(path.path().join("note")).unwrap(), b"done");
    assert_eq!(Folder::finish_changes(path.path()).unwrap(), None);
}
