//! What a gateway adds to the commands of the group `scripting`.
//!
//! - It checks that the user may run scripts, and appends a [`Grant`].
//! - A script may write keys that it has not declared, so reads must wait for its whole slot, or its
//!   whole database.
//! - A script's text goes to every shard before the command that brought it is sent. Once that
//!   command is answered, `EVALSHA` therefore works anywhere but in a shard that was down.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{Database, Role, slot_of};
use keyspace::Merge;
use resp::Reply;
use script::{SOURCE_BYTES_MAX, Sha};
use wire::{
    ANY_KEY, Code, FunctionCommand, Grant, LibraryChange, Op, ScriptCommand, fingerprint_of_slot,
};

use super::call::{Call, Handled};
use super::login;
use crate::front::connection::Profile;
use crate::node::topology::Topology;
use crate::pipeline::plan::{
    DataCommand, Finish, Growth, LoadsNeed, Plan, Planned, Planner, Work, WriteKind,
};

/// The scripts that one transaction may bring. The gateway sends a copy of them to every shard.
const NEW_SCRIPTS_MAX: usize = 256;
const NEW_BYTES_MAX: usize = 4 << 20;
const TOO_MANY_SCRIPTS: &str = "EXECABORT Transaction discarded because it has more than 256 new \
    scripts, or 4 MiB of them; load them first";

/// What the scripts of one request need beyond an ordinary plan.
#[derive(Default)]
pub struct Needs {
    /// Fingerprints that cover all that they may write.
    areas: Vec<u32>,
    texts: BTreeMap<Sha, Text>,
    calls: u32,
    may_write: bool,
    growth: Growth,
    /// The request's own shard will take the texts from it, since no `WATCH` or id can prevent that.
    is_sure_to_run: bool,
    /// They are in a transaction with `WB.DONE`, which a full shard refuses only for what it turns out to add.
    books_job: bool,
}

/// A script that some shard may lack.
struct Text {
    source: Bytes,
    is_pinned: bool,
}

pub fn authorize(call: &Call, command: &DataCommand) -> Result<(), Reply> {
    let has_privilege = call.profile.role() == Some(Role::Admin)
        || call.server.config.users.iter().any(|it| it.scripts && it.name == call.profile.user);
    if !has_privilege {
        return Err(Reply::error(
            "NOPERM this user may not run scripts; that takes `scripts = true` in the cluster file",
        ));
    }
    match ScriptCommand::parse(command.args()) {
        // It could not be undone, nor be atomic across shards.
        Ok(ScriptCommand::Flush) if call.profile.transaction.is_open() => {
            Err(Reply::error("ERR 'script|flush' is not supported inside MULTI"))
        }
        Ok(ScriptCommand::Flush) => {
            login::authorize(call.profile, b"script|flush", Some(Role::Admin))
        }
        Ok(ScriptCommand::Function(FunctionCommand::Change(change))) => {
            if call.profile.transaction.is_open() {
                return Err(Reply::error("ERR libraries cannot be changed inside MULTI"));
            }
            // Other users run its functions with their own permissions.
            let name = match change {
                LibraryChange::Load { .. } => "function|load",
                LibraryChange::Restore { .. } => "function|restore",
                LibraryChange::Delete(_) => "function|delete",
                LibraryChange::Flush => "function|flush",
            };
            login::authorize(call.profile, name.as_bytes(), Some(Role::Admin))
        }
        _ => Ok(()),
    }
}

/// Plans a command outside `MULTI`.
pub fn plan(call: &Call, mut command: DataCommand) -> Handled {
    let parsed = ScriptCommand::parse(command.args())?;
    let changes_libraries = matches!(parsed, ScriptCommand::Function(FunctionCommand::Change(_)));
    let (merge, finish) = match parsed {
        // Two changes that left together would have one version.
        _ if changes_libraries => (Some(Merge::Agreed), Some(Finish::Configure)),
        ScriptCommand::Exists(_) => (Some(Merge::Least), None),
        ScriptCommand::Flush => (Some(Merge::Ok), Some(Finish::ForgetScripts)),
        _ => (None, None),
    };
    let is_eval = matches!(parsed, ScriptCommand::Eval(_));
    let may_use_keys = matches!(&parsed, ScriptCommand::Eval(eval) if !eval.keys.is_empty())
        || is_eval && call.profile.database.is_undivided();
    let asks_for_scripts = matches!(parsed, ScriptCommand::Exists(_));
    let mut needs = Needs { is_sure_to_run: true, ..Needs::default() };
    needs.admit(call, &mut command);
    if matches!(finish, Some(Finish::ForgetScripts)) || needs.pins() || changes_libraries {
        command.send_through_log();
    }
    let Profile { database, protocol, .. } = *call.profile;
    let route = |command| match may_use_keys {
        true => call.planner().command(command),
        false => call.plan_anywhere(command),
    };
    let mut plan = match merge {
        Some(merge) => {
            Planner { database: Database::ZERO, ..call.planner() }.everywhere(command, merge)
        }
        None => match route(command)? {
            Planned::Other(plan) => plan,
            Planned::Read { slot, op } => Plan::read(slot, op.encode_in(database, protocol)),
        },
    };
    if asks_for_scripts && let Work::Everywhere { skipped, .. } = &mut plan.work {
        *skipped = call.shards.minority(|shard| !shard.is_open()).into();
    }
    needs.add_to(Plan { finish: finish.map(Box::new), ..plan }, call)
}

