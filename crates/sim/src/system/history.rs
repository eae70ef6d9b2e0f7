//! All that clients sent and got, in true time.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use order::Time;
use replica::Step;
use resp::Reply;

use super::Plan;

pub type CallId = usize;
pub type ConnectionId = usize;

const STRICT: &str = "WB.WRITES STRICT";

/// One request. A command is its words with spaces between; no two writes are the same.
#[derive(Clone, Debug)]
pub enum Ask {
    /// `GET`, `MGET`, or `LRANGE` of a whole list.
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
    /// Concerns only the connection.
    Setting(String),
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

    /// For a blocking pop, how long it asks to wait. Zero is for ever.
    pub fn timeout(&self) -> Option<Duration> {
        let command = self.writes().first().filter(|command| command.starts_with("BL"))?;
        let seconds: f64 = command.rsplit(' ').next()?.parse().ok()?;
        Some(Duration::from_millis((seconds * 1e3) as u64))
    }
}

/// A reply, without the differences between RESP2 and RESP3.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    Nil,
    Number(i64),
    Text(String),
    List(Vec<Answer>),
    Error(String),
}

impl Answer {
    /// The first word of an error. A disguised refusal must keep every promise of `TRYAGAIN`.
    pub fn code(&self) -> Option<&str> {
        match self {
            _ if self.is_disguised_refusal() => Some("TRYAGAIN"),
            Answer::Error(text) => text.split(' ').next(),
            _ => None,
        }
    }

    /// A refusal that says `UNKNOWN`, so that no client sends its whole pipeline again.
    pub fn is_disguised_refusal(&self) -> bool {
        matches!(self, Answer::Error(text) if text.starts_with("UNKNOWN this command failed"))
    }

    pub fn items(&self) -> &[Answer] {
        if let Answer::List(items) = self { items } else { &[] }
    }
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Answer {
        match reply {
            Reply::Nil | Reply::NilArray => Answer::Nil,
            Reply::Integer(number) => Answer::Number(number),
            Reply::Simple(text) => Answer::Text(text.into()),
            Reply::Bulk(bytes) => Answer::Text(String::from_utf8_lossy(&bytes).into()),
            Reply::Array(items) => Answer::List(items.into_iter().map(Answer::from).collect()),
            Reply::Error(text) => Answer::Error(text.into()),
            _ => Answer::Text("...".into()),
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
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

#[derive(Clone)]
pub struct Call {
    pub connection: ConnectionId,
    /// The first of the calls that were sent together with it.
    pub pipeline: CallId,
    pub ask: Ask,
    pub sent: Duration,
    pub answer: Option<(Duration, Answer)>,
}

impl Call {
    /// Its answer, unless that is an error.
    pub fn success(&self) -> Option<(Duration, &Answer)> {
        self.answer.as_ref().filter(|(_, it)| it.code().is_none()).map(|(at, it)| (*at, it))
    }

    pub fn error_code(&self) -> Option<&str> {
        self.answer.as_ref()?.1.code()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reads {
    Linearizable,
    /// The connection allows stale reads.
    ReadOnly,
}

#[derive(Clone, Copy)]
pub struct Connection {
    pub node: usize,
    /// Which run of the node's program it reached.
    pub boot: u64,
    pub reads: Reads,
    pub hold: Duration,
    /// When it sent a FIN but went on reading.
    pub stopped_sending: Option<Duration>,
    pub ended: Option<Duration>,
    /// It ended with a reset, or with calls unanswered.
    pub is_torn: bool,
}

/// How wrong the nodes' wall clocks have been in a run, which decides what is promised of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clocks {
    /// Every call follows all that was answered before it was sent.
    #[default]
    Right,
    /// They differ a little, or a minority is wrong. News of an answer must then be given the
    /// time to travel from one region to another.
    Faulty,
    /// A call follows only what was answered by the same run of the same node.
    MostlyWrong,
}

#[derive(Clone, Default)]
pub struct History {
    pub calls: Vec<Call>,
    pub connections: Vec<Connection>,
    /// For each shard, the order in which its replicas say that they ran the writes.
    pub trails: Vec<BTreeMap<Time, Vec<Step>>>,
    /// Each node that stood still, or whose clients did not read, from when to when.
    pub pauses: Vec<(usize, Duration, Duration)>,
    /// Each node that was asked to leave, and when.
    pub leaves: Vec<(usize, Duration)>,
    /// By shard and node, from when to when a replica was leaving or had no open lane.
    pub closures: BTreeMap<(usize, usize), Vec<(Duration, Duration)>>,
    /// Something went wrong on purpose, so errors are allowed.
    pub has_faults: bool,
    pub clocks: Clocks,
    /// The most by which a fault has delayed messages between regions.
    pub longest_lag: Duration,
    /// The calls from here on were made once all had come to rest.
    pub audit: CallId,
}

impl History {
    pub fn note_lane(&mut self, shard: usize, node: usize, now: Duration, is_open: bool) {
        let closures = self.closures.entry((shard, node)).or_default();
        match closures.last_mut().filter(|(_, end)| *end == Duration::MAX) {
            Some((_, end)) if is_open => *end = now,
            None if !is_open => closures.push((now, Duration::MAX)),
            _ => {}
        }
    }

    pub fn node_of(&self, call: &Call) -> usize {
        self.connections[call.connection].node
    }

    /// How long a client must take between two nodes for its calls to keep their order.
    pub fn trip(&self, plan: &Plan, from: usize, to: usize) -> Duration {
        if self.clocks == Clocks::Right || plan.region(from) == plan.region(to) {
            return Duration::ZERO;
        }
        plan.delay(from, to) + plan.jitter + self.longest_lag
    }

    pub fn describe(&self, id: CallId) -> String {
        let call = &self.calls[id];
        let answer = match &call.answer {
            Some((at, answer)) => format!("{answer} at {at:.4?}"),
            None => "no answer".into(),
        };
        let commands = match &call.ask {
            Ask::Flush { command, is_first: false } => format!("{command}, in another shard"),
            ask => ask.commands().join("; "),
        };
        let (connection, node) = (call.connection, self.node_of(call));
        format!("#{id} c{connection} n{node} `{commands}` at {:.4?} -> {answer}", call.sent)
    }
}
