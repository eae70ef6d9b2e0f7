//! A stream in each slot, which clients add to, trim, read and follow.

use std::collections::BTreeMap;

use super::Workload;
use crate::system::History;
use crate::system::history::{Answer, Ask, CallId};

pub const STREAM: &str = "x";

/// The ids that clients have been given for their entries.
#[derive(Default)]
pub struct Ids {
    /// Each key's ids, in the order in which they came.
    known: BTreeMap<String, Vec<String>>,
    /// The `XADD` calls that have no answer yet.
    awaited: Vec<CallId>,
    /// The first call that has not been looked at.
    next: CallId,
}

impl Ids {
    pub fn hear(&mut self, history: &History) {
        let adds =
            |&id: &CallId| history.calls[id].ask.writes().iter().any(|it| it.starts_with("XADD"));
        self.awaited.extend((self.next..history.calls.len()).filter(adds));
        self.next = history.calls.len();
        self.awaited.retain(|&id| {
            let call = &history.calls[id];
            if let (Some(key), Some((_, Answer::Text(id)))) = (call.ask.key(), call.success()) {
                self.known.entry(key.into()).or_default().push(id.clone());
            }
            call.answer.is_none() && history.connections[call.connection].ended.is_none()
        });
    }
}

pub fn read_all(tag: &str) -> Ask {
    Ask::Read(format!("XRANGE {tag}{STREAM} - +"))
}

impl Workload {
    /// Whether to use a stream this time.
    pub(super) fn prefers_stream(&mut self) -> bool {
        self.stream_ids.is_some() && self.dice.chance(0.3)
    }

    pub(super) fn change_stream(&mut self, tag: &str) -> Ask {
        let key = format!("{tag}{STREAM}");
        let command = match self.dice.below(10) {
            0 => {
                let trim = format!("XTRIM {key} MAXLEN {}", self.dice.pick(&[0, 3, 10]));
                return self.make_unique(tag, trim);
            }
            // The second id never exists. It only makes the command unlike any other.
            1 => format!("XDEL {key} {} 0-{}", self.recent_id(&key), self.next_number()),
            _ => self.add_entry(tag),
        };
        self.maybe_once(command)
    }

    pub(super) fn add_entry(&mut self, tag: &str) -> String {
        let limit = self.dice.pick(&["", "", "", "", "", "MAXLEN 30 "]);
        format!("XADD {tag}{STREAM} {limit}* f {}", self.new_value("v"))
    }

    pub(super) fn read_stream(&mut self) -> Ask {
        let tag = self.tag();
        let key = format!("{tag}{STREAM}");
        match self.dice.below(3) {
            0 => read_all(&tag),
            1 => Ask::Read(format!("XLEN {key}")),
            _ => Ask::Read(format!("XREAD STREAMS {key} {}", self.recent_id(&key))),
        }
    }

    pub(super) fn follow_stream(&mut self) -> Ask {
        let key = format!("{}{STREAM}", self.tag());
        let after = if self.dice.chance(0.4) { "$".into() } else { self.recent_id(&key) };
        let timeout = self.dice.pick(&[20, 150, 600, 3000]);
        Ask::Read(format!("XREAD BLOCK {timeout} STREAMS {key} {after}"))
    }

    fn recent_id(&mut self, key: &str) -> String {
        let back = self.dice.pick(&[0, 0, 0, 1, 5]);
        let known = self.stream_ids.as_ref().and_then(|ids| ids.known.get(key));
        known.and_then(|ids| ids.iter().nth_back(back)).map_or("0-0".into(), String::clone)
    }
}
