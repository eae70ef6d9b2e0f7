//! Who may open a connection, and what bad input costs. `crates/sim/tests/link.rs` has the tests of
//! loss and congestion.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use waybill_transport::{Carrier, Credentials, Endpoint, Event, Peer, Role};

const DIALLER: usize = 0;
const ACCEPTOR: usize = 1;
const STEP: Duration = Duration::from_millis(5);

fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1 + end as u8], 7000))
}

/// Two ends of a link, which expect each other to be `a` and `b`.
struct Pair {
    now: Duration,
    ends: [Endpoint; 2],
    /// The messages and the packets that each end has received.
    messages: [Vec<Bytes>; 2],
    packets: [Vec<Vec<u8>>; 2],
    passes_udp: bool,
    /// Frames that TCP is slow to deliver, each with the end that it is for.
    held_frames: Option<Vec<(usize, Bytes)>>,
}

impl Pair {
    fn new(credentials: [Credentials; 2]) -> Pair {
        let mut seeds = 0..;
        let mut ends = credentials.map(|it| Endpoint::new(it, [seeds.next().unwrap(); 32]));
        let role = Role::Dialler(address(ACCEPTOR));
        ends[DIALLER].open(Duration::ZERO, 0, Peer { name: "b".into(), role });
        ends[ACCEPTOR].open(Duration::ZERO, 0, Peer { name: "a".into(), role: Role::Acceptor });
        let (now, messages, packets) = Default::default();
        Pair { now, ends, messages, packets, passes_udp: true, held_frames: None }
    }

    fn plain() -> Pair {
        Pair::new([(); 2].map(|()| Credentials::throwaway()))
    }

    fn run(&mut self, millis: u64) {
        let limit = self.now + Duration::from_millis(millis);
        while self.now < limit {
            self.now += STEP;
            (0..2).for_each(|end| self.step(end));
        }
    }

    fn step(&mut self, end: usize) {
        self.ends[end].advance(self.now);
        while let Some(event) = self.ends[end].poll_event() {
            match (event, &mut self.held_frames) {
                (Event::Message(_, message), _) => self.messages[end].push(message),
                (Event::Frame(_, frame), Some(held)) => held.push((1 - end, frame)),
                (Event::Frame(_, frame), None) => self.give_frame(1 - end, frame),
                (Event::Switched(..) | Event::Lossy(..), _) => {}
            }
        }
        while let Some(transmit) = self.ends[end].poll_transmit() {
            assert_eq!(transmit.to, address(1 - end));
            for packet in transmit.datagrams() {
                self.packets[1 - end].push(packet.to_vec());
                if self.passes_udp {
                    self.give_packet(1 - end, address(end), packet);
                }
            }
        }
    }

    fn give_frame(&mut self, to: usize, frame: Bytes) {
        self.ends[to].handle_frame(self.now, 0, frame).unwrap();
    }

    fn give_packet(&mut self, to: usize, from: SocketAddr, packet: &[u8]) {
        self.ends[to].handle_datagrams(self.now, from, None, packet.into(), packet.len());
    }

    fn send(&mut self, from: usize, message: &'static str) {
        self.ends[from].send(self.now, 0, message.into());
    }

