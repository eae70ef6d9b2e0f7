//! Runs `FUNCTION`, which manages the libraries whose functions `FCALL` calls.

use std::sync::Arc;

use bytes::Bytes;
use keyspace::errors::{error, quote};
use keyspace::{Level, Meter, glob_matches};
use resp::Reply;
use script::{Host, Script};
use wire::{FunctionCommand, Grant, LibraryChange};

use super::libraries::{Libraries, Library, SavedLibraries};
use super::{NOT_BUSY, STOPPED, State, charge, not_compiled};

const FULL: Reply =
    error("OOM the libraries take all their room; see FUNCTION DELETE and FUNCTION FLUSH");
const OVERTAKEN: Reply = error("UNKNOWN another client changed the library at the same time");

const HELP: [&str; 9] = [
    "FUNCTION <subcommand> [<arg> ...]. Subcommands are:",
    "LOAD [REPLACE] library",
    "DELETE name",
    "FLUSH [SYNC | ASYNC]",
    "LIST [LIBRARYNAME pattern] [WITHCODE]",
    "DUMP",
    "RESTORE dump [APPEND | REPLACE | FLUSH]",
    "STATS",
    "KILL",
];

/// The host of a library's own code, which may run no command.
struct Registrar<'a> {
    meter: &'a Meter,
    work_left: usize,
}

impl Host for Registrar<'_> {
    fn level(&self) -> Level {
        self.meter.level()
    }

    fn call(&mut self, _: &[Bytes]) -> Reply {
        error("ERR a library cannot run commands while it is loaded")
    }

    fn permits(&self, _: &[Bytes]) -> Option<bool> {
        Some(false)
    }

    fn refuse(&mut self, reason: &'static str) {
        self.meter.refuse(error(reason));
    }

    fn charge(&mut self, work: usize) -> Option<usize> {
        self.meter.charge_done(work).then_some(())?;
        // That code runs before every call, so it is never allowed to be long.
        let Some(left) = self.work_left.checked_sub(work) else {
            self.refuse("ERR FUNCTION LOAD timeout");
            return None;
        };
        self.work_left = left;
        Some(left.min(self.meter.work_left()))
    }
}

impl State {
    /// Takes in the libraries that a replica has fetched from another shard.
    pub(in crate::state) fn learn_libraries(&mut self, theirs: SavedLibraries) {
        if self.level().reaches(Level::THIRD) {
            let most = self.limits().deleted_library_bytes();
            self.tables.libraries.reconcile(Libraries::load(theirs));
            self.tables.libraries.forget_deleted_beyond(most);
        }
    }

    pub(super) fn change_libraries(
        &mut self,
        change: LibraryChange,
        grant: &Grant,
        meter: &Meter,
    ) -> Result<Reply, Reply> {
        let mut libraries = self.tables.libraries.clone();
        let (stamp, echo) = (self.tables.stamp, self.lifetimes().library_echo());
        let is_echo = |name: &[u8], source: Option<&Bytes>| {
            grant.is_sent_to_all
                && libraries.get(name).map(|it| it.script.source()) == source
                && libraries.version(name).is_some_and(|it| stamp.since(it) < echo)
        };
        let (sources, replaces, flushes) = match change {
            LibraryChange::Load { source, replaces } => (vec![source.clone()], replaces, false),
            LibraryChange::Restore { dump, replaces, flushes } => {
                (keyspace::libraries_in(dump, meter)?, replaces, flushes)
            }
            LibraryChange::Delete(name)
                if libraries.get(name).is_none() && !is_echo(name, None) =>
            {
                return Err(error("ERR Library not found"));
            }
            LibraryChange::Delete(_) => (Vec::new(), false, false),
            LibraryChange::Flush => (Vec::new(), false, true),
        };
        let mut changes = Vec::new();
        for source in sources {
            let name = script::library_name(&source).map_err(|it| not_compiled(it, meter))?;
            if !replaces
                && !flushes
                && libraries.get(&name).is_some()
                && !is_echo(&name, Some(&source))
            {
                return Err(Reply::error(format!("ERR Library '{}' already exists", quote(&name))));
            }
            changes.push((name, Some(Arc::new(self.make_library(&source, meter)?))));
        }
        if let LibraryChange::Delete(name) = change {
            changes.push((name.clone(), None));
        }

        libraries.change(grant.issued.map_or(stamp, |it| it.min(stamp)), flushes, &changes);
        libraries.forget_deleted_beyond(meter.limits().deleted_library_bytes());
        let counts_deleted = !meter.level().reaches(Level::THIRD);
        let room =
            |it: &Libraries| it.weight() - if counts_deleted { 0 } else { it.deleted_weight() };
        if room(&libraries) > meter.limits().library_bytes().max(room(&self.tables.libraries)) {
            return Err(meter.refuse(FULL));
        }
        charge(meter, libraries.weight() * (2 + changes.len()))?;
        for (name, library) in &changes {
            let text = |it: Option<&Library>| it.map(|it| it.script.sha());
            if text(libraries.get(name)) != text(library.as_deref()) {
                return Err(OVERTAKEN);
            } else if let Some(function) = libraries.clash(name) {
                return Err(Reply::error(format!(
                    "ERR Function {} already exists",
                    quote(&function.name)
                )));
            }
        }
        let is_spared = |name: &Bytes| changes.iter().all(|it| it.0 != name);
        if flushes
            && meter.level().reaches(Level::THIRD)
            && libraries.iter().any(|it| is_spared(it.0))
        {
            return Err(OVERTAKEN);
        }
        self.tables.libraries = libraries;
        Ok(if let LibraryChange::Load { .. } = change {
            Reply::Bulk(changes.remove(0).0)
        } else {
            Reply::OK
        })
    }

