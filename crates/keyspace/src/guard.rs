//! Holds commands to a user's [`Permissions`]. Gateways use it, and so do replicas for a script.
//!
//! The command table says which arguments are keys, so a new command needs nothing here. One that
//! looks at keys without naming them is refused, unless its row says what it reveals.
//!
//! A command that lists names must pass over the forbidden ones before it matches or counts them. Otherwise its cursor,
//! its cost and its time would tell whether one of them fits a guess. So from level 4 it [carries](confine) the permissions.

use bytes::Bytes;
use cluster::{Database, Permissions};
use level::Level;
use prost::Message;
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

/// Stands before the permissions at the end of a listing command. A client that sends it can only hide names from itself.
const WITHIN: Bytes = Bytes::from_static(b"\0wb.within");

/// The arguments to append to a listing command, with which a shard of level 4 shows it only what these permissions allow.
pub fn confine(permissions: &Permissions) -> [Bytes; 2] {
    [WITHIN, permissions.encode_to_vec().into()]
}

/// Parts a command into what its client sent, and any permissions that [`confine`] has added.
#[inline]
pub fn split_off_permissions<'a>(
    command: &Command,
    args: &'a [Bytes],
    level: Level,
) -> (&'a [Bytes], Option<Permissions>) {
    if matches!(command.reveals, Reveals::Names(_))
        && level.reaches(Level::FOURTH)
        && let [_, .., word, encoded] = args
        && *word == WITHIN
        && let Ok(permissions) = Permissions::decode(&encoded[..])
    {
        return (&args[..args.len() - 2], Some(permissions));
    }
    (args, None)
}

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
            let channels = channels.unwrap_or_default();
            self.check_topics(TopicKind::Channel, channels)?;
            let is_fine = channels.iter().all(|it| !self.tells_of_forbidden_key(it));
            return is_fine.then_some(()).ok_or(NO_KEY);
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
        let is_limited = |patterns: &[String]| !patterns.iter().any(|pattern| pattern == "*");
        let Permissions { keys, channels, .. } = self.permissions;
        let hides_any_key =
            || is_limited(keys) || !Database::all().all(|it| self.permissions.has_database(it));
        match listing {
            Listing::Keys | Listing::Page => is_limited(keys),
            Listing::Channels => is_limited(channels) || hides_any_key(),
        }
    }

    /// Whether the user may see this name in such a list.
    pub(crate) fn shows(self, listing: Listing, name: &[u8]) -> bool {
        match listing {
            Listing::Keys | Listing::Page => self.fits(&self.permissions.keys, name),
            Listing::Channels => {
                self.fits(&self.permissions.channels, name) && !self.tells_of_forbidden_key(name)
            }
        }
    }

    /// Whether the channel is that of the notifications of a key which the user may not access.
    fn tells_of_forbidden_key(self, channel: &[u8]) -> bool {
        self.meter.level().reaches(Level::FOURTH)
            && channel.starts_with(b"__keyspace@")
            && crate::notified_key(channel, b"").is_some_and(|(at, key)| !self.may_access(at, key))
    }

    /// Takes out of a reply what the user may not see. The ledger's list needs that, and any below level 4.
    pub fn conceal(self, listing: Listing, reply: &mut Reply) {
        let Reply::Array(items) = reply else { return };
        if listing == Listing::Page {
            return items.iter_mut().skip(1).for_each(|keys| self.conceal(Listing::Keys, keys));
        }
        items.retain(|item| {
            let name = if let Reply::Array(fields) = item { fields.first() } else { Some(item) };
            matches!(name, Some(Reply::Bulk(name)) if self.shows(listing, name))
        });
        if let Err(excess) = self.meter.check() {
            *reply = self.meter.reply_for(excess);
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
