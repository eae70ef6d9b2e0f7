//! Somebody else's TCP connection, which sends as fast as it can over a link of the cluster.

use std::io::{self, Read};
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::Result;

use crate::proxy::tunnel;

pub(super) struct Neighbour {
    sender: TcpStream,
    received: Arc<AtomicU64>,
}

impl Neighbour {
    /// `to` is the address of a tunnel's far end.
    pub fn start(to: IpAddr) -> Result<Neighbour> {
        let listener = TcpListener::bind((tunnel::HOST, 0))?;
        let sender = TcpStream::connect((to, listener.local_addr()?.port()))?;
        // It is Linux's default, and yields to loss, so it is the easiest to starve.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&sender).set_tcp_congestion(b"cubic")?;
        let (mut source, mut sink) = (sender.try_clone()?, listener.accept()?.0);
        let received = Arc::<AtomicU64>::default();
        let count = received.clone();
        thread::spawn(move || io::copy(&mut io::repeat(0), &mut source));
        thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(bytes @ 1..) = sink.read(&mut buffer) {
                count.fetch_add(bytes as u64, Relaxed);
            }
        });
        Ok(Neighbour { sender, received })
    }

    pub fn received_bytes(&self) -> u64 {
        self.received.load(Relaxed)
    }
}

impl Drop for Neighbour {
    fn drop(&mut self) {
        let _ = self.sender.shutdown(Shutdown::Both);
    }
}
