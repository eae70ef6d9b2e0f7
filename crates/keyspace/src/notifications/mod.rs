//! Keyspace notifications, which follow from the list of changed keys and from the command's row.
//!
//! By default a write has one event, under its own name, for each key that it changes, and then `del` if that has
//! emptied the key. Events are ordinary published messages, so they are rolled back with their request.
//! They are not metered: there are only a few for each change, and a setting must not alter what a request may do.

mod classes;
pub(crate) mod special;

use bytes::Bytes;
use cluster::Database;
use resp::Reply;
use smallvec::SmallVec;

use crate::access::Place;
use crate::audience::Published;
use crate::changes::{ChangedKey, How};
use crate::command::{Command, Derives, Group};
use crate::context::{Context, Effects};
use crate::keyspace::Keyspace;
use crate::value::Kind;
pub use classes::EventClasses;

/// The events that are of no type's class.
const GENERIC: [&str; 7] =
    ["del", "expire", "persist", "rename_from", "rename_to", "copy_to", "restore"];

fn class_of(event: &str, kind: Kind) -> EventClasses {
    if GENERIC.contains(&event) { EventClasses::GENERIC } else { EventClasses::of_kind(kind) }
}

/// What a row says of its command's events.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Notifies {
    /// These, for each key.
    Each(&'static [&'static str]),
    OwnName,
    By(fn(&mut Run)),
}

/// Turns events into messages.
pub struct Notifier<'a> {
    pub classes: EventClasses,
    pub messages: &'a mut Vec<Published>,
}

/// A write that has run, and the keys that it has changed, in order.
pub(crate) struct Run<'a> {
    command: &'a Command,
    args: &'a [Bytes],
    reply: &'a Reply,
    keys: SmallVec<[Touched<'a>; 2]>,
    notifier: Notifier<'a>,
}

#[derive(Clone, Copy)]
struct Touched<'a> {
    key: &'a [u8],
    /// The first of the command's changes to it.
    how: How,
    is_gone: bool,
}

/// The database and the key that a message is about, if it is on a channel of keyspace notifications.
pub fn notified_key<'a>(channel: &'a [u8], payload: &'a [u8]) -> Option<(Database, &'a [u8])> {
    let (space, rest) = channel.strip_prefix(b"__key")?.split_at_checked("space@".len())?;
    let (number, rest) = rest.split_at(rest.iter().position(|it| !it.is_ascii_digit())?);
    let (database, name) =
        (Database::new(resp::parse_integer(number)?)?, rest.strip_prefix(b"__:")?);
    match space {
        b"space@" => Some((database, name)),
        b"event@" => Some((database, payload)),
        _ => None,
    }
}

impl Notifier<'_> {
    /// `key` is qualified by its database.
    fn say(&mut self, class: EventClasses, event: &'static str, key: &[u8]) {
        if !self.classes.has(class) {
            return;
        }
        let (database, key) = Database::of_qualified(key);
        let mut publish = |space: &str, name: &[u8], payload| {
            let channel = [format!("__{space}@{database}__:").as_bytes(), name].concat().into();
            self.messages.push(Published { is_sharded: false, channel, payload });
        };
        if self.classes.has(EventClasses::BY_KEY) {
            publish("keyspace", key, Bytes::from_static(event.as_bytes()));
        }
        if self.classes.has(EventClasses::BY_EVENT) {
            publish("keyevent", event.as_bytes(), Bytes::copy_from_slice(key));
        }
    }

    /// Tells of a change that no command has asked for, and ignores any other.
    pub fn say_if_unasked(&mut self, ChangedKey { key, how }: &ChangedKey) -> bool {
        let (class, event) = match how {
            How::Expired(_) => (EventClasses::EXPIRED, "expired"),
            How::FieldsExpired { were_last: false } => {
                (EventClasses::of_kind(Kind::Hash), "hexpired")
            }
            How::FieldsExpired { were_last: true } => {
                self.say(EventClasses::of_kind(Kind::Hash), "hexpired", key);
                (EventClasses::GENERIC, "del")
            }
            How::Evicted(_) => (EventClasses::EVICTED, "evicted"),
            _ => return false,
        };
        self.say(class, event, key);
        true
    }
}