    fn carriers(&self) -> [Carrier; 2] {
        [0, 1].map(|end| self.ends[end].stats(0).unwrap().carrier)
    }
}

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn new() -> Authority {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Authority(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    /// For a node that trusts this authority, and whose certificate is from `signer`.
    #[expect(deprecated, reason = "these builders take ring, which is all that the tests have")]
    fn credentials(&self, name: &str, signer: &Authority) -> Credentials {
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new([name.into()]).unwrap().signed_by(&key, &signer.0);
        let chain = vec![certificate.unwrap().der().clone()];
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let mut roots = RootCertStore::empty();
        roots.add(self.0.der().clone()).unwrap();
        let verifier = WebPkiClientVerifier::builder(Arc::new(roots.clone())).build().unwrap();
        let accepting = ServerConfig::builder().with_client_cert_verifier(verifier);
        let accepting = accepting.with_single_cert(chain.clone(), key.clone_key()).unwrap();
        let dialling = ClientConfig::builder().with_root_certificates(roots);
        let dialling = dialling.with_client_auth_cert(chain, key).unwrap();
        Credentials::certified(dialling.into(), accepting.into()).unwrap()
    }
}

#[test]
fn each_end_must_have_its_own_certificate_from_the_clusters_authority() {
    let (ours, other) = (Authority::new(), Authority::new());
    for (dialler, acceptor, is_right) in [
        (("a", &ours), ("b", &ours), true),
        (("c", &ours), ("b", &ours), false),
        (("a", &ours), ("c", &ours), false),
        (("a", &other), ("b", &ours), false),
        (("a", &ours), ("b", &other), false),
    ] {
        let mut pair = Pair::new([dialler, acceptor].map(|(name, by)| ours.credentials(name, by)));
        pair.run(5);
        pair.held_frames = Some(Vec::new());
        (0..2).for_each(|end| pair.send(end, "hello"));
        pair.run(2000);
        let expected = if is_right { vec!["hello"] } else { Vec::new() };
        assert!(pair.messages.iter().all(|it| *it == expected), "{} {}", dialler.0, acceptor.0);
        assert_eq!(pair.carriers(), [if is_right { Carrier::Quic } else { Carrier::Tcp }; 2]);
    }
}

#[test]
fn a_stranger_gets_no_bytes_and_disturbs_nothing() {
    let mut pair = Pair::plain();
    pair.send(DIALLER, "one");
    pair.run(500);
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let replayed = pair.packets[ACCEPTOR].clone();
    let damaged = replayed.iter().cycle().take(2000).cloned().map(|mut packet| {
        let at = rng.random_range(0..packet.len().min(40));
        packet[at] ^= rng.random_range(1..=255u8);
        packet
    });
    for packet in Vec::from_iter(damaged).iter().chain(&replayed) {
        // `step` fails if anything is sent to the first address.
        for from in [address(7), address(DIALLER)] {
            pair.give_packet(ACCEPTOR, from, packet);
        }
    }
    pair.send(DIALLER, "two");
    pair.run(500);
    assert_eq!(pair.messages[ACCEPTOR], ["one", "two"]);
    assert_eq!(pair.carriers(), [Carrier::Quic; 2]);
    assert!(pair.ends[ACCEPTOR].ignored_packets() > 100);
}

#[test]
fn a_first_packet_is_answered_only_while_its_invitation_stands() {
    let mut pair = Pair::plain();
    pair.passes_udp = false;
    pair.run(3500);
    let first = pair.packets[ACCEPTOR][0].clone();
    let latest = pair.packets[ACCEPTOR].last().unwrap().clone();
    pair.give_packet(ACCEPTOR, address(DIALLER), &first);
    pair.run(50);
    assert!(pair.packets[DIALLER].is_empty());
    pair.give_packet(ACCEPTOR, address(DIALLER), &latest);
    pair.run(50);
    assert!(!pair.packets[DIALLER].is_empty());
}

#[test]
fn a_new_connection_overtakes_a_slow_tcp_connection_and_no_message_comes_twice() {
    let mut pair = Pair::plain();
    pair.run(5);
    pair.held_frames = Some(Vec::new());
    pair.send(DIALLER, "one");
    pair.run(500);
    pair.send(DIALLER, "two");
    pair.run(500);
    assert_eq!(pair.messages[ACCEPTOR], ["one", "two"]);

    let held = pair.held_frames.take().unwrap();
    assert!(held.iter().any(|(_, frame)| frame == "one"));
    held.into_iter().for_each(|(to, frame)| pair.give_frame(to, frame));
    pair.passes_udp = false;
    pair.send(DIALLER, "three");
    pair.run(2000);
    assert_eq!(pair.messages[ACCEPTOR], ["one", "two", "three"]);
    assert_eq!(pair.carriers(), [Carrier::Tcp; 2]);
    assert_eq!(pair.ends[DIALLER].stats(0).unwrap().fallbacks, 1);
}

#[test]
fn a_megabyte_on_a_new_link_waits_only_for_the_handshake() {
    let mut pair = Pair::plain();
    pair.ends[DIALLER].send(pair.now, 0, vec![1; 1 << 20].into());
    pair.held_frames = Some(Vec::new());
    pair.run(5);
    let invitation = pair.held_frames.as_mut().unwrap().pop().unwrap().1;
    pair.give_frame(DIALLER, invitation);
    pair.run(10);
    // With no acknowledgement to open a window, it must all leave.
    pair.passes_udp = false;
    pair.run(50);
    assert!(pair.packets[ACCEPTOR].iter().map(Vec::len).sum::<usize>() > 1 << 20);
}

#[test]
fn an_idle_link_sends_nothing_but_its_heartbeats() {
    for gap in [25, 70] {
        let mut pair = Pair::plain();
        pair.run(500);
        let before = pair.packets.each_ref().map(Vec::len);
        for _ in 0..100 {
            pair.send(DIALLER, "heartbeat");
            pair.run(10);
            pair.send(ACCEPTOR, "heartbeat");
            pair.run(gap - 10);
            assert_eq!(pair.carriers(), [Carrier::Quic; 2]);
        }
        assert_eq!(pair.packets.each_ref().map(Vec::len), before.map(|count| count + 100), "{gap}");
    }
}

#[test]
fn a_lone_message_is_confirmed_in_time() {
    let mut pair = Pair::plain();
    pair.run(500);
    for length in [1, 2000, 20_000, 200_000] {
        pair.ends[DIALLER].send(pair.now, 0, vec![1; length].into());
        for _ in 0..100 {
            pair.run(5);
            assert_eq!(pair.carriers(), [Carrier::Quic; 2], "{length}");
        }
        assert_eq!(pair.ends[DIALLER].stats(0).unwrap().queued_bytes, 0);
    }
}

/// The round trip that spans it would otherwise slow the connection's pace almost to nothing.
#[test]
fn a_link_survives_a_suspension() {
    let mut pair = Pair::plain();
    pair.run(500);
    pair.send(DIALLER, "one");
    pair.run(5);
    pair.passes_udp = false;
    pair.run(30);
    pair.now += Duration::from_secs(86_400);
    pair.passes_udp = true;
    let acknowledgement = pair.packets[DIALLER].last().unwrap().clone();
    pair.give_packet(DIALLER, address(ACCEPTOR), &acknowledgement);
    pair.run(5);
    pair.ends[DIALLER].send(pair.now, 0, vec![1; 1 << 20].into());
    pair.run(500);
    assert_eq!(pair.messages[ACCEPTOR].len(), 2);
}

#[test]
fn a_message_larger_than_the_outbox_goes_by_tcp() {
    let mut pair = Pair::plain();
    pair.run(500);
    pair.ends[DIALLER].send(pair.now, 0, vec![1; 65 << 20].into());
    pair.run(4000);
    pair.send(DIALLER, "small");
    pair.run(500);
    assert_eq!(Vec::from_iter(pair.messages[ACCEPTOR].iter().map(Bytes::len)), [65 << 20, 5]);
    assert_eq!(pair.carriers(), [Carrier::Quic; 2]);
}

#[test]
fn a_bad_frame_is_an_error() {
    let skip_to_nine: &[u8] = &[0xFF, 0x18, 9];
    let empty_invitation: &[u8] = &[0xFF, 0x0A, 0];
    for frames in [&[&[0xFF, 0x0A, 5][..]][..], &[empty_invitation], &[skip_to_nine, b"x"]] {
        let mut endpoint = Pair::plain().ends.into_iter().next().unwrap();
        let mut give = |frame: &&[u8]| endpoint.handle_frame(STEP, 0, frame.to_vec().into());
        assert!(frames.iter().try_for_each(&mut give).is_err(), "{frames:?}");
    }
}

#[test]
fn messages_shrink_only_if_both_ends_compress() {
    let messages =
        [b"a job of some length; ".repeat(500), b"a heartbeat; ".repeat(80)].map(Bytes::from);
    for wishes in [[true, true], [true, false], [false, true]] {
        let mut pair = Pair::plain();
        pair.ends.iter_mut().zip(wishes).for_each(|(end, is_on)| end.set_compression(is_on));
        pair.run(5000);
        for message in &messages {
            let sent = |pair: &Pair| pair.ends[DIALLER].stats(0).unwrap().sent_bytes as usize;
            let before = sent(&pair);
            for _ in 0..20 {
                pair.ends[DIALLER].send(pair.now, 0, message.clone());
            }
            pair.run(100);
            assert_eq!(pair.messages[ACCEPTOR].split_off(0), vec![message.clone(); 20]);
            assert_eq!(sent(&pair) - before < 10 * message.len(), wishes == [true; 2]);
        }
    }
}
