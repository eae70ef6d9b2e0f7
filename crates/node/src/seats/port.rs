//! A spare's peer port. To drop it frees the port for the holder that the spare becomes.

use std::net::{Shutdown, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use socket2::SockRef;

use crate::net::far;
use crate::news::Desk;

pub struct Port {
    listener: Option<Arc<TcpListener>>,
    thread: Option<JoinHandle<()>>,
}

impl Port {
    pub fn open(address: SocketAddr, desk: Arc<Desk>) -> Result<Port> {
        let listener = TcpListener::bind(address);
        let listener = Arc::new(listener.with_context(|| format!("cannot listen on {address}"))?);
        far::limit_segments((&*listener).into())?;
        let own = listener.clone();
        let thread = thread::Builder::new().name("peer-port".into()).spawn(move || {
            while Arc::strong_count(&own) > 1 {
                match own.accept() {
                    Ok((socket, _)) => desk.accept(socket),
                    // The port is closing, or the process is short of files.
                    Err(_) => thread::park_timeout(host::CONNECT_TIMEOUT),
                }
            }
        })?;
        Ok(Port { listener: Some(listener), thread: Some(thread) })
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        let Some((listener, thread)) = self.listener.take().zip(self.thread.take()) else { return };
        // Linux ends an `accept` at this. Elsewhere the next call of any node does.
        _ = SockRef::from(&*listener).shutdown(Shutdown::Both);
        drop(listener);
        thread.thread().unpark();
        _ = thread.join();
    }
}
