//! What the source holds, before any key is read.
//!
//! Each database is asked directly, because some servers and proxies leave databases out of `INFO`.
//! `INFO` stands in only for a question that the server refuses. What neither can tell is named as
//! left out, so that an import never claims to be whole on a guess.

use cluster::{Address, DATABASES, Database};
use resp::Reply;

use super::connection::{Connection, Failure, Result, integer};
use super::libraries::{self, Libraries};
use super::read::{Abilities, parse_scan};
use super::source::{Masters, Pair, Source};

pub struct Inventory {
    pub masters: Masters,
    pub abilities: Abilities,
    pub pairs: Vec<Pair>,
    pub keys: u64,
    pub libraries: Libraries,
    /// False if the source may have libraries that it would not list.
    pub knows_libraries: bool,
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
            libraries: Libraries::new(),
            knows_libraries: true,
            left_out: Vec::new(),
        };
        for (master, address) in inventory.masters.addresses.clone().into_iter().enumerate() {
            let mut server = source.connect(&address, only.map_or(0, |pair| pair.from))?;
            let info = Info(server.info("default")?);
            check_has_its_data(&mut server, &address, &info)?;
            // `COMMAND` would not say whether this user may run them, or if they were renamed.
            let key = inventory.masters.key_at(master);
            let Abilities { exact_expiries, memory_usage, .. } = &mut inventory.abilities;
            *exact_expiries &= server.probe(&[b"PEXPIRETIME", &key])?.is_some();
            *memory_usage &= server.probe(&[b"MEMORY", b"USAGE", &key])?.is_some();
            if let Err(refusal) = server.ask(&[b"HTTL", &key, b"FIELDS", b"1", b"field"])?
                && !refusal.starts_with("WRONGTYPE")
            {
                inventory.abilities.field_expiries = false;
                inventory.add_unasked_field_expiries(&address, &info, &refusal, only);
            }
            inventory.add_functions(&mut server, &address, &info)?;
            match only {
                Some(_) => inventory.keys += count_keys(&mut server)?,
                None => inventory.add_databases(&mut server, &address, &info)?,
            }
        }
        Ok(inventory)
    }

    fn add_databases(&mut self, server: &mut Connection, at: &Address, info: &Info) -> Result<()> {
        self.add_database(0, count_keys(server)?);
        // Some servers answer OK to any number, and stay in their one database.
        let takes_any = server.probe(&[b"SELECT", i32::MAX.to_string().as_bytes()])?.is_some();
        let usual = DATABASES as u32 - 1;
        let last_expected = info.databases().map(|it| it.number).fold(usual, u32::max);
        let (mut unasked, mut reason) = (Vec::new(), String::new());
        for number in 1..i32::MAX as u32 {
            let selected = match takes_any {
                true => Err("it accepts SELECT of any number, and so may ignore it".into()),
                false => server.ask(&[b"SELECT", number.to_string().as_bytes()])?,
            };
            match (selected, info.databases().find(|it| it.number == number)) {
                (Ok(_), _) => self.add_database(number, count_keys(server)?),
                (Err(_), None) if number > last_expected => break,
                (Err(refusal), Some(Listed { keys, .. })) => {
                    self.left_out.push(format!("database {number}, with {keys} keys: {refusal}"));
                }
                (Err(refusal), None) => {
                    let is_absent = ["out of range", "invalid DB index", "cluster mode"];
                    if !is_absent.iter().any(|words| refusal.contains(words)) {
                        unasked.push(number.to_string());
                        reason = refusal;
                    }
                }
            }
        }
        if !unasked.is_empty() && info.databases().next().is_none() {
            self.left_out.push(format!(
                "any keys in databases {} at {at}, whose INFO lists no database: {reason}; if it \
                 has only one, say --db 0",
                unasked.join(", ")
            ));
        }
        Ok(())
    }

    fn add_database(&mut self, number: u32, keys: u64) {
        if keys > 0 && !self.pairs.iter().any(|pair| pair.from == number) {
            let Some(to) = Database::new(number) else {
                return self.left_out.push(format!(
                    "database {number}, with {keys} keys: Waybill has {DATABASES} databases; copy \
                     it with --db {number} --to-db N"
                ));
            };
            self.pairs.push(Pair { from: number, to });
        }
        self.keys += keys;
    }

    fn add_functions(&mut self, server: &mut Connection, at: &Address, info: &Info) -> Result<()> {
        let listed = info.field("number_of_libraries").and_then(|count| count.parse().ok());
        match libraries::list(server)? {
            Ok(libraries) => self.libraries.extend(libraries),
            Err(refusal) if listed.map_or(is_forbidden(&refusal), |count: u64| count > 0) => {
                self.knows_libraries = false;
                self.left_out.push(format!("any function libraries at {at}: {refusal}"));
            }
            Err(_) => {}
        }
        Ok(())
    }

    fn add_unasked_field_expiries(
        &mut self,
        at: &Address,
        info: &Info,
        refusal: &str,
        only: Option<Pair>,
    ) {
        if is_forbidden(refusal) && info.databases().all(|it| it.field_expiries.is_none()) {
            self.left_out.push(format!("any expiries of single fields at {at}: {refusal}"));
        }
        for Listed { number, field_expiries, .. } in info.databases() {
            if let Some(hashes @ 1..) = field_expiries
                && only.is_none_or(|pair| pair.from == number)
            {
                self.left_out.push(format!(
                    "the expiries of single fields, in {hashes} hashes of database {number} at \
                     {at}: those fields will not expire"
                ));
            }
        }
    }
}

