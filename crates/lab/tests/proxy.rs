//! The delay proxy between real sockets. Only lower bounds on time are asserted: it is never early.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use waybill_lab::local::free_ports;
use waybill_lab::proxy::{Conditions, Link, Relay, Route, set_conditions};

const DELAY: Duration = Duration::from_millis(20);

struct Rig {
    server: TcpListener,
    entry: SocketAddr,
    control: SocketAddr,
    conditions: Conditions,
}

impl Rig {
    fn new(conditions: Conditions) -> Rig {
        let port = free_ports(1).unwrap();
        let [target, listen, control] = [0, 1, 2].map(|i| ([127, 0, 0, 1], port + i).into());
        let routes = vec![Route { listen, target, dialer: 0 }];
        let link = Link { control, routes, tunnel: None, conditions: [conditions; 2] };
        let relay = Relay::bind(&link).unwrap();
        thread::spawn(|| relay.run());
        Rig { server: TcpListener::bind(target).unwrap(), entry: listen, control, conditions }
    }

    fn delayed() -> Rig {
        Rig::new(Conditions { delay: DELAY, ..Conditions::default() })
    }

    fn pair(&self) -> (TcpStream, TcpStream) {
        let mut client = TcpStream::connect(self.entry).unwrap();
        client.write_all(b"hi").unwrap();
        let mut server = self.server.accept().unwrap().0;
        expect(&mut server, b"hi");
        (client, server)
    }

    fn cut(&self, cut: [bool; 2]) {
        set_conditions(self.control, cut.map(|cut| Conditions { cut, ..self.conditions })).unwrap();
    }
}

fn expect(socket: &mut TcpStream, bytes: &[u8]) {
    let mut got = vec![0; bytes.len()];
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.read_exact(&mut got).unwrap();
    assert!(got == bytes);
}

fn expect_silence(socket: &mut TcpStream) {
    socket.set_read_timeout(Some(10 * DELAY)).unwrap();
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    socket.set_read_timeout(None).unwrap();
}

#[test]
fn set_up_data_and_close_are_all_delayed() {
    let rig = Rig::delayed();
    let began = Instant::now();
    let (mut client, mut server) = rig.pair();
    assert!(began.elapsed() >= 3 * DELAY);

    let began = Instant::now();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.read(&mut [0]).unwrap(), 0);
    server.write_all(b"still open this way").unwrap();
    expect(&mut client, b"still open this way");
    assert!(began.elapsed() >= 2 * DELAY);
}

#[test]
fn resets_and_refusals_arrive_late_and_as_resets() {
    let rig = Rig::delayed();
    let (mut client, server) = rig.pair();
    socket2::SockRef::from(&server).set_linger(Some(Duration::ZERO)).unwrap();
    let began = Instant::now();
    drop(server);
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(began.elapsed() >= DELAY);

    drop(rig.server);
    let began = Instant::now();
    let mut refused = TcpStream::connect(rig.entry).unwrap();
    assert_eq!(refused.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(began.elapsed() >= 2 * DELAY);
}

#[test]
fn a_cut_is_silent_and_the_heal_delivers() {
    let rig = Rig::delayed();
    let (mut client, mut server) = rig.pair();
    rig.cut([true, false]);
    client.write_all(b"held").unwrap();
    server.write_all(b"passes").unwrap();
    expect(&mut client, b"passes");
    drop(client);
    drop(TcpStream::connect(rig.entry).unwrap());
    let mut patient = TcpStream::connect(rig.entry).unwrap();
    patient.write_all(b"patient").unwrap();
    expect_silence(&mut server);

    rig.cut([false, false]);
    expect(&mut server, b"held");
    assert_eq!(server.read(&mut [0]).unwrap(), 0);
    // The dialer that gave up during the cut is never seen.
    expect(&mut rig.server.accept().unwrap().0, b"patient");
}

#[test]
fn bytes_keep_their_order_under_jitter_and_loss() {
    let rig = Rig::new(Conditions { jitter: DELAY, loss: 0.01, ..Conditions::default() });
    let (mut client, mut server) = rig.pair();
    let bytes: Vec<u8> = (0..3_000_000u32).flat_map(u32::to_le_bytes).collect();
    thread::scope(|scope| {
        scope.spawn(|| bytes.chunks(7001).for_each(|chunk| client.write_all(chunk).unwrap()));
        expect(&mut server, &bytes);
    });
}

#[test]
fn a_receiver_that_does_not_read_pushes_back() {
    let rig = Rig::delayed();
    let (mut client, mut server) = rig.pair();
    client.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut sent = 0;
    while let Ok(count) = client.write(&[7; 1 << 16]) {
        sent += count;
        assert!(sent < 128 << 20, "the proxy buffers without bound");
    }
    expect(&mut server, &vec![7; sent]);
}

#[test]
fn each_dialler_gets_its_own_datagrams_back_and_a_cut_loses_them() {
    let rig = Rig::delayed();
    let server = UdpSocket::bind(rig.server.local_addr().unwrap()).unwrap();
    let clients = [0, 1].map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
    let receive = |socket: &UdpSocket| {
        let mut byte = [0];
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let sender = socket.recv_from(&mut byte).unwrap().1;
        (byte[0], sender)
    };
    let began = Instant::now();
    for (number, client) in (0..).zip(&clients) {
        client.send_to(&[9; 1473], rig.entry).unwrap();
        client.send_to(&[number], rig.entry).unwrap();
    }
    for (byte, sender) in [receive(&server), receive(&server)] {
        server.send_to(&[byte], sender).unwrap();
    }
    assert_eq!(clients.each_ref().map(receive), [(0, rig.entry), (1, rig.entry)]);
    assert!(began.elapsed() >= 2 * DELAY);

    rig.cut([true, false]);
    clients[0].send_to(&[2], rig.entry).unwrap();
    server.set_read_timeout(Some(10 * DELAY)).unwrap();
    assert_eq!(server.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}
