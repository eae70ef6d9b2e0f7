//! `waybill serve`, from an empty folder.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use crate::common::{WAYBILL, call, eventually};
use lab::Client;
use lab::local::free_ports;
use resp::Reply;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// Dropping it kills the process.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn waybill(folder: &TempDir, words: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command.args(words.split(' ')).current_dir(folder).env_remove("WAYBILL_PASSWORD");
    command
}

fn serve(folder: &TempDir, port: u16, options: &str) -> (Server, Client) {
    start(&mut waybill(folder, &format!("serve --port {port}{options}")), port)
}

fn start(command: &mut Command, port: u16) -> (Server, Client) {
    let server = Server(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    (server, eventually("a connection", || Client::connect(([127, 0, 0, 1], port).into()).ok()))
}

fn refusal(folder: &TempDir, words: &str) -> String {
    let output = waybill(folder, words).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

/// Each reload logs a line. They fill the pipe, and then the node's own queue of lines.
#[test]
fn a_node_stops_though_nobody_reads_its_log() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let (_unread, log) = std::io::pipe().unwrap();
    let mut command = waybill(&folder, &format!("serve --dir . --port {port}"));
    let mut server = Server(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    let mut client =
        eventually("a connection", || Client::connect(([127, 0, 0, 1], port).into()).ok());
    let pid = Pid::from_child(&server.0);
    for _ in 0..8000 {
        kill_process(pid, Signal::HUP).unwrap();
        call(&mut client, "PING");
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    drop(client);
    kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(eventually("its end", || server.0.try_wait().unwrap()).code(), Some(0));
}

/// A container's first process gets only the signals that it handles, so to die of one is not enough.
#[test]
fn a_node_that_has_yet_to_serve_handles_a_signal_to_stop() {
    for words in ["serve --dir .", "node --config cluster.toml --name dev"] {
        for signal in ["TERM", "INT"] {
            let folder = TempDir::new().unwrap();
            let file = folder.path().join("cluster.toml");
            assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());
            let mut server = Server(waybill(&folder, words).spawn().unwrap());
            // This opens once the node reads its file, and keeps the node there.
            let _pipe = fs::File::options().write(true).open(&file).unwrap();
            let kill = format!("kill -{signal} {}", server.0.id());
            assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
            let status = eventually("its end", || server.0.try_wait().unwrap());
            assert_eq!(status.code(), Some(0), "{words}: {status}");
        }
    }
}

#[test]
fn its_data_outlives_a_kill_and_a_change_of_options() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let (server, mut client) = serve(&folder, port, "");
    assert_eq!(call(&mut client, "RPUSH jobs a b"), Reply::Integer(2));
    assert!(refusal(&folder, &format!("serve --port {}", port + 4)).contains("data folder"));
    let status = waybill(&folder, "status --dir waybill-data").output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("1 of 1 shard writable"));
    drop(server);

    let (server, mut client) = serve(&folder, port + 4, " --password a-password-of-some-length");
    assert!(call(&mut client, "LPOP jobs").is_error());
    assert_eq!(call(&mut client, "AUTH a-password-of-some-length"), Reply::OK);
    assert_eq!(call(&mut client, "LPOP jobs"), Reply::bulk("a"));
    drop(server);

    let (_server, mut client) = serve(&folder, port, "");
    assert_eq!(call(&mut client, "LPOP jobs"), Reply::bulk("b"));
}

#[test]
fn it_refuses_to_start_without_the_end_of_its_log_until_the_loss_is_accepted() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let (server, mut client) = serve(&folder, port, "");
    assert_eq!(call(&mut client, "SET kept early"), Reply::OK);
    assert_eq!(call(&mut client, "SET lost the-last-value"), Reply::OK);
    drop(server);

    let shard = folder.path().join("waybill-data/data/shard-0");
    let segment = shard.join("log-0000000000000000");
    let bytes = fs::read(&segment).unwrap();
    let cut = bytes.windows(14).position(|window| window == b"the-last-value").unwrap();
    let words = format!("serve --port {port}");
    fs::remove_file(&segment).unwrap();
    assert!(refusal(&folder, &words).contains("bytes are missing"));
    fs::write(&segment, &bytes[..cut]).unwrap();
    assert!(refusal(&folder, &words).contains("deleting the shard's file `watermark`"));

    fs::remove_file(shard.join("watermark")).unwrap();
    let (_server, mut client) = serve(&folder, port, "");
    assert_eq!(call(&mut client, "EXISTS kept"), Reply::Integer(1));
    assert_eq!(call(&mut client, "EXISTS lost"), Reply::Integer(0));
}

