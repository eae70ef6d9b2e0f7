//! The Redis that is copied: how to reach it, and which of its servers has which keys.

use bytes::Bytes;
use cluster::{Address, Database, SLOTS, slot_of};
use node::net::tls::ForeignTls;
use node::redis_client;
use resp::Reply;

use super::connection::{Connection, Failure, Result, array, text, unexpected};

pub struct Source {
    /// A Redis, or any node of a Redis Cluster.
    pub address: Address,
    /// Absent for a server that has only `requirepass`.
    pub user: Option<String>,
    pub password: Option<String>,
    pub tls: Option<ForeignTls>,
}

impl Source {
    pub(super) fn connect(&self, address: &Address, database: u32) -> Result<Connection> {
        let client = redis_client::connect_to(address, self.tls.as_ref());
        let mut server = Connection::new(client, format!("Redis at {address}"))?;
        if let Some(password) = &self.password {
            let user = self.user.iter().map(String::as_bytes);
            let auth = [&b"AUTH"[..]].into_iter().chain(user).chain([password.as_bytes()]);
            server.call(&Vec::from_iter(auth))?;
        }
        if database != 0 {
            server.call(&[b"SELECT", database.to_string().as_bytes()])?;
        }
        Ok(server)
    }
}

/// A database of Redis, and the one of Waybill that it goes to.
#[derive(Clone, Copy, PartialEq)]
pub struct Pair {
    pub from: u32,
    pub to: Database,
}

/// Which master has each slot. A lone Redis has them all.
#[derive(PartialEq)]
pub struct Masters {
    pub addresses: Vec<Address>,
    by_slot: Vec<usize>,
}

impl Masters {
    pub fn discover(source: &Source) -> Result<Masters> {
        let mut seed = source.connect(&source.address, 0)?;
        let ranges = match seed.ask(&[b"CLUSTER", b"SLOTS"])? {
            Ok(ranges) => array(ranges)?,
            Err(refusal) if has_other_masters(&mut seed)? => {
                return Err(Failure::Lasting(format!(
                    "Redis at {} is a node of a cluster, and does not name its other masters: {refusal}",
                    source.address
                )));
            }
            Err(_) => {
                return Ok(Masters {
                    addresses: vec![source.address.clone()],
                    by_slot: vec![0; SLOTS],
                });
            }
        };
        let ranges = ranges.into_iter().map(|range| parse_range(range, &source.address));
        let mut ranges = ranges.collect::<Result<Vec<_>>>()?;
        ranges.sort_by_key(|&(first, ..)| first);
        let mut masters = Masters { addresses: Vec::new(), by_slot: Vec::new() };
        for (first, last, address) in ranges {
            if first != masters.by_slot.len() || last >= SLOTS {
                break;
            }
            let known = masters.addresses.iter().position(|it| *it == address);
            masters.by_slot.resize(last + 1, known.unwrap_or(masters.addresses.len()));
            masters.addresses.extend(known.is_none().then_some(address));
        }
        if masters.by_slot.len() < SLOTS {
            let slot = masters.by_slot.len();
            return Err(Failure::Lasting(format!("no node of the Redis Cluster has slot {slot}")));
        }
        // A key that moves from a master not yet scanned to one that has been would be missed.
        for address in &masters.addresses {
            let nodes = text(source.connect(address, 0)?.call(&[b"CLUSTER", b"NODES"])?)?;
            if nodes.contains("->-") || nodes.contains("-<-") {
                return Err(Failure::Lasting(format!(
                    "Redis at {address} is moving slots; import when it has finished"
                )));
            }
        }
        Ok(masters)
    }

    /// The index of the key's master.
    pub fn of(&self, key: &Bytes) -> usize {
        self.by_slot[usize::from(slot_of(key))]
    }

    /// Some key that this master would have.
    pub fn key_at(&self, master: usize) -> Bytes {
        let mut keys = (0u32..).map(|number| Bytes::from(number.to_string()));
        keys.find(|key| self.of(key) == master).expect("a master has a slot")
    }
}

/// Whether the server turns away the keys of any slot. That needs neither `INFO` nor `CLUSTER`.
fn has_other_masters(server: &mut Connection) -> Result<bool> {
    // Only a cluster minds that these two keys have different slots.
    if !server
        .ask(&[b"EXISTS", b"a", b"b"])?
        .is_err_and(|it| it.starts_with("CROSSSLOT") || is_redirect(&it))
    {
        return Ok(false);
    }
    let mut is_asked = vec![false; SLOTS];
    let is_new = |key: &String| {
        !std::mem::replace(&mut is_asked[usize::from(slot_of(key.as_bytes()))], true)
    };
    for key in (0u32..).map(|number| number.to_string()).filter(is_new).take(SLOTS) {
        server.send(&[b"EXISTS", key.as_bytes()]);
    }
    (0..SLOTS)
        .try_fold(false, |any, _| Ok(server.answer()?.is_err_and(|it| is_redirect(&it)) || any))
}

fn is_redirect(error: &str) -> bool {
    ["MOVED ", "ASK ", "CLUSTERDOWN "].iter().any(|code| error.starts_with(code))
}

/// The first and last slot in an element of `CLUSTER SLOTS`, and their master.
fn parse_range(range: Reply, seed: &Address) -> Result<(usize, usize, Address)> {
    use Reply::{Array, Bulk, Integer};
    let Array(fields) = &range else { return Err(unexpected(&range)) };
    let [Integer(first @ 0..), Integer(last @ 0..), Array(master), ..] = &fields[..] else {
        return Err(unexpected(&range));
    };
    let [host, Integer(port), ..] = &master[..] else { return Err(unexpected(&range)) };
    let host = match host {
        Bulk(host) if !host.is_empty() => String::from_utf8_lossy(host),
        _ => seed.host().into(),
    };
    Ok((*first as usize, *last as usize, address_of(&host, &port.to_string())?))
}

pub fn address_of(host: &str, port: &str) -> Result<Address> {
    let address =
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
    address.try_into().map_err(Failure::Lasting)
}
