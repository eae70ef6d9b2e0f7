//! What a client asks, and what it gets.

use std::fmt;
use std::time::Duration;

use resp::Reply;
use serde::{Deserialize, Serialize};

use crate::{Command, Effect};

/// A call's place in its history.
pub type CallId = usize;

const STRICT: &str = "WB.WRITES STRICT";

/// One request. A command is its words with spaces between.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Read(String),
    Write(String),
    /// `guard` is a `GET` that followed a `WATCH` of its key.
    Transaction {
        guard: Option<CallId>,
        commands: Vec<String>,
    },
    /// One shard's part of a `FLUSHALL`. Only the first is sent, and the others share its answer.
    Flush {
        command: String,
        is_first: bool,
    },
    /// An id and a command. The same pair may be sent any number of times.
    Once(String, String),
    Watch(String),
    Unclaimed(String),
    /// The rest of a listing that was cut off at the entry with this id.
    UnclaimedAfter(String, String),
    /// Concerns only the connection.
    Setting(String),
}

/// Tells the kind of a single command from its words.
impl From<String> for Ask {
    fn from(text: String) -> Ask {
        let is_read = Command::parse(&text).map(|command| command.effect == Effect::Read);
        match (is_read, &text.splitn(3, ' ').collect::<Vec<_>>()[..]) {
            (Some(true), _) => Ask::Read(text),
            (Some(false), _) => Ask::Write(text),
            (None, &["WB.ONCE", id, command]) => Ask::Once(id.into(), command.into()),
            (None, &["WATCH", key]) => Ask::Watch(key.into()),
            (None, _) => Ask::Setting(text),
        }
    }
}

impl Ask {
    pub fn begin_strict_pipeline() -> Ask {
        Ask::Setting(STRICT.into())
    }

    pub fn flush(command: &str, shards: usize) -> Vec<Ask> {
        (0..shards)
            .map(|part| Ask::Flush { command: command.into(), is_first: part == 0 })
            .collect()
    }

    pub fn begins_strict_pipeline(&self) -> bool {
        matches!(self, Ask::Setting(command) if command == STRICT)
    }

    pub fn commands(&self) -> Vec<String> {
        match self {
            Ask::Read(command) | Ask::Write(command) | Ask::Setting(command) => {
                vec![command.clone()]
            }
            Ask::Transaction { commands, .. } => {
                [&["MULTI".into()], &commands[..], &["EXEC".into()]].concat()
            }
            Ask::Flush { command, is_first } => vec![command.clone(); usize::from(*is_first)],
            Ask::Once(id, command) => vec![format!("WB.ONCE {id} {command}")],
            Ask::Watch(key) => vec![format!("WATCH {key}")],
            Ask::Unclaimed(key) => vec![format!("WB.UNCLAIMED {key}")],
            Ask::UnclaimedAfter(key, id) => vec![format!("WB.UNCLAIMED {key} 25000 {id}")],
        }
    }

    /// The commands that go through a shard's log. Empty unless it is a write.
    pub fn writes(&self) -> &[String] {
        match self {
            Ask::Write(command) | Ask::Once(_, command) | Ask::Flush { command, .. } => {
                std::slice::from_ref(command)
            }
            Ask::Transaction { commands, .. } => commands,
            _ => &[],
        }
    }

    /// A key of the slot that a write changes.
    pub fn key(&self) -> Option<&str> {
        self.writes().first()?.split(' ').find(|word| word.starts_with('{'))
    }

    /// The key by which a cluster client routes it.
    pub fn first_key(&self) -> Option<&str> {
        match self {
            Ask::Read(command) if command.starts_with("XREAD") => command.split(' ').nth_back(1),
            Ask::Read(command) => command.split(' ').nth(1),
            Ask::Watch(key) | Ask::Unclaimed(key) | Ask::UnclaimedAfter(key, _) => Some(key),
            _ => self.key(),
        }
    }

