//! The Redis that is copied: how to reach it, and which of its servers has which keys.

use bytes::Bytes;
use cluster::{Address, DATABASES, Database, SLOTS, slot_of};
use node::net::tls::ForeignTls;
use node::redis_client;
use resp::Reply;

use super::connection::{Connection, Failure, Result, array, text, unexpected};
use super::read::Abilities;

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
        if !text(seed.call(&[b"INFO", b"cluster"])?)?.contains("cluster_enabled:1") {
            return Ok(Masters {
                addresses: vec![source.address.clone()],
                by_slot: vec![0; SLOTS],
            });
        }
        let ranges = array(seed.call(&[b"CLUSTER", b"SLOTS"])?)?;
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
    fn key_at(&self, master: usize) -> Bytes {
        let mut keys = (0u32..).map(|number| Bytes::from(number.to_string()));
        keys.find(|key| self.of(key) == master).expect("a master has a slot")
    }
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
    let address =
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
    Ok((*first as usize, *last as usize, address.try_into().map_err(Failure::Lasting)?))
}

/// What the source holds, as far as its servers say before any key is read.
pub struct Inventory {
    pub masters: Masters,
    pub abilities: Abilities,
    pub pairs: Vec<Pair>,
    pub keys: u64,
    /// What cannot be copied, other than single keys.
    pub left_out: Vec<String>,
}

impl Inventory {
    /// Covers the database `only`, or else each that has keys.
    pub fn take(source: &Source, only: Option<Pair>) -> Result<Inventory> {
        let mut inventory = Inventory {
            masters: Masters::discover(source)?,
            abilities: Abilities::ALL,
            pairs: Vec::from_iter(only),
            keys: 0,
            left_out: Vec::new(),
        };
        for (master, address) in inventory.masters.addresses.clone().into_iter().enumerate() {
            let mut server = source.connect(&address, only.map_or(0, |pair| pair.from))?;
            let listing = text(server.call(&[b"INFO", b"default"])?)?;
            check_has_its_data(&address, &listing)?;
            let databases = listing.lines().filter_map(parse_database);
            for listed in databases.filter(|it| only.is_none_or(|pair| pair.from == it.number)) {
                inventory.add(&address, listed);
            }
            // `COMMAND` would not say whether this user may run them, or if they were renamed.
            let key = inventory.masters.key_at(master);
            let Abilities { exact_expiries, memory_usage } = &mut inventory.abilities;
            *exact_expiries &= server.probe(&[b"PEXPIRETIME", &key])?.is_some();
            *memory_usage &= server.probe(&[b"MEMORY", b"USAGE", &key])?.is_some();
            if let Some(Reply::Array(libraries)) = server.probe(&[b"FUNCTION", b"LIST"])?
                && !libraries.is_empty()
            {
                let count = libraries.len();
                let what = format!("{count} function libraries at {address}: Waybill has none");
                inventory.left_out.push(what);
            }
        }
        Ok(inventory)
    }

    fn add(&mut self, address: &Address, Listed { number, keys, field_expiries }: Listed) {
        if !self.pairs.iter().any(|pair| pair.from == number) {
            let Some(to) = Database::new(number) else {
                return self.left_out.push(format!(
                    "database {number}, with {keys} keys: Waybill has {DATABASES} databases; copy \
                     it with --db {number} --to-db N"
                ));
            };
            self.pairs.push(Pair { from: number, to });
        }
        self.keys += keys;
        if field_expiries > 0 {
            self.left_out.push(format!(
                "the expiries of single fields, in {field_expiries} hashes of database {number} at \
                 {address}: those fields will not expire"
            ));
        }
    }
}

/// Such a server answers `INFO`, and would pass for one with fewer keys or with older ones.
fn check_has_its_data(address: &Address, info: &str) -> Result<()> {
    let problem = info.lines().find_map(|line| match line {
        "loading:1" => Some("is loading its data; import when it has finished"),
        "master_link_status:down" => Some(
            "is a replica that is out of touch with its master, so its keys may be old or missing; \
             import from the master, or first promote this one with REPLICAOF NO ONE",
        ),
        _ => None,
    });
    problem.map_or(Ok(()), |it| Err(Failure::Lasting(format!("Redis at {address} {it}"))))
}

#[derive(Debug, PartialEq)]
struct Listed {
    number: u32,
    keys: u64,
    field_expiries: u64,
}

/// Reads a line of `INFO keyspace`.
fn parse_database(line: &str) -> Option<Listed> {
    let (number, fields) = line.strip_prefix("db")?.split_once(':')?;
    let field = |name| fields.split(',').find_map(|it| it.strip_prefix(name)?.parse().ok());
    let field_expiries = field("subexpiry=").or(field("keys_with_volatile_items=")).unwrap_or(0);
    Some(Listed { number: number.parse().ok()?, keys: field("keys=")?, field_expiries })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_servers_say_how_many_hashes_have_expiring_fields() {
        let listed = |field_expiries| Some(Listed { number: 12, keys: 7, field_expiries });
        assert_eq!(parse_database("db12:keys=7,expires=1,avg_ttl=5"), listed(0));
        assert_eq!(parse_database("db12:keys=7,expires=1,avg_ttl=5,subexpiry=3"), listed(3));
        assert_eq!(parse_database("# Keyspace"), None);
    }
}
