//! A link of real packets, in a network namespace of its own.
#![cfg(target_os = "linux")]

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use waybill_lab::proxy::{Conditions, Link, Relay, tunnel};

const DELAY: Duration = Duration::from_millis(5);

/// Returns `false` if this process may not have such a network.
fn start(conditions: [Conditions; 2]) -> bool {
    if let Err(error) = tunnel::enter_new_namespace() {
        eprintln!("skipped, for want of a network namespace: {error:#}");
        return false;
    }
    let control = ([127, 0, 0, 1], 1).into();
    let relay = Relay::bind(&Link { control, routes: Vec::new(), tunnel: Some(3), conditions });
    thread::spawn(|| relay.unwrap().run());
    true
}

#[test]
fn the_kernel_repairs_what_the_link_loses() {
    if !start([Conditions { delay: DELAY, loss: 0.05, ..Conditions::default() }; 2]) {
        return;
    }
    let listener = TcpListener::bind((tunnel::HOST, 2)).unwrap();
    let sent = Vec::from_iter((0..300_000u32).map(|i| (i % 251) as u8));
    let began = Instant::now();
    let mut client = TcpStream::connect((tunnel::address(3, 1), 2)).unwrap();
    assert!(began.elapsed() >= 2 * DELAY);
    let mut received = Vec::new();
    thread::scope(|scope| {
        let sent = &sent;
        scope.spawn(move || client.write_all(sent).unwrap());
        listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
    assert!(tcp_counter("RetransSegs") > 0);
}

fn tcp_counter(name: &str) -> u64 {
    let table = std::fs::read_to_string("/proc/thread-self/net/snmp").unwrap();
    let rows = Vec::from_iter(table.lines().filter(|line| line.starts_with("Tcp:")));
    let mut columns = rows[0].split(' ').zip(rows[1].split(' '));
    columns.find(|column| column.0 == name).unwrap().1.parse().unwrap()
}

#[test]
fn each_direction_has_its_own_conditions() {
    if !start([Conditions { cut: true, ..Conditions::default() }, Conditions::default()]) {
        return;
    }
    let socket = UdpSocket::bind((tunnel::HOST, 2)).unwrap();
    socket.send_to(b"from 0", (tunnel::address(3, 1), 2)).unwrap();
    socket.send_to(b"from 1", (tunnel::address(3, 0), 2)).unwrap();
    let mut text = [0; 6];
    let sender = socket.recv_from(&mut text).unwrap().1;
    assert_eq!((&text, sender), (b"from 1", (tunnel::address(3, 1), 2).into()));
}
