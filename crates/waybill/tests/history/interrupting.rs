//! Each tool is interrupted at each of its writes, and then run again. Nothing may be lost, doubled or reordered, and
//! only a run that has done all may exit with 0.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use lab::Client;
use lab::local::key_in_shard;
use resp::Reply;

use super::ledger::strand_all;
use super::{history, json_lines, patient_client, waybill};
use crate::common::relay::config_through;
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const JOBS: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The tool is killed, and its write is lost.
    KillBefore,
    /// The write arrives, and the tool is killed without its reply.
    KillAfter,
    /// The write arrives, and the connection breaks.
    Break,
    /// The node refuses the write, and gets those behind it.
    Refusal,
}

const FAULTS: [Fault; 4] = [Fault::KillBefore, Fault::KillAfter, Fault::Break, Fault::Refusal];

/// Runs a tool whose write of this number meets the fault. Returns whether it got that far, and whether it exited with 0.
fn interrupt(cluster: &TestCluster, words: &str, at: usize, fault: Fault) -> (bool, bool) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = config_through(cluster, listener.local_addr().unwrap());
    let (node, (kill, is_to_be_killed)) = (cluster.addr("us-east-0").unwrap(), mpsc::channel());
    let writes = Arc::new(AtomicUsize::new(0));
    let counted = writes.clone();
    thread::spawn(move || {
        for tool in listener.incoming().flatten() {
            let (counted, kill) = (counted.clone(), kill.clone());
            let fault_of = move |words: &[Reply]| {
                (is_write(words) && counted.fetch_add(1, Relaxed) == at).then_some(fault)
            };
            thread::spawn(move || pass_on(tool, node, fault_of, kill));
        }
    });
    let mut command = Command::new(WAYBILL);
    let mut tool = command.args(words.split(' ')).arg("--config").arg(config).spawn().unwrap();
    let status = eventually("the tool to end", || {
        if is_to_be_killed.try_recv().is_ok() {
            tool.kill().unwrap();
        }
        tool.try_wait().unwrap()
    });
    (writes.load(Relaxed) > at, status.success())
}

fn is_write(words: &[Reply]) -> bool {
    let [name, second] = [0, 1].map(|at| match words.get(at) {
        Some(Reply::Bulk(word)) => &word[..],
        _ => &[][..],
    });
    let is_inheritance = || {
        let Some(Reply::Bulk(query)) = words.get(2) else { return false };
        let query = <host::history::Query as prost::Message>::decode(&query[..]).unwrap();
        matches!(query.question, Some(host::history::Question::Inherit(_)))
    };
    match name {
        b"WB.MOVE" => second != b"STATUS",
        b"WB.HISTORY" => is_inheritance(),
        _ => [&b"WB.REQUEUE"[..], b"WB.DROP", b"WB.ONCE"].contains(&name),
    }
}

fn pass_on(
    mut tool: TcpStream,
    node: SocketAddr,
    fault_of: impl Fn(&[Reply]) -> Option<Fault>,
    kill: mpsc::Sender<()>,
) -> io::Result<()> {
    let mut node = TcpStream::connect(node)?;
    let (mut replies, mut caller) = (node.try_clone()?, tool.try_clone()?);
    // Once it is set, no reply gets through.
    let is_mute = Arc::new(std::sync::atomic::AtomicBool::new(false));
    let was_muted = is_mute.clone();
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = replies.read(&mut buffer)? {
            if !was_muted.load(Relaxed) {
                caller.write_all(&buffer[..length])?;
            }
        }
        io::Result::Ok(())
    });
    let (mut input, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
    while let length @ 1.. = tool.read(&mut buffer)? {
        input.extend_from_slice(&buffer[..length]);
        while let Some((Reply::Array(words), used)) = Reply::decode(&input).unwrap() {
            let (command, fault) = (Vec::from_iter(input.drain(..used)), fault_of(&words));
            is_mute.store(fault.is_some_and(|it| it != Fault::Refusal), Relaxed);
            match fault {
                Some(Fault::KillBefore) => {}
                Some(Fault::Refusal) => node.write_all(b"LMOVE {a} {b} LEFT LEFT\r\n")?,
                _ => node.write_all(&command)?,
            }
            match fault {
                None | Some(Fault::Refusal) => continue,
                Some(Fault::Break) => tool.shutdown(Shutdown::Both)?,
                Some(Fault::KillBefore | Fault::KillAfter) => {
                    _ = kill.send(());
                    _ = io::copy(&mut tool, &mut io::sink());
                }
            }
            return node.shutdown(Shutdown::Write);
        }
    }
    node.shutdown(Shutdown::Both)
}

