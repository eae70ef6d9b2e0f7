//! A link of real IP packets, on which the kernel's TCP and UDP behave as they do between continents.
//!
//! All nodes listen on [`HOST`], in one network namespace. Each end of a link has an address that is
//! routed into the link's TUN device. A packet that is sent to one end's address comes out again for
//! `HOST`, from the other end's address, so its answer takes the same link back.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::Route;
use super::packets::Ports;
use super::path::{Header, Packet};

/// All the addresses are from 198.18.0.0/15, which is set aside for benchmarks.
pub const HOST: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const PACKET_BYTES_MAX: usize = 1500;
const UDP: u8 = 17;

/// Where the processes at one end of a link reach those at `end`.
///
/// The two addresses of a link have the same sum of 16-bit words. So putting one in the other's
/// place leaves a packet's checksums right.
pub fn address(link: usize, end: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18 + end as u8, 1 + link as u8, 2 - end as u8)
}

/// Moves this thread, and what it starts from now on, to a new network namespace. Only root may.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper offers this call")]
pub fn enter_new_namespace() -> Result<()> {
    // SAFETY: the call is unsafe only with the flag that unshares file descriptors.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }?;
    prepare_namespace()
}

/// Readies this thread's network namespace, which must lead nowhere else.
pub fn prepare_namespace() -> Result<()> {
    let routes = fs::read_to_string("/proc/thread-self/net/route").context("this needs Linux")?;
    ensure!(
        routes.lines().skip(1).all(|route| route.starts_with("waybill")),
        "real packets need a network namespace of their own; run this in `unshare -rn bash`"
    );
    ip("link set lo up")?;
    ip(&format!("address replace {HOST}/32 dev lo"))
}

fn ip(arguments: &str) -> Result<()> {
    let output = Command::new("ip").args(arguments.split(' ')).output();
    let output = output.context("cannot run `ip`, from iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", complaint.trim());
    Ok(())
}

/// The device and its routes go when this is dropped.
pub(super) struct Tunnel {
    device: File,
    ends: [Ipv4Addr; 2],
}

impl Tunnel {
    pub fn open(link: usize, registry: &Registry) -> Result<Tunnel> {
        let name = format!("waybill{link}");
        let device = create_device(&name).with_context(|| format!("cannot create {name}"))?;
        registry.register(&mut SourceFd(&device.as_raw_fd()), Token(0), Interest::READABLE)?;
        ip(&format!("link set {name} mtu {PACKET_BYTES_MAX} txqueuelen 20000 up"))?;
        let ends = [0, 1].map(|end| address(link, end));
        for end in ends {
            ip(&format!("route add {end} dev {name} src {HOST}"))?;
        }
        Ok(Tunnel { device, ends })
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper offers this ioctl")]
fn create_device(name: &str) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let mut options = File::options();
    let device =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: an `ifreq` is plain data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
    // SAFETY: the descriptor is open, and TUNSETIFF reads and writes one `ifreq`.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn create_device(_: &str) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

/// An IP packet.
impl Packet for Vec<u8> {
    fn payload_mut(&mut self) -> &mut [u8] {
        let udp = usize::from(self[0] & 15) * 4;
        // A checksum of zero says that there is none.
        self[udp + 6..udp + 8].fill(0);
        &mut self[udp + 8..]
    }
}

impl Ports for Tunnel {
    type Packet = Vec<u8>;

    /// A tunnel leads to every port.
    fn set_routes(&mut self, _: &[Route]) -> Result<()> {
        Ok(())
    }

    fn receive(&mut self, _: Token) -> Option<(usize, Header, Vec<u8>)> {
        let mut buffer = [0; PACKET_BYTES_MAX];
        loop {
            let bytes = self.device.read(&mut buffer).ok()?;
            let (version, protocol) = (buffer[0] >> 4, buffer[9]);
            let to = self.ends.iter().position(|end| end.octets() == buffer[16..20]);
            if let (4, Some(to)) = (version, to) {
                buffer[12..16].copy_from_slice(&self.ends[1 - to].octets());
                buffer[16..20].copy_from_slice(&HOST.octets());
                let header = Header { bytes, is_udp: protocol == UDP };
                return Some((1 - to, header, buffer[..bytes].to_vec()));
            }
        }
    }

    fn deliver(&mut self, packet: Vec<u8>) {
        let _ = self.device.write(&packet);
    }
}