impl Context {
    /// Publishes the events of the changes that were made outside any command, such as by the sweep.
    /// It leaves out those that `withholds` takes upon itself.
    #[inline]
    pub fn notify_of_chores(&mut self, mut withholds: impl FnMut(&ChangedKey) -> bool) {
        if self.carried.events.are_on() {
            let Effects { changed, published: messages, .. } = &mut self.effects;
            let mut notifier = Notifier { classes: self.carried.events, messages };
            for change in changed.take_untold().iter().filter(|it| !withholds(it)) {
                notifier.say_if_unasked(change);
            }
        }
    }

    /// Adds an event that only the command's handler can know of. It follows those of the command's row.
    #[inline]
    pub(crate) fn mention(&mut self, kind: Kind, event: &'static str, key: &[u8]) {
        if self.carried.events.are_on() {
            let messages = &mut self.effects.published;
            let mut notifier = Notifier { classes: self.carried.events, messages };
            notifier.say(class_of(event, kind), event, &self.database.qualify(key));
        }
    }
}

impl Keyspace {
    /// Publishes the events of a write that has just run. It began when there were `published` messages.
    #[inline(never)]
    pub(crate) fn notify(
        &self,
        (command, args): (&Command, &[Bytes]),
        reply: &Reply,
        published: usize,
        context: &mut Context,
    ) {
        let Effects { changed, published: messages, .. } = &mut context.effects;
        let mentioned = messages.split_off(published);
        let notifier = Notifier { classes: context.carried.events, messages };
        let mut run = Run { command, args, reply, keys: SmallVec::new(), notifier };
        for change @ ChangedKey { key, how } in changed.take_untold() {
            let is_repeat = run.keys.last().is_some_and(|last| {
                last.key == key
                    && !matches!((last.how, how), (How::Stored { .. }, How::Stored { .. }))
            });
            if !run.notifier.say_if_unasked(change) && *how != How::Flushed && !is_repeat {
                run.keys.push(Touched { key, how: *how, is_gone: !self.stores(key) });
            }
        }
        match command.notifies {
            _ if run.keys.is_empty() => {}
            Notifies::OwnName => run.say_of_each(&[command.name]),
            Notifies::Each(events) => run.say_of_each(events),
            Notifies::By(describe) => describe(&mut run),
        }
        run.notifier.messages.extend(mentioned);
    }

    fn stores(&self, qualified: &[u8]) -> bool {
        let (database, key) = Database::of_qualified(qualified);
        Place::if_owned(self, database, key)
            .is_some_and(|place| self.slot(place.slot).entries.get(place.position, key).is_some())
    }
}

impl Run<'_> {
    fn say_of_each(&mut self, events: &[&'static str]) {
        (0..self.keys.len()).for_each(|index| self.say(events, index));
    }

    /// Publishes these events for one of the changed keys, among those that follow from the change itself.
    fn say(&mut self, events: &[&'static str], index: usize) {
        let Touched { key, how, is_gone } = self.keys[index];
        let kind = how.kind().expect("a flush names no key");
        if let How::Stored { replaced: None, .. } = how {
            self.notifier.say(EventClasses::NEW, "new", key);
        }
        // What takes a collection's last items has done more than to delete it.
        let only_deletes = matches!(how, How::Removed(_))
            && (kind == Kind::String
                || matches!(self.command.group, Group::Key | Group::String | Group::Bitmap)
                || self.command.derives != Derives::Nothing);
        for &event in events.iter().filter(|_| !only_deletes) {
            self.notifier.say(class_of(event, kind), event, key);
        }
        if let How::Stored { replaced: Some(replaced), .. } = how {
            self.notifier.say(EventClasses::OVERWRITTEN, "overwritten", key);
            if replaced != kind {
                self.notifier.say(EventClasses::TYPE_CHANGED, "type_changed", key);
            }
        }
        if is_gone {
            self.notifier.say(EventClasses::GENERIC, "del", key);
        }
    }

    /// The position of the argument that follows the last key.
    fn after_keys(&self) -> usize {
        let last = *self.command.keys(self.args).last().expect("it has changed one");
        self.args.element_offset(last).expect("it is one of them") + 1
    }

    /// The position among the changed keys of the one that an argument names.
    fn key_at(&self, argument: usize) -> Option<usize> {
        self.keys.iter().position(|it| Database::of_qualified(it.key).1 == self.args[argument])
    }
}
