//! A relay between a subcommand and its node, which can lose or delay what passes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::{fs, thread};

use super::TestCluster;

/// Relays each connection to the next of `servers`. One is closed towards its client as soon as
/// `keeps` takes what the client has sent, with the socket to the server. `delays` sees each reply first.
pub fn relay(
    servers: Vec<SocketAddr>,
    keeps: impl Fn(&[u8], &TcpStream) -> bool + Clone + Send + 'static,
    delays: impl Fn(&[u8]) + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let pass_on = move |client: TcpStream, server| {
        let server = TcpStream::connect(server)?;
        let (mut replies, mut caller) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = replies.read(&mut buffer)? {
                delays(&buffer[..length]);
                caller.write_all(&buffer[..length])?;
            }
            io::Result::Ok(())
        });
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = (&client).read(&mut buffer)? {
            if keeps(&buffer[..length], &server) {
                return client.shutdown(Shutdown::Both);
            }
            (&server).write_all(&buffer[..length])?;
        }
        server.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        for (client, server) in listener.incoming().flatten().zip(servers.into_iter().cycle()) {
            let pass_on = pass_on.clone();
            thread::spawn(move || pass_on(client, server));
        }
    });
    address
}

/// A cluster file whose first node is reached through a relay.
pub fn config_through(cluster: &TestCluster, relay: SocketAddr) -> PathBuf {
    let (node, path) = (cluster.addr("us-east-0").unwrap(), cluster.config_path());
    let (file, config) = (fs::read_to_string(&path).unwrap(), path.with_file_name("relayed.toml"));
    fs::write(&config, file.replace(&format!("\"{node}\""), &format!("\"{relay}\""))).unwrap();
    config
}
