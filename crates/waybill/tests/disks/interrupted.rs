//! `backup`, `recover`, `restore` and `undo-restore`, killed at each change to a file, or with that change failing.
//!
//! Each must leave what was there before or all of its work, exit with 0 only for the latter, and finish when it is run again.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::rig::*;
use crate::common::{WAYBILL, call};

/// The keys of both shards, and the revision of the cluster file.
type State = (usize, u32);

const EMPTY: State = (0, 0);
const SAVED: State = (10, 1);
const LATEST: State = (30, 1);

/// A node with two shards and an applied file, and a backup of its first keys.
struct Site {
    lone: Lone,
    library: PathBuf,
}

/// Its subcommands run with `interrupt.c`.
struct Host<'a> {
    lone: Lone,
    library: &'a Path,
}

impl Host<'_> {
    fn waybill(&self, subcommand: &str, rest: &str) -> Command {
        let mut command = self.lone.waybill(subcommand, rest);
        command.env("LD_PRELOAD", self.library).env("INTERRUPT_AT", "-1");
        command
    }
}

impl Deref for Host<'_> {
    type Target = Lone;

    fn deref(&self) -> &Lone {
        &self.lone
    }
}

impl Site {
    fn new() -> (Site, Process) {
        let lone = Lone::new();
        let text = fs::read_to_string(&lone.config).unwrap().replace("[0]", "[0, 1]");
        fs::write(&lone.config, &text).unwrap();
        let site = Site { library: lone.config.with_file_name("interrupt.so"), lone };
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disks/interrupt.c");
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&site.library);
        succeeds(compile);

        succeeds(site.lone.waybill("form", ""));
        let (node, mut client) = site.lone.run();
        let mut set = |key| assert!(!call(&mut client, &format!("SET {key} x")).is_error());
        (0..SAVED.0).for_each(&mut set);
        fs::write(site.path("edit.toml"), format!("limits.max_clients = 77\n{text}")).unwrap();
        let mut apply = Command::new(WAYBILL);
        apply.args(["apply", "--config"]).arg(site.path("edit.toml"));
        succeeds(apply);
        succeeds(site.lone.waybill("backup", &format!("--to {}", site.path("saved").display())));
        (SAVED.0..LATEST.0).for_each(set);
        (site, node)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.lone.config.with_file_name(name)
    }

    fn restore(&self) -> String {
        format!("--from {}", self.path("saved").display())
    }

    /// Another host with the same file, and with a copy of this data folder.
    fn host(&self, data: Option<&Path>) -> Host<'_> {
        let host = self.lone.twin();
        data.filter(|it| it.exists()).inspect(|it| copy_folder(it, &host.data));
        Host { lone: host, library: &self.library }
    }

    /// What a node would start with. Looking may finish an interrupted command, so it takes a copy.
    fn state(&self, data: &Path) -> State {
        let host = self.host(Some(data));
        let keys = |shard| {
            let to = host.config.with_file_name(format!("recovered-{shard}"));
            let options = format!("--shard {shard} --to {}", to.display());
            let output = host.waybill("recover", &options).output().unwrap();
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            let count = said.strip_prefix("Saved ").and_then(|it| it.split(' ').next());
            assert!(count.is_some() || said.contains("holds nothing"), "{said}");
            count.map_or(0, |it| it.parse().unwrap())
        };
        (keys(0) + keys(1), node::news::last_in_force(&host.config, "dev").unwrap().revision)
    }

    /// Calls `case` with a way to run a command that is interrupted at its first change, then at its second, and so on.
    /// That tells whether the command has exited with 0.
    fn at_each_change(&self, case: impl Fn(&mut dyn FnMut(Command) -> bool) + Sync) {
        const LANES: usize = 4;
        let run_lane = |with: &str, first: usize| {
            let was_reached = |at: &usize| {
                let mut is_reached = false;
                case(&mut |mut command| {
                    command.env("INTERRUPT_WITH", with);
                    let output = command.env("INTERRUPT_AT", at.to_string()).output().unwrap();
                    let said = String::from_utf8_lossy(&output.stderr);
                    eprintln!("{with} at {at}: {}, {said}", output.status);
                    is_reached = said.contains("INTERRUPTED");
                    assert!(is_reached || output.status.success());
                    output.status.success()
                });
                is_reached
            };
            assert!((first..).step_by(LANES).take_while(was_reached).count() > 1);
        };
        for with in ["kill", "error"] {
            std::thread::scope(|scope| {
                (0..LANES).for_each(|first| drop(scope.spawn(move || run_lane(with, first))));
            });
        }
    }

    /// For a subcommand that saves these `files` in a folder.
    fn check_saving(&self, subcommand: &str, options: &str, files: &[&str]) {
        self.at_each_change(|interrupt| {
            let host = self.host(Some(&self.path("copy")));
            let to = host.config.with_file_name("folder");
            let command = || host.waybill(subcommand, &format!("{options} --to {}", to.display()));
            if !interrupt(command()) && !to.exists() {
                succeeds(command());
            }
            let names = contents(&to).into_keys().map(|it| it.file_name().unwrap().to_owned());
            assert_eq!(Vec::from_iter(names), files);
            let fresh = self.host(None);
            succeeds(fresh.waybill("restore", &format!("--from {} --accept-loss", to.display())));
            assert_eq!(self.state(&fresh.data).1, LATEST.1);
        });
    }
}

