//! What is said on a link for news: any number of requests, each followed by its answer. A request may come twice.

use cluster::{Edition, EditionRank};
use host::news::Note;
use prost::{Message, Oneof};

#[derive(Clone, PartialEq, Message)]
pub struct Request {
    #[prost(oneof = "Ask", tags = "1, 2, 3, 4, 5, 6, 7, 12, 20, 30, 31")]
    pub ask: Option<Ask>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Ask {
    #[prost(message, tag = "1")]
    Note(Note),
    /// For the file in force.
    #[prost(message, tag = "2")]
    File(()),
    #[prost(message, tag = "3")]
    Condition(()),
    /// Whether the machine could take up a file. It answers with the condition that it would then be in.
    #[prost(message, tag = "4")]
    Check(File),
    /// To take up a file that a shard has logged, and pass it on.
    #[prost(message, tag = "5")]
    Publish(Edition),
    /// To restart, if it is one of these processes and its turn has come. It answers with its condition.
    #[prost(message, tag = "6")]
    Restart(Lives),
    /// To list a spare's jobs in doubt. A holder answers with its condition once the ledgers have them.
    #[prost(message, tag = "7")]
    List(SavedJobs),
    /// To create the cluster's folder in the store that this file names. It answers with its condition.
    #[prost(message, tag = "12")]
    CreateArchive(File),
    /// A spare's or an operator's call, which only a holder answers.
    #[prost(message, tag = "20")]
    Seat(Box<host::seats::Call>),
    /// For its gateway's lone takes in these slots.
    #[prost(message, tag = "30")]
    Takes(cluster::SlotSet),
    /// To keep these jobs for the undo of any restore that has come after they were saved.
    #[prost(message, tag = "31")]
    Keep(SavedJobs),
}

#[derive(Clone, PartialEq, Message)]
pub struct Response {
    #[prost(oneof = "Answer", tags = "1, 2, 3, 4, 20, 30, 31")]
    pub answer: Option<Answer>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Answer {
    #[prost(message, tag = "1")]
    Note(Note),
    /// Why the request has failed. Whoever asked gets this as an error.
    #[prost(string, tag = "2")]
    Refusal(String),
    #[prost(message, tag = "3")]
    File(File),
    #[prost(message, tag = "4")]
    Condition(Condition),
    #[prost(message, tag = "20")]
    Seat(host::seats::Reply),
    #[prost(message, tag = "30")]
    Takes(Takes),
    /// Whether the machine has had such a restore as [`Ask::Keep`] means.
    #[prost(bool, tag = "31")]
    Keeps(bool),
}

#[derive(Clone, PartialEq, Message)]
pub struct Takes {
    #[prost(message, repeated, tag = "1")]
    pub takes: Vec<wire::LoneTakes>,
    /// The gateway knows of none that is older than this.
    #[prost(uint64, tag = "2")]
    pub running_ms: u64,
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct File {
    #[prost(string, tag = "1")]
    pub text: String,
    /// The latest edition that its sender knows of.
    #[prost(message, optional, tag = "2")]
    pub latest: Option<EditionRank>,
    /// In an answer before the first edition, what the machine's file was until it was edited on its host.
    #[prost(string, optional, tag = "3")]
    pub original: Option<String>,
}

impl std::fmt::Debug for File {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a cluster file")
    }
}

/// Which program and which file a machine runs on.
#[derive(Clone, PartialEq, Message)]
pub struct Condition {
    #[prost(uint32, tag = "1")]
    pub revision: u32,
    /// Why it has not taken up the latest file.
    #[prost(string, optional, tag = "2")]
    pub refusal: Option<String>,
    /// The settings of that revision which it will use only after its next start.
    #[prost(string, repeated, tag = "3")]
    pub awaits_restart: Vec<String>,
    /// It differs after each start.
    #[prost(fixed64, tag = "4")]
    pub life: u64,
    #[prost(string, tag = "5")]
    pub version: String,
    /// That of its program.
    #[prost(uint32, tag = "6")]
    pub level: u32,
    /// It is a spare, or all its replicas have caught up and take writes.
    #[prost(bool, tag = "7")]
    pub is_serving: bool,
    /// In answer to a check, the settings that were edited on its host, and that the checked file would put back.
    #[prost(string, repeated, tag = "8")]
    pub host_edits: Vec<String>,
    /// In answer to a check of a file with a new `file://` store.
    #[prost(message, optional, tag = "12")]
    pub archive_folder: Option<ArchiveFolder>,
    /// The store in its plan, if it has been restored and has yet to announce that.
    #[prost(fixed32, optional, tag = "13")]
    pub planned_store: Option<cluster::StoreId>,
    /// The store in force. Release 0.2 leaves it out.
    #[prost(fixed32, optional, tag = "14")]
    pub store: Option<cluster::StoreId>,
    /// A whole restore was undone on it just before this process began.
    #[prost(bool, tag = "15")]
    pub has_undone_restore: bool,
    /// Why its latest news is not on its disk, so that a restart would lose it.
    #[prost(string, optional, tag = "21")]
    pub unsaved: Option<String>,
}

/// What one host has of the cluster's folder in a store.
#[derive(Clone, PartialEq, Message)]
pub struct ArchiveFolder {
    #[prost(string, tag = "1")]
    pub path: String,
    #[prost(bool, tag = "2")]
    pub exists: bool,
    /// See [`archive::Identity::objects`].
    #[prost(string, repeated, tag = "3")]
    pub identity: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Lives {
    #[prost(fixed64, repeated, tag = "1")]
    pub lives: Vec<u64>,
}

/// Jobs in doubt that a node has saved as it stopped.
#[derive(Clone, PartialEq, Message)]
pub struct SavedJobs {
    #[prost(message, repeated, tag = "1")]
    pub jobs: Vec<wire::Recalled>,
    /// By its wall clock.
    #[prost(message, required, tag = "2")]
    pub date: wire::Time,
}

impl From<anyhow::Error> for Answer {
    fn from(error: anyhow::Error) -> Answer {
        Answer::Refusal(format!("{error:#}"))
    }
}

impl From<anyhow::Result<Condition>> for Answer {
    fn from(outcome: anyhow::Result<Condition>) -> Answer {
        outcome.map_or_else(Answer::from, Answer::Condition)
    }
}

impl Answer {
    pub fn unless_refusal(self) -> anyhow::Result<Answer> {
        match self {
            Answer::Refusal(why) => Err(anyhow::Error::msg(why)),
            answer => Ok(answer),
        }
    }

    pub fn into_condition(self) -> anyhow::Result<Condition> {
        match self.unless_refusal()? {
            Answer::Condition(condition) => Ok(condition),
            other => anyhow::bail!("it answered {other:?}"),
        }
    }

    pub fn into_seat(self) -> anyhow::Result<host::seats::Reply> {
        match self.unless_refusal()? {
            Answer::Seat(reply) => Ok(reply),
            other => anyhow::bail!("it answered {other:?}"),
        }
    }

    pub fn into_file(self) -> anyhow::Result<File> {
        match self.unless_refusal()? {
            Answer::File(file) => Ok(file),
            other => anyhow::bail!("it answered {other:?}"),
        }
    }
}
