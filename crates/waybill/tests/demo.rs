//! `waybill demo`, to its end and interrupted.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use crate::common::WAYBILL;
use lab::local::{free_ports, port_count};
use tempfile::TempDir;

fn demo(temp: &TempDir, port: u16, seconds: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command.args(["demo", "--duration", seconds, "--port", &port.to_string()]);
    command.env("TMPDIR", temp.path());
    command
}

fn assert_nothing_is_left(temp: &TempDir, first_port: u16) {
    assert_eq!(fs::read_dir(temp.path()).unwrap().count(), 0);
    for port in (first_port..).take(port_count(1)) {
        TcpListener::bind(("127.0.0.1", port)).expect("a process of the demo still listens");
    }
}

#[test]
fn the_demo_accounts_for_every_job_and_cleans_up() {
    let (temp, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let output = demo(&temp, port, "4").output().unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}{stderr}");
    assert!(stdout.contains("Booked twice: 0") && stdout.contains("redis-cli -p"), "{stdout}");
    let mut lines = stdout.lines().chain(stderr.lines());
    assert_eq!(lines.find(|line| line.chars().count() > 80), None);
    let count = |line: &str| line.split(' ').find_map(|word| word.parse::<u64>().ok());
    let rows = stdout.lines().skip_while(|line| *line != "Jobs that went in");
    let counts = Vec::from_iter(rows.filter_map(count));
    let [acknowledged, unacknowledged, went_in, booked, queued, leased, 0, found, ..] = counts[..]
    else {
        panic!("{stdout}")
    };
    assert_eq!([acknowledged + unacknowledged, booked + queued + leased, found], [went_in; 3]);
    assert_nothing_is_left(&temp, port);
}

#[test]
fn the_demo_cleans_up_on_ctrl_c() {
    let (temp, port) = (TempDir::new().unwrap(), free_ports(1).unwrap());
    let mut running =
        demo(&temp, port, "600").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(running.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("pops/s")));

    let pid = running.id().to_string();
    Command::new("sh").args(["-c", "kill -INT $0", &pid]).status().unwrap();
    assert_eq!(running.wait().unwrap().code(), Some(130));
    assert_nothing_is_left(&temp, port);
}