#[test]
fn it_neither_opens_up_by_accident_nor_replaces_a_real_cluster_file() {
    let folder = TempDir::new().unwrap();
    assert!(refusal(&folder, "serve --bind 0.0.0.0").contains("--no-password"));
    assert!(refusal(&folder, "serve --set limits.max_memroy=1").contains("max_memroy"));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    fs::write(folder.path().join("cluster.toml"), "mine").unwrap();
    assert!(refusal(&folder, "serve --dir .").contains("another cluster's file"));
    assert_eq!(fs::read_to_string(folder.path().join("cluster.toml")).unwrap(), "mine");
}

#[test]
#[cfg(target_os = "linux")]
fn unfinished_commands_leave_no_freed_pages_resident() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let mut command = waybill(&folder, &format!("serve --port {port}"));
    // The allocator must give nothing back by itself, or the test would depend on timing.
    let (server, _client) = start(command.env("_RJEM_MALLOC_CONF", "dirty_decay_ms:-1"), port);
    let begin = |_| {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket.write_all(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\n").unwrap();
        socket
    };
    let mut hoarders = Vec::from_iter((0..200).map(begin));
    let piece = vec![b'x'; 100_000];
    for _ in 0..150 {
        hoarders.retain_mut(|socket| socket.write_all(&piece).is_ok());
    }
    eventually("resident memory to be within twice the limit of 256 MiB", || {
        let status = fs::read_to_string(format!("/proc/{}/status", server.0.id())).unwrap();
        let resident = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        let kib: usize = resident.trim_end_matches("kB").trim().parse().unwrap();
        (kib < 512 << 10).then_some(())
    });
}

/// With two cores or more, other threads send most of these replies.
#[test]
fn a_flood_of_readers_get_every_reply_in_order_up_to_their_quit() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let (_server, mut client) = serve(&folder, port, "");
    let value = |key: usize| format!("{key}.").repeat(1 + key % 40);
    let pairs = String::from_iter((0..1000).map(|key| format!(" k{key} {}", value(key))));
    call(&mut client, &format!("mset{pairs}"));
    let flood = |reader: usize| {
        let (mut requests, mut replies) = (Vec::new(), Vec::new());
        for key in (0..1 + reader * 5).map(|it| (it * 37 + reader) % 1000) {
            resp::encode_command(&["get", &format!("k{key}")], &mut requests);
            resp::encode_bulk(value(key).as_bytes(), &mut replies);
        }
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        let mut received = replies.clone();
        for _ in 0..400 {
            socket.write_all(&requests).and_then(|()| socket.read_exact(&mut received)).unwrap();
            assert!(received == replies);
        }
        received.clear();
        socket.write_all(&[&requests[..], b"quit\r\n"].concat()).unwrap();
        socket.read_to_end(&mut received).unwrap();
        assert!(received == [&replies[..], b"+OK\r\n"].concat());
    };
    std::thread::scope(|scope| (0..24).for_each(|reader| _ = scope.spawn(move || flood(reader))));
}

#[test]
fn a_new_folder_has_this_releases_level_and_an_earlier_ones_is_not_given_it() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let (file, level) =
        (folder.path().join("waybill-data/cluster.toml"), node::Level::OF_THIS_BUILD);
    let line = format!("least_level = {level}\n");
    for _ in 0..2 {
        let (_server, mut client) = serve(&folder, port, "");
        assert_eq!(call(&mut client, "SET key 1"), Reply::OK);
        eventually("the level", || {
            let told = waybill(&folder, "upgrade --dir waybill-data").output().unwrap().stdout;
            (told == format!("Runs at level {level}.\n").as_bytes()).then_some(())
        });
        assert!(fs::read_to_string(&file).unwrap().contains(&line));
    }
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&line, "")).unwrap();
    let _server = serve(&folder, port, "");
    assert!(!fs::read_to_string(&file).unwrap().contains("least_level"));
}
