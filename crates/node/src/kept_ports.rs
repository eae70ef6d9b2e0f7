//! The client ports that stay open while a node restarts. New connections wait in the kernel, and are not refused.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, process};

use rustix::time::{ClockId, clock_gettime};
use socket2::Socket;

/// Listening sockets from which nobody accepts. Clones share them.
#[derive(Clone, Default)]
pub struct KeptPorts(Arc<Mutex<Vec<Kept>>>);

struct Kept {
    socket: Socket,
    /// When the last connection was accepted, by [`machine_time`].
    since: Duration,
}

impl KeptPorts {
    /// Adopts what [`KeptPorts::bequeath`] has listed in this process. Call it once, before any socket is opened.
    pub(crate) fn inherit(list: &str) -> KeptPorts {
        let own = list.strip_prefix(&format!("{}:", process::id())).unwrap_or_default();
        let mut descriptors = Vec::from_iter(own.split(' ').filter_map(|it| it.parse().ok()));
        descriptors.sort_unstable();
        descriptors.dedup();
        let millis = own.split(' ').find_map(|it| it.strip_prefix('@')?.parse().ok());
        let since = millis.map_or_else(machine_time, Duration::from_millis);
        let kept = descriptors.into_iter().filter_map(adopt).map(|socket| Kept { socket, since });
        KeptPorts(Arc::new(Mutex::new(kept.collect())))
    }

    /// Lets the sockets outlive an `exec`, and returns their list for the next program.
    pub(crate) fn bequeath(&self) -> io::Result<String> {
        let mut list = format!("{}:", process::id());
        for Kept { socket, .. } in self.sockets().iter() {
            socket.set_cloexec(false)?;
            list += &format!(" {}", socket.as_raw_fd());
        }
        Ok(self.since().map_or(list.clone(), |it| format!("{list} @{}", it.as_millis())))
    }

    /// For how long a connection may have waited at one of them.
    pub(crate) fn waited(&self) -> Duration {
        self.since().map_or(Duration::ZERO, |since| machine_time().saturating_sub(since))
    }

    fn since(&self) -> Option<Duration> {
        self.sockets().iter().map(|it| it.since).min()
    }

    pub(crate) fn keep(&self, socket: Socket) {
        self.sockets().push(Kept { socket, since: machine_time() });
    }

    pub(crate) fn take(&self, address: SocketAddr) -> Option<Socket> {
        let mut sockets = self.sockets();
        let place = sockets.iter().position(|it| address_of(&it.socket) == Some(address))?;
        Some(sockets.swap_remove(place).socket)
    }

    /// Closes the ports that are not wanted, which resets the connections that wait there.
    pub(crate) fn retain(&self, is_wanted: impl Fn(SocketAddr) -> bool) {
        self.sockets().retain(|it| address_of(&it.socket).is_some_and(&is_wanted));
    }

    pub(crate) fn close(&self) {
        self.sockets().clear();
    }

    fn sockets(&self) -> MutexGuard<'_, Vec<Kept>> {
        self.0.lock().expect("no holder panics")
    }
}

/// The monotonic clock, which goes on through an `exec`.
fn machine_time() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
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
