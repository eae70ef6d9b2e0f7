//! `waybill history`: where did a job go? And `waybill lost`: which jobs has a scheduler dropped?

pub mod lost;
mod outages;
mod print;
mod settle;
pub mod shards;

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use cluster::{Config, Database};
use host::history::{Find, Found, History, Query, Question, Settlements};

use self::settle::Settlement;
use self::shards::{Answers, Shards};
use crate::login::LoginArgs;
use crate::status::{CANNOT_TELL, ClusterFile};

const TABLE_ROWS: u64 = 100;
const JSON_ROWS: u64 = 1_000_000;

/// The options that both commands have.
#[derive(clap::Args)]
struct Scope {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Only this database [default: all]
    #[arg(long, value_name = "N", value_parser = database)]
    db: Option<Database>,
    /// Only what was removed within this time, such as 10m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// The node to ask [default: the first that can answer]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    login: LoginArgs,
}

impl Scope {
    fn connect(&self) -> Result<Shards> {
        Shards::connect(&self.cluster, &self.login, self.node.as_deref())
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "Any role may search, and sees the keys that it may read. Exits with 3 if a shard is missing or \
    behind, or if its history has a gap.",
    mut_arg("config", |it| it.required_unless_present("folders")),
    mut_arg("key", |it| it.requires(clap::builder::Resettable::Reset).value_name("KEY")
        .help("That certificate's private key. Without --cert, the same as --from"))
)]
pub struct Args {
    /// Only the items that contain this text, such as a job's id
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    find: Option<OsString>,
    /// Only what has left this key, or the keys that fit this pattern. May be repeated
    #[arg(long, value_name = "KEY")]
    from: Vec<OsString>,
    /// Show only the latest so many [default: 100, or a million as JSON]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Put the items with these ids back where they were. Each goes back only once, whoever asks and however often
    #[arg(long, value_name = "ID", num_args = 1.., value_parser = record_id)]
    #[arg(conflicts_with_all = ["find", "from", "limit", "folders"])]
    put_back: Vec<u64>,
    #[command(flatten)]
    scope: Scope,
    /// Ask no cluster, but read these history-N folders, one for each shard, and print JSON
    #[arg(value_name = "FOLDER", conflicts_with_all = ["config", "dir", "node"])]
    folders: Vec<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let Scope { db, since, json, ref login, .. } = self.scope;
        if !self.put_back.is_empty() {
            let shards = self.scope.connect()?;
            settle::settle(&shards, &self.put_back, Query::default(), Settlement::PutBack)?
                .print(json);
            return Ok(ExitCode::SUCCESS);
        }
        let is_json = json || !self.folders.is_empty();
        let keys = self.from.iter().map(OsString::as_os_str).chain(login.key_without_certificate());
        let find = Find {
            keys: keys.map(|key| key.as_bytes().into()).collect(),
            text: self.find.as_deref().unwrap_or_default().as_bytes().into(),
            limit: self.limit.unwrap_or(if is_json { JSON_ROWS } else { TABLE_ROWS }),
            ..Find::default()
        };
        let query = Query {
            question: Some(Question::Find(find.clone())),
            databases: Vec::from_iter(db.map(Database::number)),
            within_ms: since.map(|it| it.as_millis() as u64),
            ..Query::default()
        };
        let mut doubts = Vec::new();
        let answers: Vec<_> = match &self.folders[..] {
            [] => {
                let shards = self.scope.connect()?;
                let answers = shards.find(&query);
                let shortfalls = answers.shortfalls().into_iter();
                doubts.extend(shortfalls.map(|it| format!("items may be missing, since {it}")));
                doubts.extend(doubt_of_removed_shards(&answers, &shards.config, since));
                let answers = answers.0.into_iter();
                answers
                    .filter_map(|(shard, it)| Some((format!("shard {shard}"), it.ok()?)))
                    .collect()
            }
            folders => folders.iter().map(|it| read_folder(it, &query)).collect::<Result<_>>()?,
        };
        doubts.extend(answers.iter().filter_map(|(name, found)| gap(name, found)));
        show(&answers, find.limit as usize, is_json, doubts.is_empty());
        doubts.iter().for_each(|doubt| eprintln!("warning: {doubt}"));
        Ok(if doubts.is_empty() { ExitCode::SUCCESS } else { CANNOT_TELL.into() })
    }
}

fn read_folder(folder: &Path, query: &Query) -> Result<(String, Found)> {
    let name = folder.display().to_string();
    ensure!(folder.is_dir(), "{name} is no folder; to search for a text, use --find");
    let history = History::inspect(Arc::new(store::RealDisk::new(folder)?));
    let history = history.with_context(|| format!("cannot read a history in {name}"))?;
    Ok((name, query.find_all(|query| history.search(query, None).map_err(anyhow::Error::msg))?))
}

/// Each answer comes with the name of its shard or folder.
fn show(answers: &[(String, Found)], limit: usize, is_json: bool, is_whole: bool) {
    let all = || answers.iter().map(|(_, found)| found);
    let settled = Settlements::among(all());
    let mut removals = Vec::from_iter(all().flat_map(|it| &it.removals));
    removals.sort_by_key(|it| (it.time, it.index, it.id));
    removals.dedup_by_key(|it| it.id);
    let shown = &removals[removals.len().saturating_sub(limit)..];
    match is_json {
        true => print::json_lines(shown, &settled),
        false if shown.is_empty() && !is_whole => anstream::println!("No such item was found."),
        false if shown.is_empty() => anstream::println!("The history has no such item."),
        false => print::table(shown, &settled),
    }
    if shown.len() < removals.len() || all().any(|it| it.rest_through.is_some()) {
        eprintln!("These are the latest {limit}. For more, raise --limit.");
    }
    let beginnings = all().flat_map(|it| it.beginning().map(|time| it.calendar.date(time)));
    if let Some(date) = beginnings.max().filter(|_| !is_json || shown.is_empty()) {
        eprintln!("What was removed before {} may be missing.", print::date(date));
    }
}

fn doubt_of_removed_shards(
    answers: &Answers,
    config: &Config,
    since: Option<Duration>,
) -> Option<String> {
    let mut all = answers.current();
    let end = Found::lack_removed_shard(all.clone(), config)?;
    // After a restore, every shard's history begins later than that.
    let reaches_back =
        |it: &&Found| it.beginning().max(since.map(|since| it.now - since)) < Some(end);
    let asked = all.find(reaches_back)?;
    Some(format!(
        "no shard has the history of one that has been removed, which may reach up to {}",
        print::date(asked.calendar.date(end))
    ))
}

/// Present if the answer lacks items that are not too old for the history.
fn gap(name: &str, found: &Found) -> Option<String> {
    let date = |time| print::date(found.calendar.date(time));
    (found.whole_after() > found.beginning().unwrap_or_default())
        .then(|| format!("the history of {name} has a gap before {}", date(found.whole_after())))
}

pub fn database(text: &str) -> Result<Database> {
    text.parse::<u8>().ok().and_then(Database::new).context("the databases are 0 to 15")
}

fn record_id(text: &str) -> Result<u64> {
    let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
    id.context("an id has 16 digits, as in the first column of `waybill history`")
}