#[test]
fn a_backup_gets_its_name_only_when_it_is_whole() {
    let (site, _node) = Site::new();
    let files = [
        "applied",
        "setting",
        "shard-0.backup",
        "shard-0.slots",
        "shard-1.backup",
        "shard-1.slots",
    ];
    site.check_saving("backup", "", &files);
}

#[test]
fn what_is_recovered_gets_its_name_only_when_it_is_whole() {
    let (site, _) = Site::new();
    copy_folder(&site.lone.data, &site.path("copy"));
    let files = ["applied", "setting", "shard-0.backup", "shard-0.slots"];
    site.check_saving("recover", "--shard 0", &files);
}

#[test]
fn a_backup_that_has_lost_its_applied_file_is_refused_where_that_is_unknown() {
    let (site, _) = Site::new();
    fs::remove_file(site.path("saved/applied")).unwrap();
    is_refused(site.host(None).waybill("restore", &site.restore()), "revision 1");
    succeeds(site.lone.waybill("restore", &format!("{} --replace", site.restore())));
}

#[test]
fn a_restore_to_an_empty_folder_never_leaves_data_without_its_users() {
    let (site, _) = Site::new();
    site.at_each_change(|interrupt| {
        let host = site.host(None);
        let is_done = interrupt(host.waybill("restore", &site.restore()));
        let state = site.state(&host.data);
        assert!(state == SAVED || state == EMPTY && !is_done, "{state:?}");
        succeeds(host.waybill("restore", &site.restore()));
        assert_eq!(site.state(&host.data), SAVED);
    });
}

#[test]
fn a_restore_that_is_run_again_can_still_be_undone() {
    let (site, _) = Site::new();
    site.at_each_change(|interrupt| {
        let host = site.host(Some(&site.lone.data));
        let restore = || host.waybill("restore", &format!("{} --replace", site.restore()));
        let is_done = interrupt(restore());
        let state = site.state(&host.data);
        assert!(state == SAVED || state == LATEST && !is_done, "{state:?}");
        let id = id_option(&succeeds(restore()));
        succeeds(host.waybill("undo-restore", &id));
        assert_eq!(site.state(&host.data), LATEST);
    });
}

#[test]
fn an_undo_that_is_run_again_finishes() {
    let (site, _) = Site::new();
    let id = id_option(&succeeds(
        site.lone.waybill("restore", &format!("{} --replace", site.restore())),
    ));
    site.at_each_change(|interrupt| {
        let host = site.host(Some(&site.lone.data));
        let is_done = interrupt(host.waybill("undo-restore", &id));
        let state = site.state(&host.data);
        assert!(state == LATEST || state == SAVED && !is_done, "{state:?}");
        // One that was killed after its last change has nothing left to undo.
        if state == SAVED || host.data.join("changes").exists() {
            succeeds(host.waybill("undo-restore", &id));
        }
        assert_eq!(site.state(&host.data), LATEST);
    });
}
