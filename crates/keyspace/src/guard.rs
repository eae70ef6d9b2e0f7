//! Holds commands to a user's [`Permissions`]. Gateways use it, and so do replicas for a script.
//!
//! The command table says which arguments are keys, so a new command needs nothing here. One that
//! looks at keys without naming them is refused, unless its row says what it reveals.

use bytes::Bytes;
use cluster::{Database, Permissions};
use resp::Reply;

use crate::audience::TopicKind;
use crate::command::{Access, Command, Group, Reveals};
use crate::commands::glob;
use crate::errors::error;
use crate::meter::Meter;

const NO_KEY: Reply =
    error("NOPERM this user has no permissions to access one of the keys used as arguments");
const NO_CHANNEL: Reply =
    error("NOPERM this user has no permissions to access one of the channels used as arguments");

/// A reply that names what its command did not.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Listing {
    /// Each item is a key, or an array that begins with one.
    Keys,
    /// A cursor, and then keys.
    Page,
    Channels,
}

impl Listing {
    pub fn of(command: &Command, args: &[Bytes]) -> Option<Listing> {
        if let Reveals::Names(listing) = command.reveals { listing(args) } else { None }
    }

    pub(crate) fn of_pubsub(args: &[Bytes]) -> Option<Listing> {
        has_verb(args, &["channels", "shardchannels"]).then_some(Listing::Channels)
    }
}

/// A match that exhausts the meter counts as none.
#[derive(Clone, Copy)]
pub struct Guard<'a> {
    permissions: &'a Permissions,
    meter: &'a Meter,
}

impl<'a> Guard<'a> {
    pub fn new(permissions: &'a Permissions, meter: &'a Meter) -> Guard<'a> {
        Guard { permissions, meter }
    }

    pub fn check(self, database: Database, command: &Command, args: &[Bytes]) -> Result<(), Reply> {
        if command.group == Group::PubSub {
            let channels = match command.access {
                Access::Write => args.get(1..2),
                Access::Read => {
                    args.get(2..).filter(|_| has_verb(args, &["numsub", "shardnumsub"]))
                }
            };
            return self.check_topics(TopicKind::Channel, channels.unwrap_or_default());
        }
        self.check_keys(database, command.keys(args))?;
        let is_harmless = !matches!(command.reveals, Reveals::ByScope);
        if command.scope.is_keyed() || is_harmless || !self.hides(Listing::Keys) {
            return Ok(());
        }
        let name = command.name;
        Err(Reply::error(format!("NOPERM '{name}' is only for users who may access every key")))
    }

    pub fn check_database(self, database: Database) -> Result<(), Reply> {
        if self.permissions.has_database(database) {
            return Ok(());
        }
        Err(Reply::error(format!(
            "NOPERM this user has no permissions to access database {database}"
        )))
    }

    pub fn check_keys<'k>(
        self,
        database: Database,
        keys: impl IntoIterator<Item = &'k Bytes>,
    ) -> Result<(), Reply> {
        self.check_database(database)?;
        let is_fine = keys.into_iter().all(|key| self.fits(&self.permissions.keys, key));
        is_fine.then_some(()).ok_or(NO_KEY)
    }

    pub fn may_access(self, database: Database, key: &[u8]) -> bool {
        self.permissions.has_database(database) && self.fits(&self.permissions.keys, key)
    }

    /// Succeeds if the user may access every key that fits the pattern.
    pub fn check_key_pattern(self, pattern: &[u8]) -> Result<(), Reply> {
        let allowed = &self.permissions.keys;
        let is_fine = allowed.iter().any(|allowed| covers(allowed.as_bytes(), pattern))
            || glob::is_literal(pattern) && self.fits(allowed, pattern);
        is_fine.then_some(()).ok_or(NO_KEY)
    }

    /// A pattern is allowed if the user has it too, or has a prefix and a `*` that cover it.
    pub fn check_topics(self, kind: TopicKind, names: &[Bytes]) -> Result<(), Reply> {
        let allowed = &self.permissions.channels;
        let is_fine = names.iter().all(|name| match kind {
            TopicKind::Pattern => allowed.iter().any(|allowed| covers(allowed.as_bytes(), name)),
            _ => self.fits(allowed, name),
        });
        is_fine.then_some(()).ok_or(NO_CHANNEL)
    }

    /// Whether [`Guard::conceal`] may have anything to do.
    pub fn hides(self, listing: Listing) -> bool {
        !self.patterns(listing).iter().any(|pattern| pattern == "*")
    }

    /// Takes out of a reply what the user may not see.
    pub fn conceal(self, listing: Listing, reply: &mut Reply) {
        let Reply::Array(items) = reply else { return };
        if listing == Listing::Page {
            return items.iter_mut().skip(1).for_each(|keys| self.conceal(Listing::Keys, keys));
        }
        items.retain(|item| {
            let name = if let Reply::Array(fields) = item { fields.first() } else { Some(item) };
            matches!(name, Some(Reply::Bulk(name)) if self.fits(self.patterns(listing), name))
        });
        if let Err(excess) = self.meter.check() {
            *reply = self.meter.reply_for(excess);
        }
    }

    fn patterns(self, listing: Listing) -> &'a [String] {
        if listing == Listing::Channels {
            &self.permissions.channels
        } else {
            &self.permissions.keys
        }
    }

    fn fits(self, patterns: &[String], name: &[u8]) -> bool {
        patterns.iter().any(|pattern| glob::matches(pattern.as_bytes(), name, self.meter))
    }
}

fn covers(allowed: &[u8], pattern: &[u8]) -> bool {
    let prefix = allowed.strip_suffix(b"*").filter(|it| glob::is_literal(it));
    allowed == pattern || prefix.is_some_and(|prefix| pattern.starts_with(prefix))
}

fn has_verb(args: &[Bytes], verbs: &[&str]) -> bool {
    args.get(1).is_some_and(|it| verbs.iter().any(|verb| it.eq_ignore_ascii_case(verb.as_bytes())))
}