fn items(client: &mut Client, key: &str) -> Vec<String> {
    let Reply::Array(items) = call(client, &format!("lrange {key} 0 -1")) else { panic!() };
    items.iter().map(text).collect()
}

/// `prepare` takes [`JOBS`] off a list, and returns the words of the tool that is to put them back.
fn check_each_write(prepare: impl Fn(&TestCluster, &mut Client, &str) -> String + Sync) {
    let cluster = TestCluster::start(2);
    let mut client = patient_client(&cluster, "eu");
    for (fault, at) in FAULTS.into_iter().flat_map(|it| (0..JOBS.len()).map(move |at| (it, at))) {
        let key = format!("{fault:?}-{at}");
        call(&mut client, &format!("rpush {key} {}", JOBS.join(" ")));
        let words = prepare(&cluster, &mut client, &key);
        // A busy machine can make it give up before its first write.
        let has_succeeded = eventually("that write", || {
            let ended = interrupt(&cluster, &format!("{words} --node us-east-0"), at, fault);
            (ended.0 || !items(&mut client, &key).is_empty()).then_some(ended.1)
        });
        assert!(!has_succeeded, "{key}");
        let back = items(&mut client, &key);
        assert!(JOBS[JOBS.len() - back.len()..] == back, "{key}: {back:?}");
        for _ in 0..2 {
            eventually("a run", || (waybill(&cluster, &words).code == 0).then_some(()));
            assert_eq!(items(&mut client, &key), JOBS, "{key}");
        }
        assert_eq!(call(&mut client, &format!("wb.unclaimed {key}")), Reply::Array(Vec::new()));
    }
}

fn ids_of_removals(cluster: &TestCluster, key: &str) -> String {
    let records = history(cluster, &format!("--from {key}"));
    assert_eq!(records.len(), JOBS.len());
    Vec::from_iter(records.iter().map(|it| it["id"].as_str().unwrap())).join(" ")
}

#[test]
fn unclaimed_requeues_each_job_once_and_in_order() {
    check_each_write(|cluster, client, key| {
        strand_all(cluster, client, key, &JOBS);
        format!("unclaimed {key} --requeue --state in-doubt")
    });
}

#[test]
fn history_puts_back_each_job_once_and_in_order_though_the_ledger_has_it_too() {
    check_each_write(|cluster, client, key| {
        strand_all(cluster, client, key, &JOBS);
        format!("history --put-back {}", ids_of_removals(cluster, key))
    });
}

#[test]
fn lost_puts_back_each_job_once_and_in_order() {
    check_each_write(|cluster, client, key| {
        call(client, &format!("lpop {key} {}", JOBS.len()));
        let ids = ids_of_removals(cluster, key);
        format!("lost --from {key} --into queue --grace 0s --accept-risk --put-back {ids}")
    });
}

