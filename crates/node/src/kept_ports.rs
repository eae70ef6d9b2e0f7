//! The client ports that stay open while a node restarts. New connections wait in the kernel, and are not refused.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io, process};

use socket2::Socket;

/// Listening sockets from which nobody accepts. Clones share them.
#[derive(Clone, Default)]
pub struct KeptPorts(Arc<Mutex<Vec<Socket>>>);

impl KeptPorts {
    /// Adopts what [`KeptPorts::bequeath`] has listed in this process. Call it once, before any socket is opened.
    pub(crate) fn inherit(list: &str) -> KeptPorts {
        let own = list.strip_prefix(&format!("{}:", process::id())).unwrap_or_default();
        let mut descriptors = Vec::from_iter(own.split(' ').filter_map(|it| it.parse().ok()));
        descriptors.sort_unstable();
        descriptors.dedup();
        KeptPorts(Arc::new(Mutex::new(descriptors.into_iter().filter_map(adopt).collect())))
    }

    /// Lets the sockets outlive an `exec`, and returns their list for the next program.
    pub(crate) fn bequeath(&self) -> io::Result<String> {
        let mut list = format!("{}:", process::id());
        for socket in self.sockets().iter() {
            socket.set_cloexec(false)?;
            list += &format!(" {}", socket.as_raw_fd());
        }
        Ok(list)
    }

    pub(crate) fn keep(&self, socket: Socket) {
        self.sockets().push(socket);
    }

    pub(crate) fn take(&self, address: SocketAddr) -> Option<Socket> {
        let mut sockets = self.sockets();
        let place = sockets.iter().position(|it| address_of(it) == Some(address))?;
        Some(sockets.swap_remove(place))
    }

    /// Closes the ports that are not wanted, which resets the connections that wait there.
    pub(crate) fn retain(&self, is_wanted: impl Fn(SocketAddr) -> bool) {
        self.sockets().retain(|it| address_of(it).is_some_and(&is_wanted));
    }

    pub(crate) fn close(&self) {
        self.sockets().clear();
    }

    fn sockets(&self) -> MutexGuard<'_, Vec<Socket>> {
        self.0.lock().expect("no holder panics")
    }
}

fn address_of(socket: &Socket) -> Option<SocketAddr> {
    socket.local_addr().ok()?.as_socket()
}

/// A wrapper between the two programs may have closed the descriptor.
#[allow(unsafe_code, reason = "only a descriptor's number crosses an exec")]
fn adopt(descriptor: RawFd) -> Option<Socket> {
    let target = fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?;
    target.to_str().filter(|it| it.starts_with("socket:"))?;
    // SAFETY: it is an open socket, and this program has opened none, so nothing else owns it.
    let socket = unsafe { Socket::from_raw_fd(descriptor) };
    socket.set_cloexec(true).ok().map(|()| socket)
}