    fn make_library(&mut self, source: &[u8], meter: &Meter) -> Result<Library, Reply> {
        charge(meter, 2 * source.len())?;
        let script = Script::of_library(source);
        let made = self.oversee(script.sha(), |_, _| {
            let script =
                script.compiled(|it| charge(meter, it)).map_err(|it| not_compiled(it, meter))?;
            let host = &mut Registrar { meter, work_left: meter.limits().library_work() };
            match script::register(&script, host)
                .map_err(|_| meter.reply_for(meter.stop_script()))??
            {
                functions if functions.is_empty() => Err(error("ERR No functions registered")),
                functions => Ok(Library { script, functions }),
            }
        });
        made.unwrap_or_else(|| Err(meter.refuse(STOPPED)))
    }
}

pub fn describe(
    libraries: &Libraries,
    command: FunctionCommand,
    meter: &Meter,
) -> Result<Reply, Reply> {
    charge(meter, libraries.weight())?;
    Ok(match command {
        FunctionCommand::List { pattern, with_code } => {
            let pattern = pattern.map(|it| it[..it.len().min(256)].to_ascii_lowercase());
            let fits = |name: &Bytes| {
                pattern.as_ref().is_none_or(|it| glob_matches(it, &name.to_ascii_lowercase()))
            };
            let chosen = libraries.iter().filter(|(name, _)| fits(name));
            Reply::Array(chosen.map(|(name, library)| listing(name, library, with_code)).collect())
        }
        FunctionCommand::Dump => Reply::Bulk(
            keyspace::dump_libraries(libraries.iter().map(|it| &it.1.script.source()[..])).into(),
        ),
        FunctionCommand::Stats => {
            let functions: usize = libraries.iter().map(|(_, it)| it.functions.len()).sum();
            let counts =
                [("libraries_count", libraries.iter().count()), ("functions_count", functions)];
            let counts = fields(counts.map(|(name, count)| (name, Reply::Integer(count as i64))));
            fields([("running_script", Reply::Nil), ("engines", fields([("LUA", counts)]))])
        }
        FunctionCommand::Help => Reply::Array(HELP.map(Reply::simple).into()),
        FunctionCommand::Kill => return Err(NOT_BUSY),
        FunctionCommand::Change(_) => return Err(error("ERR not a read")),
    })
}

fn listing(name: &Bytes, library: &Library, with_code: bool) -> Reply {
    let functions = library.functions.iter().map(|function| {
        fields([
            ("name", Reply::Bulk(function.name.clone())),
            ("description", function.description.clone().map_or(Reply::Nil, Reply::Bulk)),
            ("flags", Reply::Set(function.flag_names().map(Reply::simple).collect())),
        ])
    });
    let always = [
        ("library_name", Reply::Bulk(name.clone())),
        ("engine", Reply::bulk("LUA")),
        ("functions", Reply::Array(functions.collect())),
    ];
    let code = with_code.then(|| ("library_code", Reply::Bulk(library.script.source().clone())));
    fields(always.into_iter().chain(code))
}

fn fields(fields: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
}
