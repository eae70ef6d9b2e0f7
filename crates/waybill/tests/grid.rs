//! A go-between that fails is no trouble to the nodes that it stands between.
//!
//! Four shards make a grid of two by two, in which eu-0 reaches eu-3 through eu-1.

mod common;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{fs, thread};

use common::{TestCluster, call, eventually};
use lab::Client;
use lab::local::key_in_shard;
use resp::Reply;

struct Counter<'a> {
    cluster: &'a TestCluster,
    client: Client,
    value: i64,
}

impl Counter<'_> {
    /// Counts up in shard 3, with each answer checked, until this metric of eu-0 is above `before`.
    fn count_until(&mut self, metric: &str, before: f64) {
        let key = key_in_shard("n", 3, 4);
        eventually(metric, || {
            self.value += 1;
            assert_eq!(call(&mut self.client, &format!("INCR {key}")), Reply::Integer(self.value));
            let read = call(&mut self.client, &format!("GET {key}"));
            assert_eq!(read, Reply::bulk(self.value.to_string()));
            (self.metric(metric) > before).then_some(())
        });
    }

    fn metric(&self, name: &str) -> f64 {
        let mut socket = TcpStream::connect(self.cluster.http_addr("eu-0").unwrap()).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let page = std::io::read_to_string(socket).unwrap();
        let line = page.lines().find(|line| line.starts_with(&format!("waybill_{name}_total")));
        line.and_then(|line| line.rsplit(' ').next()?.parse().ok()).expect(name)
    }

    /// Several times, since metrics can be a little old.
    fn see_growing(&mut self, metric: &str) {
        (0..3).for_each(|_| self.count_until(metric, self.metric(metric)));
    }
}

#[derive(Default)]
struct Wires {
    /// Connections between eu-1 and eu-3 lose everything.
    is_cut: AtomicBool,
    /// Of eu-0 to eu-3.
    dials: AtomicUsize,
}

fn forwarder(target: SocketAddr, wires: Arc<Wires>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let mut hello = [0; 1024];
            let (Ok(_), Ok(far)) = (near.peek(&mut hello), TcpStream::connect(target)) else {
                continue;
            };
            let names = |node| String::from_utf8_lossy(&hello).contains(node);
            let is_victim = names("eu-1") && names("eu-3");
            wires.dials.fetch_add(usize::from(names("eu-0") && names("eu-3")), Relaxed);
            for (from, to) in [(&near, &far), (&far, &near)] {
                let [from, to] = [from, to].map(|socket| socket.try_clone().unwrap());
                let wires = wires.clone();
                thread::spawn(move || pump(from, to, || is_victim && wires.is_cut.load(Relaxed)));
            }
        }
    });
    address
}

/// A connection that has lost bytes is reset once the cut has healed.
fn pump(mut from: TcpStream, mut to: TcpStream, is_cut: impl Fn() -> bool) {
    let (mut buffer, mut has_lost) = ([0; 4096], false);
    to.set_nodelay(true).unwrap();
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        if is_cut() {
            has_lost = true;
        } else if has_lost || to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}

#[test]
fn a_go_between_is_paused_killed_stopped_and_cut_from_the_host() {
    let cluster =
        TestCluster::start_with(4, |it| it.settings = "tuning.forwarding = 'grid'".into());
    let wires = Arc::new(Wires::default());
    let mut table = String::from("[dial.eu]\n");
    for node in ["eu-1", "eu-3"] {
        let address = forwarder(cluster.peer_addr("eu", node).unwrap(), wires.clone());
        table += &format!("{node} = '{address}'\n");
    }
    let file = fs::read_to_string(cluster.config_path()).unwrap();
    fs::write(cluster.config_path(), file.replace("[dial.eu]\n", &table)).unwrap();
    cluster.stop("eu").unwrap();
    cluster.start("eu").unwrap();
    cluster.wait_ready("eu").unwrap();

    let mut counter = Counter { cluster: &cluster, client: cluster.client("eu-0"), value: 0 };
    let set_cut = |value| wires.is_cut.store(value, Relaxed);
    let faults: [[&dyn Fn(); 2]; 4] = [
        [&|| cluster.pause("eu-1").unwrap(), &|| cluster.resume("eu-1").unwrap()],
        [&|| cluster.kill("eu-1").unwrap(), &|| cluster.start("eu-1").unwrap()],
        [&|| cluster.stop("eu-1").unwrap(), &|| cluster.start("eu-1").unwrap()],
        [&|| set_cut(true), &|| set_cut(false)],
    ];
    counter.see_growing("grid_requests");
    let dials = wires.dials.load(Relaxed);
    assert!(dials > 0);
    for [harm, mend] in faults {
        let fallbacks = counter.metric("grid_fallbacks");
        harm();
        counter.count_until("grid_fallbacks", fallbacks);
        counter.see_growing("commands");
        mend();
        counter.see_growing("grid_requests");
    }
    // A detour or a new link would give right answers too, and hide a message that was lost for good.
    cluster.cut("eu", None).unwrap();
    call(&mut counter.client, "READONLY");
    let get = format!("GET {}", key_in_shard("unread", 3, 4));
    eventually("eu-3 to answer", || (call(&mut counter.client, &get) == Reply::Nil).then_some(()));
    assert_eq!(wires.dials.load(Relaxed), dials, "eu-0 gave up its link to eu-3");
}