#[test]
fn remove_shards_keeps_the_history_though_the_closed_shard_loses_its_majority() {
    let cluster = TestCluster::start(2);
    let (mut client, queue) = (patient_client(&cluster, "eu-0"), key_in_shard("jobs", 1, 2));
    call(&mut client, &format!("rpush {queue} {}", JOBS.join(" ")));
    call(&mut client, &format!("lpop {queue} {}", JOBS.len()));
    eventually("the drain", || (waybill(&cluster, "rebalance --drain 1").code == 0).then_some(()));
    let revised = cluster.config_path().with_file_name("relayed.toml");
    let is_removed = || !cluster::Config::load(&revised).unwrap().has_shard(cluster::ShardId(1));
    // The first write closes the shard, and the second would have its history copied.
    for (at, fault) in [(0, Fault::KillBefore), (0, Fault::KillAfter), (1, Fault::KillBefore)] {
        eventually("that write", || {
            let (was_reached, has_succeeded) = interrupt(&cluster, "remove-shards 1", at, fault);
            assert!(!has_succeeded && !is_removed());
            was_reached.then_some(())
        });
    }

    let run = |config: &Path, words: &str| {
        let mut command = Command::new(WAYBILL);
        let done = command.args(words.split(' ')).arg("--config").arg(config).output().unwrap();
        let printed = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
        println!("$ waybill {words}\n{printed}");
        (done.status.success(), printed)
    };
    let copy_of_file = || fs::copy(cluster.config_path(), &revised).unwrap();
    cluster.kill("us-east-1,us-west-1,eu-1,ap-1").unwrap();
    copy_of_file();
    eventually("a refusal", || {
        let (has_succeeded, printed) = run(&revised, "remove-shards 1");
        assert!(!has_succeeded && !is_removed());
        printed.contains("--accept-loss").then_some(())
    });
    eventually("a waiver", || run(&revised, "remove-shards 1 --accept-loss").0.then_some(()));

    copy_of_file();
    cluster.start("us-east-1,us-west-1,eu-1,ap-1").unwrap();
    history(&cluster, "--db 0");
    cluster.kill("eu-1,ap-1").unwrap();
    eventually("the removal", || run(&revised, "remove-shards 1").0.then_some(()));
    let kept = eventually("the history of the other shard", || {
        Some(run(&revised, "history --json")).filter(|it| it.0)
    });
    assert_eq!(json_lines(&kept.1).len(), JOBS.len());
}

#[test]
fn an_export_that_is_killed_leaves_no_file_and_the_next_saves_the_jobs_in_doubt() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    call(&mut client, &format!("rpush jobs {}", JOBS.join(" ")));
    strand_all(&cluster, &mut client, "jobs", &JOBS);
    let noise = String::from_iter((0..4096).map(|_| format!("{:016x}", rand::random::<u64>())));
    call(&mut client, &format!("set large {noise}"));
    let (backup, folder) = (cluster.dir().join("backup"), cluster.dir().join("export"));
    let mut save = Command::new(WAYBILL);
    save.args(["backup", "--name", "eu-0", "--config"]).arg(cluster.config_path());
    assert!(save.arg("--to").arg(&backup).status().unwrap().success());
    fs::create_dir(&folder).unwrap();
    let export = |limit: &str| {
        let line = format!("ulimit -f {limit}; exec \"$0\" export --from \"$1\" --to dump.rdb");
        let mut shell = Command::new("sh");
        shell.args(["-c", &line, WAYBILL]).arg(&backup).current_dir(&folder);
        shell.stdout(Stdio::null()).status().unwrap().success()
    };
    // The first limit stops the file of jobs, and the second that of the keys.
    for limit in ["0", "8"] {
        assert!(!export(limit) && !folder.join("dump.rdb").exists());
    }
    assert!(export("unlimited") && folder.join("dump.rdb").exists());
    let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
    let files = Vec::<PathBuf>::from_iter(files.filter(|it| it.extension().unwrap() == "jsonl"));
    let [saved] = &files[..] else { panic!("{files:?}") };
    let listed = waybill(&cluster, "unclaimed jobs --json").output;
    let jobs = |lines: &str| {
        Vec::from_iter(json_lines(lines).iter().map(|it| format!("{} {}", it["key"], it["item"])))
    };
    assert_eq!(jobs(&fs::read_to_string(saved).unwrap()), jobs(&listed));
    assert_eq!(jobs(&listed).len(), JOBS.len());
}
