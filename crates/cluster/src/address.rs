//! A `host:port` from the cluster file. Names are resolved on use, since they may move.

use std::fmt;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use serde::Deserialize;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, prost::Message)]
#[serde(try_from = "String")]
pub struct Address(#[prost(string, tag = "1")] String);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The name or IP address, without the port.
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
    }

    pub fn port(&self) -> u16 {
        self.0.rsplit(':').next().and_then(|port| port.parse().ok()).expect("it was validated")
    }

    /// The address, if it is written as an IP address and so needs no look-up.
    pub fn literal(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    /// Only one that was decoded from a message can fail this.
    pub(crate) fn is_sound(&self) -> bool {
        Address::try_from(self.0.clone()).is_ok()
    }

    /// The same host, at another port.
    pub(crate) fn with_port(&self, port: u16) -> Address {
        Address(format!("{}:{port}", self.0.rsplit_once(':').expect("it was validated").0))
    }

    /// Looks the host up, preferring IPv4. This blocks, unless the address is [`Self::literal`].
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        let best = self.0.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
        best.ok_or_else(|| io::Error::other(format!("{self} resolves to no address")))
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        Address(address.to_string())
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_name = |host: &str| {
            !host.is_empty()
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        let valid = text.rsplit_once(':').is_some_and(|(host, port)| {
            port.parse::<u16>().is_ok_and(|port| port > 0)
                && (is_name(host) || text.parse::<SocketAddr>().is_ok())
        });
        if valid {
            Ok(Address(text))
        } else {
            Err(format!("\"{text}\" is not an address; write host:port, as in \"10.0.0.5:7000\""))
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}
