use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use mio::{Events, Poll};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

use super::*;
use crate::net::tls::provider;

fn sessions() -> (rustls::Connection, ClientConnection) {
    let made = rcgen::generate_simple_self_signed(["node".into()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let server =
        ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let server =
        server.unwrap().with_no_client_auth().with_single_cert(vec![made.cert.into()], key);
    let client =
        ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let client = ClientConnection::new(client.into(), "node".try_into().unwrap());
    (ServerConnection::new(server.unwrap().into()).unwrap().into(), client.unwrap())
}

struct Rig {
    socket: Socket,
    poll: Poll,
    client: std::net::TcpStream,
}

impl Rig {
    fn new(tls: Option<rustls::Connection>) -> Rig {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, poll) = (Socket::new(stream, tls).unwrap(), Poll::new().unwrap());
        socket.options().set_send_buffer_size(64 << 10).unwrap();
        socket.register(poll.registry(), Token(0)).unwrap();
        Rig { socket, poll, client: listener.accept().unwrap().0 }
    }

    /// Does what a gateway does at the socket's next event.
    fn await_event(&mut self) {
        let mut events = Events::with_capacity(1);
        self.poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
        self.socket.handle_event(events.iter().next().expect("an event is owed"));
        self.socket.read(&mut ReadBuffer::default()).unwrap();
        self.socket.flush().unwrap();
    }
}

#[test]
fn output_keeps_its_order_on_its_way_to_a_slow_client() {
    let all = Vec::from_iter((0..1_000_000_u32).flat_map(u32::to_le_bytes));
    for (ours, theirs) in [(None, None), Some(sessions()).unzip()] {
        let (mut rig, stalls) = (Rig::new(ours), &AtomicU64::new(0));
        let (stream, mut received) = (rig.client.try_clone().unwrap(), vec![0; all.len()]);
        let mut client: Box<dyn Read + Send> = match theirs {
            Some(session) => Box::new(rustls::StreamOwned::new(session, stream)),
            None => Box::new(stream),
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                client.read_exact(&mut received[..1]).unwrap();
                while stalls.load(SeqCst) == 0 {
                    thread::yield_now();
                }
                client.read_exact(&mut received[1..]).unwrap();
            });
            let mut rest = &all[..];
            for turn in 0_usize.. {
                let piece = [IoSlice::new(&rest[..rest.len().min(turn * 997 % 20_000)])];
                rest = &rest[rig.socket.write(&piece).unwrap()..];
                if rest.is_empty() && !rig.socket.has_unflushed() {
                    break;
                } else if !rig.socket.is_writable() || rig.socket.is_handshaking() {
                    stalls.fetch_add(rig.socket.written().min(1), SeqCst);
                    rig.await_event();
                }
            }
        });
        assert!(received == all);
    }
}

#[test]
fn a_read_that_stops_at_its_limit_leaves_the_socket_readable() {
    let mut rig = Rig::new(None);
    let buffer = &mut ReadBuffer::default();
    rig.client.write_all(b"abcde").unwrap();
    while rig.socket.stream.peek(&mut [0; 5]).ok() != Some(5) {
        thread::yield_now();
    }
    assert_eq!(rig.socket.read_at_most(buffer, 3).unwrap(), b"abc");
    assert!(rig.socket.is_readable());
    assert_eq!(rig.socket.read_at_most(buffer, 3).unwrap(), b"de");
    assert!(!rig.socket.is_readable());
}