    /// For a command that blocks, how long it asks to wait. Zero is for ever.
    pub fn timeout(&self) -> Option<Duration> {
        let command =
            if let Ask::Read(command) = self { command } else { self.writes().first()? };
        Command::parse(command)?.timeout
    }
}

const WATCHED_REFUSAL: &str = "EXECABORT Transaction discarded because of: TRYAGAIN ";

/// A reply, without the differences between RESP2 and RESP3.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// The connection broke, or the client stopped waiting.
    Lost,
    Nil,
    Number(i64),
    Text(String),
    List(Vec<Answer>),
    Error(String),
}

/// What an answer lets a client conclude.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Done,
    /// `TRYAGAIN`: not applied, and never will be.
    Refused,
    /// `OOM`: the same.
    Full,
    /// `UNKNOWN`, or no reply.
    Unknown,
}

impl Answer {
    /// `shorten` is applied to each string value.
    pub fn new(reply: Reply, shorten: fn(&str) -> String) -> Answer {
        match reply {
            Reply::Nil | Reply::NilArray => Answer::Nil,
            Reply::Integer(number) => Answer::Number(number),
            Reply::Simple(text) => Answer::Text(text.into()),
            Reply::Bulk(bytes) | Reply::Double(bytes) => {
                Answer::Text(shorten(&String::from_utf8_lossy(&bytes)))
            }
            Reply::Array(items) => {
                Answer::List(items.into_iter().map(|item| Answer::new(item, shorten)).collect())
            }
            Reply::Map(pairs) => {
                let pair = |(key, value)| Answer::new(Reply::Array(vec![key, value]), shorten);
                Answer::List(pairs.into_iter().map(pair).collect())
            }
            Reply::Error(text) => Answer::Error(text.into()),
            other => Answer::Text(format!("{other:?}")),
        }
    }

    /// `None` for an error that is outside the contract.
    pub fn outcome(&self) -> Option<Outcome> {
        match self.code() {
            _ if *self == Answer::Lost => Some(Outcome::Unknown),
            None => Some(Outcome::Done),
            Some("TRYAGAIN") => Some(Outcome::Refused),
            Some("OOM") => Some(Outcome::Full),
            Some("UNKNOWN") => Some(Outcome::Unknown),
            Some(_) => None,
        }
    }

    pub fn is_success(&self) -> bool {
        self.outcome() == Some(Outcome::Done)
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self.outcome(), Some(Outcome::Refused | Outcome::Full))
    }

    /// The value of a counter or the length of a list. One that does not exist is zero.
    pub fn number(&self) -> Option<u32> {
        match self {
            Answer::Nil => Some(0),
            Answer::Number(number) => u32::try_from(*number).ok(),
            Answer::Text(text) => text.parse().ok(),
            _ => None,
        }
    }

    /// The first word of an error. The refusal of a watched transaction counts as the `TRYAGAIN` that it quotes, and
    /// is held to the same promises.
    pub fn code(&self) -> Option<&str> {
        match self {
            Answer::Error(text) if text.starts_with(WATCHED_REFUSAL) => Some("TRYAGAIN"),
            Answer::Error(text) => text.split([' ', '\t']).next(),
            _ => None,
        }
    }

    pub fn items(&self) -> &[Answer] {
        if let Answer::List(items) = self { items } else { &[] }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Answer::Lost => write!(f, "no reply"),
            Answer::Nil => write!(f, "nil"),
            Answer::Number(number) => write!(f, "{number}"),
            Answer::Text(text) if text.len() > 40 => write!(f, "..{}", &text[text.len() - 36..]),
            Answer::Text(text) | Answer::Error(text) => write!(f, "{text}"),
            Answer::List(items) => {
                let items: Vec<String> = items.iter().map(Answer::to_string).collect();
                write!(f, "[{}]", items.join(" "))
            }
        }
    }
}