/// Whether the server has the command that it refused.
fn is_forbidden(refusal: &str) -> bool {
    refusal.starts_with("NOPERM")
}

/// About how many keys the selected database has. It is zero only if a scan finds none, since
/// `DBSIZE` may be forbidden, or an old estimate.
fn count_keys(server: &mut Connection) -> Result<u64> {
    if let Some(keys @ 1..) = server.probe(&[b"DBSIZE"])?.map(integer).transpose()? {
        return Ok(keys.unsigned_abs());
    }
    let mut cursor = 0;
    loop {
        let page = server.call(&[b"SCAN", cursor.to_string().as_bytes(), b"COUNT", b"1000"])?;
        match parse_scan(page)? {
            (keys, Some(next)) if keys.is_empty() => cursor = next,
            (keys, _) => return Ok(keys.len() as u64),
        }
    }
}

/// A server that is loading or out of touch would pass for one with fewer keys, or with older ones.
fn check_has_its_data(server: &mut Connection, address: &Address, info: &Info) -> Result<()> {
    let is_detached = match server.probe(&[b"ROLE"])? {
        Some(Reply::Array(role)) if role.first() == Some(&Reply::bulk("slave")) => {
            role.get(3) != Some(&Reply::bulk("connected"))
        }
        _ => info.field("master_link_status") == Some("down"),
    };
    let problem = if info.field("loading") == Some("1") {
        "is loading its data; import when it has finished"
    } else if is_detached {
        "is a replica that is out of touch with its master, so its keys may be old or missing; \
         import from the master, or first promote this one with REPLICAOF NO ONE"
    } else {
        return Ok(());
    };
    Err(Failure::Lasting(format!("Redis at {address} {problem}")))
}

/// A reply to `INFO`. It is empty if the server refused that.
pub struct Info(pub String);

impl Info {
    pub fn field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
    }

    fn databases(&self) -> impl Iterator<Item = Listed> {
        self.0.lines().filter_map(parse_database)
    }
}

#[derive(Debug, PartialEq)]
struct Listed {
    number: u32,
    keys: u64,
    field_expiries: Option<u64>,
}

/// Reads a line of `INFO keyspace`.
fn parse_database(line: &str) -> Option<Listed> {
    let (number, fields) = line.strip_prefix("db")?.split_once(':')?;
    let field = |name| fields.split(',').find_map(|it| it.strip_prefix(name)?.parse().ok());
    let field_expiries = field("subexpiry=").or(field("keys_with_volatile_items="));
    Some(Listed { number: number.parse().ok()?, keys: field("keys=")?, field_expiries })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_servers_say_how_many_hashes_have_expiring_fields() {
        let listed = |field_expiries| Some(Listed { number: 12, keys: 7, field_expiries });
        assert_eq!(parse_database("db12:keys=7,expires=1,avg_ttl=5"), listed(None));
        assert_eq!(parse_database("db12:keys=7,expires=1,avg_ttl=5,subexpiry=3"), listed(Some(3)));
        assert_eq!(parse_database("# Keyspace"), None);
    }
}