impl Needs {
    pub fn of_transaction(commands: &[DataCommand]) -> Needs {
        let books_job = commands.iter().any(|it| it.spec().is_some_and(|it| it.finishes_job()));
        Needs { books_job, ..Needs::default() }
    }

    /// Does nothing unless the command is of the group `scripting`.
    pub fn admit(&mut self, call: &Call, command: &mut DataCommand) {
        if !command.is_scripting() {
            return;
        }
        let (map, database) = (call.shards.map(), call.profile.database);
        let mut grant = Grant {
            is_confined: !database.is_undivided() && map.shard_count() > 1,
            is_admin: call.profile.role() == Some(Role::Admin),
            is_full: false,
            issued: None,
            is_sent_to_all: false,
            permissions: call.profile.permissions.as_deref().cloned(),
        };
        match ScriptCommand::parse(command.args()) {
            Ok(ScriptCommand::Eval(eval)) => {
                let slot = eval.keys.first().filter(|_| grant.is_confined).map(|key| slot_of(key));
                let shard = map.owner(slot.unwrap_or(database.slots().start));
                grant.is_full = call.shards.get(shard).is_full_for(database) && !self.books_job;
                let area =
                    if grant.is_confined { slot.map(fingerprint_of_slot) } else { Some(ANY_KEY) };
                self.areas.extend(area.filter(|_| !eval.is_read_only));
                self.calls += 1;
                self.may_write |= !eval.is_read_only;
                if !eval.is_read_only {
                    let growth = if grant.is_full { Growth::Denied } else { Growth::Granted };
                    self.growth = self.growth.max(growth);
                }
                if let Code::Source(source) = eval.code {
                    self.add_text(call, source, false);
                }
            }
            Ok(ScriptCommand::Function(FunctionCommand::Change(_))) => {
                grant.issued = call.shards.latest();
                grant.is_sent_to_all =
                    Topology::at(call.profile.entrance, &call.server.config, call.shards).is_some();
            }
            Ok(ScriptCommand::Load(source)) => self.add_text(call, source, true),
            _ => {}
        }
        command.append(grant.to_argument());
    }

    pub fn add_to(self, mut plan: Plan, call: &Call) -> Handled {
        plan.script_calls = self.calls;
        if let Some(change) = &mut plan.change {
            if self.areas.contains(&ANY_KEY) && !call.profile.database.is_undivided() {
                change.slot = None;
            }
            change.keys.extend(self.areas.iter().copied());
            change.growth = change.growth.max(self.growth);
            if self.may_write {
                change.kind = WriteKind::Script;
            }
        }
        if self.texts.is_empty() {
            return Ok(plan.into());
        }
        let bytes: usize = self.texts.values().map(|text| text.source.len()).sum();
        if self.texts.len() > NEW_SCRIPTS_MAX || bytes > NEW_BYTES_MAX {
            return Err(Reply::error(TOO_MANY_SCRIPTS));
        }
        // An `EVAL` does not wait for a shard that is out or slow, which then lacks its script until the
        // next `EVAL`. `SCRIPT LOAD` waits for a slow one.
        let must_reach_all =
            self.pins() && call.shards.minority(|it| it.is_out(call.now)).is_empty();
        // A read stays out of the log, so its own shard needs a load too.
        let brings_text = self.is_sure_to_run && plan.is_write();
        let own = plan.work.only_shard(call.shards.map()).filter(|_| brings_text);
        let others = call.shards.map().shards().filter(|&shard| Some(shard) != own);
        let (reached, missed): (Vec<_>, Vec<_>) =
            others.partition(|&shard| must_reach_all || !call.shards.get(shard).is_out(call.now));
        let setup = plan.setup.get_or_insert_default();
        setup.need = if self.pins() { LoadsNeed::Wanted } else { LoadsNeed::Optional };
        let scripts = self.texts.keys().copied().collect();
        setup.spreading = missed.is_empty().then(|| call.shards.scripts().begin(scripts));
        for Text { source, is_pinned } in self.texts.into_values() {
            let op = Op::Script { source, is_pinned }.encode(call.profile.protocol);
            setup.loads.extend(reached.iter().map(|&shard| (shard, op.clone())));
            if is_pinned {
                setup.pins.push(op);
                setup.known_shards = call.shards.map().shard_list().to_vec();
            }
        }
        Ok(plan.into())
    }

    /// Whether it has a `SCRIPT LOAD`.
    fn pins(&self) -> bool {
        self.texts.values().any(|text| text.is_pinned)
    }

    fn add_text(&mut self, call: &Call, source: &Bytes, is_pinned: bool) {
        // A shard will refuse a longer one.
        let Some(sha) = (source.len() <= SOURCE_BYTES_MAX).then(|| Sha::of(source)) else { return };
        if is_pinned || !call.shards.scripts().is_everywhere(sha) {
            let text = Text { source: source.clone(), is_pinned };
            self.texts.entry(sha).or_insert(text).is_pinned |= is_pinned;
        }
    }
}
