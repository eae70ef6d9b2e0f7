//! Real Redis servers, which end with the test.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use lab::local::free_ports;
use lab::{Client, Login};
use tempfile::TempDir;

use super::contents::{Contents, contents, run};
use crate::common::{eventually, text};

/// That of the Redis Cluster.
pub const PASSWORD: &str = "shared-secret";

pub struct Redis {
    /// The next few are free for it too.
    pub port: u16,
    login: Login,
    process: Child,
    _folder: TempDir,
}

impl Redis {
    /// `settings` is given the port.
    pub fn start(settings: impl FnOnce(u16) -> String) -> Redis {
        Redis::start_program("redis-server", settings)
    }

    pub fn start_program(program: &str, settings: impl FnOnce(u16) -> String) -> Redis {
        let (port, folder) = (free_ports(1).unwrap(), TempDir::new().unwrap());
        let settings = settings(port);
        let process = Command::new(program)
            .args(["--bind", "127.0.0.1", "--port", &port.to_string(), "--save", ""])
            .args(settings.split_whitespace())
            .current_dir(&folder)
            .stdout(Stdio::null())
            .spawn()
            .expect("this test needs redis-server, which scripts/test installs");
        let password = settings.contains(PASSWORD).then(|| PASSWORD.to_owned());
        let login = Login { password, ..Login::default() };
        let mut redis = Redis { port, login, process, _folder: folder };
        eventually("redis-server to start", || {
            assert!(redis.process.try_wait().unwrap().is_none(), "redis-server has exited");
            redis.connect()?.call(&["PING"]).ok().filter(|reply| !reply.is_error())
        });
        redis
    }

    pub fn client(&self) -> Client {
        self.connect().unwrap()
    }

    /// See [`intercept`].
    pub fn intercept(
        &self,
        command: &'static str,
        act: impl FnOnce() -> Option<&'static str> + Send + 'static,
    ) -> u16 {
        intercept(self.port, command, act)
    }

    fn connect(&self) -> Option<Client> {
        Client::connect_as(([127, 0, 0, 1], self.port).into(), &self.login).ok()
    }
}

/// Returns the port of a relay to the server at `port`. The first time that `command` comes, the relay
/// runs `act`, and keeps the command back if that has a reply of its own.
pub fn intercept(
    port: u16,
    command: &'static str,
    act: impl FnOnce() -> Option<&'static str> + Send + 'static,
) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (relay_port, act) =
        (listener.local_addr().unwrap().port(), Arc::new(Mutex::new(Some(act))));
    let relay = move |client: TcpStream| {
        let server = TcpStream::connect(("127.0.0.1", port))?;
        let (mut replies, mut caller) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut replies, &mut caller));
        let mut buffer = [0; 4096];
        while let length @ 1.. = (&client).read(&mut buffer)? {
            let is_it = String::from_utf8_lossy(&buffer[..length]).lines().any(|it| it == command);
            let act = act.lock().unwrap().take_if(|_| is_it);
            match act.and_then(|act| act()) {
                Some(reply) => (&client).write_all(reply.as_bytes())?,
                None => (&server).write_all(&buffer[..length])?,
            }
        }
        server.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
    relay_port
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Three masters, of which the first has two ranges of slots.
pub struct RedisCluster {
    pub nodes: [Redis; 3],
}

impl RedisCluster {
    pub fn start() -> RedisCluster {
        let settings = |port| {
            format!("--cluster-enabled yes --cluster-port {} --requirepass {PASSWORD}", port + 1)
        };
        let nodes = [(); 3].map(|()| Redis::start(settings));
        let first = nodes[0].port;
        let ranges = ["0 3000 15001 16383", "3001 9000", "9001 15000"];
        for (epoch, (node, ranges)) in (1..).zip(nodes.iter().zip(ranges)) {
            let mut client = node.client();
            run(&mut client, &format!("CLUSTER SET-CONFIG-EPOCH {epoch}"));
            run(&mut client, &format!("CLUSTER ADDSLOTSRANGE {ranges}"));
        }
        for node in &nodes[1..] {
            run(&mut node.client(), &format!("CLUSTER MEET 127.0.0.1 {first} {}", first + 1));
        }
        for node in &nodes {
            let is_ok = || text(&run(&mut node.client(), "CLUSTER INFO")).contains("state:ok");
            eventually("the Redis Cluster to form", || is_ok().then_some(()));
        }
        RedisCluster { nodes }
    }

    /// Copies database 0 of a lone Redis, as docs/migrating.md says to.
    pub fn load_from(&self, redis: &Redis) {
        let [to, from] = [self.nodes[0].port, redis.port].map(|port| format!("127.0.0.1:{port}"));
        let output = Command::new("redis-cli")
            .args(["--cluster", "import", &to, "--cluster-from", &from, "--cluster-copy"])
            .args(["--cluster-replace", "-a", PASSWORD])
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub fn contents(&self) -> Contents {
        let parts = self.nodes.each_ref().map(|node| contents(&mut node.client(), 1));
        assert!(parts.iter().all(|part| !part.is_empty()));
        parts.into_iter().flatten().collect()
    }
}
