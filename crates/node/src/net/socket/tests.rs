use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;

use mio::{Events, Poll};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

use super::*;
use crate::net::tls::provider;

impl Senders for mpsc::Sender<Arc<Outlet>> {
    fn take_more(&self) -> bool {
        true
    }

    fn take(&self, outlet: Arc<Outlet>) {
        self.send(outlet).unwrap();
    }
}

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
    /// Its socket's senders are whoever has the second result.
    fn new(tls: Option<rustls::Connection>) -> (Rig, mpsc::Receiver<Arc<Outlet>>) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, poll) = (Socket::new(stream, tls).unwrap(), Poll::new().unwrap());
        let (senders, outlets) = mpsc::channel();
        socket.senders = Some(Arc::new(senders));
        socket.options().set_send_buffer_size(64 << 10).unwrap();
        socket.register(poll.registry(), Token(0)).unwrap();
        (Rig { socket, poll, client: listener.accept().unwrap().0 }, outlets)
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
fn output_keeps_its_order_whoever_sends_it_to_a_slow_client() {
    let all = Vec::from_iter((0..1_000_000_u32).flat_map(u32::to_le_bytes));
    for (ours, theirs) in [(None, None), Some(sessions()).unzip()] {
        let ((mut rig, outlets), stalls) = (Rig::new(ours), &AtomicU64::new(0));
        let (stream, mut received) = (rig.client.try_clone().unwrap(), vec![0; all.len()]);
        let mut client: Box<dyn Read + Send> = match theirs {
            Some(session) => Box::new(rustls::StreamOwned::new(session, stream)),
            None => Box::new(stream),
        };
        thread::scope(|scope| {
            scope.spawn(|| outlets.into_iter().for_each(|it| _ = it.send()));
            scope.spawn(|| {
                client.read_exact(&mut received[..1]).unwrap();
                while stalls.load(SeqCst) == 0 {
                    thread::yield_now();
                }
                client.read_exact(&mut received[1..]).unwrap();
            });
            let mut rest = &all[..];
            for turn in 0_usize.. {
                let write = if turn % 7 == 0 { Socket::write } else { Socket::write_soon };
                let piece = [IoSlice::new(&rest[..rest.len().min(turn * 997 % 20_000)])];
                rest = &rest[write(&mut rig.socket, &piece).unwrap()..];
                if rest.is_empty() && !rig.socket.has_unflushed() {
                    break;
                } else if !rig.socket.is_writable() || rig.socket.is_handshaking() {
                    stalls.fetch_add(rig.socket.written().min(1), SeqCst);
                    rig.await_event();
                }
            }
            rig.socket.senders = None;
        });
        assert!(received == all);
    }
}

#[test]
fn what_waits_for_a_sender_is_not_acknowledged_and_never_follows_an_abort() {
    let (mut rig, outlets) = Rig::new(None);
    rig.await_event();
    assert_eq!(rig.socket.write_soon(&[IoSlice::new(b"reply")]).unwrap(), 5);
    assert_eq!((rig.socket.written(), rig.socket.acknowledged()), (5, 0));
    assert!(rig.socket.has_unflushed());
    rig.socket.abort();
    outlets.into_iter().for_each(|it| it.send().unwrap());
    assert_eq!(rig.client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}
