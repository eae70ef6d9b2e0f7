//! The words in which the rows of the table are written.

use super::pops;
use crate::command::{Access, ArgsTest, Command, Derives, Group, Handler, KeySpec, Merge, Scope};
use crate::command::{NeedsFn, ReadFn, Reveals, Stores, TimeoutFn, Uses, WriteFn};
use crate::notifications::{Notifies, Run};
use level::Level;

pub(super) const ALWAYS: ArgsTest = |_| true;
pub(super) const ONE: KeySpec = KeySpec::Range { first: 1, last: 1, step: 1 };
pub(super) const AFTER_VERB: KeySpec = KeySpec::Range { first: 2, last: 2, step: 1 };
pub(super) const TWO: KeySpec = KeySpec::Range { first: 1, last: 2, step: 1 };
pub(super) const ALL: KeySpec = KeySpec::Range { first: 1, last: -1, step: 1 };
pub(super) const ALL_BUT_LAST: KeySpec = KeySpec::Range { first: 1, last: -2, step: 1 };
pub(super) const COUNTED: KeySpec = KeySpec::Counted { at: 1 };
pub(super) const PAIRS: KeySpec = KeySpec::Range { first: 1, last: -1, step: 2 };

pub(super) const fn read(group: Group, name: &'static str, arity: i32, handler: ReadFn) -> Command {
    row(group, name, arity, Access::Read, Handler::Read(handler))
}

pub(super) const fn write(
    group: Group,
    name: &'static str,
    arity: i32,
    handler: WriteFn,
) -> Command {
    row(group, name, arity, Access::Write, Handler::Write(handler))
}

pub(super) const fn scripting(name: &'static str, access: Access) -> Command {
    let refuse: ReadFn = |_, _| Err(crate::errors::error("ERR only a shard can run scripts"));
    let row = row(Group::Scripting, name, -3, access, Handler::Read(refuse));
    Command { hands_out: matches!(access, Access::Write), ..row.at(KeySpec::Counted { at: 2 }) }
}

pub(super) const fn row(
    group: Group,
    name: &'static str,
    arity: i32,
    access: Access,
    handler: Handler,
) -> Command {
    Command {
        name,
        arity,
        first_arity: arity,
        access,
        grows: false,
        pops: false,
        scope: Scope::Keys,
        blocking: false,
        key_spec: ONE,
        group,
        level: Level::FIRST,
        later_options: &[],
        earlier: None,
        syntax: "",
        summary: "",
        has_subcommands: false,
        spans_databases: false,
        claims: false,
        draws: false,
        pushes: None,
        hands_out: false,
        idle: None,
        divides: None,
        is_routed_by_channel: false,
        stores: Stores::Nothing,
        derives: Derives::Nothing,
        uses: Uses::Value,
        reveals: Reveals::ByScope,
        notifies: Notifies::OwnName,
        shows_values: !matches!(group, Group::Key),
        overwrites: |_| false,
        only_adds: |_| false,
        sets_ttl: |_| false,
        handler,
        timeout: None,
        needs: None,
    }
}

impl Command {
    /// Moves do not count, unlike in Redis: workers must be able to drain a full node.
    pub(super) const fn grows(self) -> Self {
        Command { grows: true, ..self }
    }

    pub(super) const fn pops(self) -> Self {
        Command { pops: true, ..self }
    }

    pub(super) const fn since(self, level: Level) -> Self {
        Command { level, ..self }
    }

    pub(super) const fn later(self, later_options: &'static [(&'static str, Level)]) -> Self {
        Command { later_options, ..self }
    }

    pub(super) const fn below(self, level: Level, row: &'static Command) -> Self {
        Command { earlier: Some((level, row)), ..self }
    }

    /// Its later options come after arguments whose number was fixed.
    pub(super) const fn widened(self) -> Self {
        Command { arity: -self.arity, ..self }
    }

    pub(super) const fn at(self, key_spec: KeySpec) -> Self {
        Command { key_spec, ..self }
    }

    pub(super) const fn each_key(self, merge: Merge) -> Self {
        Command { key_spec: ALL, scope: Scope::EachKey(merge), ..self }
    }

    pub(super) const fn keyless(self, scope: Scope) -> Self {
        Command { key_spec: KeySpec::None, scope, ..self }
    }

    /// A pop that waits for an item in any of its keys.
    pub(super) const fn blocks(self, timeout: TimeoutFn) -> Self {
        self.pops().waits(timeout).needing(pops::item_in_any)
    }

    pub(super) const fn needing(self, needs: NeedsFn) -> Self {
        Command { needs: Some(needs), ..self }
    }

    pub(super) const fn waits(self, timeout: TimeoutFn) -> Self {
        Command { blocking: true, timeout: Some(timeout), ..self }
    }

    pub(super) const fn subcommands(self) -> Self {
        Command { has_subcommands: true, ..self }
    }

    pub(super) const fn spans_databases(self) -> Self {
        Command { spans_databases: true, ..self }
    }

    pub(super) const fn draws(self) -> Self {
        Command { draws: true, ..self }
    }

    pub(super) const fn claims(self) -> Self {
        Command { claims: true, ..self }
    }

    pub(super) const fn pushes(self, end: crate::End) -> Self {
        Command { pushes: Some(end), ..self }.only_adding(ALWAYS).hands_out()
    }

    pub(super) const fn only_adding(self, only_adds: ArgsTest) -> Self {
        Command { only_adds, ..self }
    }

    pub(super) const fn hands_out(self) -> Self {
        Command { hands_out: true, ..self }
    }

    /// With arguments that pass the test, it often changes nothing.
    pub(super) const fn idle(self, test: ArgsTest, reply: ReadFn) -> Self {
        Command { idle: Some((test, reply)), ..self }
    }

    pub(super) const fn divides(self, merge: Merge) -> Self {
        Command { divides: Some(merge), ..self }
    }

    pub(super) const fn routed_by_channel(self) -> Self {
        Command { is_routed_by_channel: true, ..self }
    }

    pub(super) const fn stores(self, stores: Stores) -> Self {
        Command { stores, ..self }
    }

    pub(super) const fn derives(self, derives: Derives) -> Self {
        Command { derives, ..self }
    }

    pub(super) const fn using(self, uses: Uses) -> Self {
        Command { uses, ..self }
    }

    pub(super) const fn reveals(self, reveals: Reveals) -> Self {
        Command { reveals, ..self }
    }

    /// The events for each key that it changes, unless there is one with the command's name.
    pub(super) const fn notifies(self, events: &'static [&'static str]) -> Self {
        Command { notifies: Notifies::Each(events), ..self }
    }

    pub(super) const fn notifying(self, describe: fn(&mut Run)) -> Self {
        Command { notifies: Notifies::By(describe), ..self }
    }

    pub(super) const fn shows_values(self) -> Self {
        Command { shows_values: true, ..self }
    }

    pub(super) const fn overwriting(self, overwrites: ArgsTest) -> Self {
        Command { overwrites, ..self }
    }

    pub(super) const fn sets_ttl(self, sets_ttl: ArgsTest) -> Self {
        Command { sets_ttl, ..self }
    }

    pub(super) const fn doc(self, syntax: &'static str, summary: &'static str) -> Self {
        Command { syntax, summary, ..self }
    }
}
