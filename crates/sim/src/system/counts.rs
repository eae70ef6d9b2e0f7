//! Counts what nodes send to each other, by the kind of message.

use std::collections::BTreeMap;
use std::fmt::{self, Debug, Write};
use std::time::Duration;

use bytes::Bytes;
use wire::{Request, Response};

use super::finite::Flow;
use super::network::End;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Count {
    pub messages: u64,
    /// The messages that leave on one connection at one instant share a packet, which counts for the first.
    pub packets: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Counts {
    /// By sending node and kind.
    sent: BTreeMap<(usize, String), Count>,
    last_sent: BTreeMap<(usize, Flow), Duration>,
}

impl Counts {
    pub(super) fn note(
        &mut self,
        now: Duration,
        from: usize,
        flow: Flow,
        kind: &str,
        bytes: usize,
    ) {
        let is_first = self.last_sent.insert((from, flow), now) != Some(now);
        let count = self.sent.entry((from, kind.into())).or_default();
        count.add(Count { messages: 1, packets: is_first.into(), bytes: bytes as u64 });
    }

    /// What some nodes have sent together.
    pub fn by_kind(&self, is_sender: impl Fn(usize) -> bool) -> BTreeMap<&str, Count> {
        let mut kinds = BTreeMap::<&str, Count>::new();
        for ((_, kind), count) in self.sent.iter().filter(|((node, _), _)| is_sender(*node)) {
            kinds.entry(kind).or_default().add(*count);
        }
        kinds
    }

    pub fn total(&self, is_sender: impl Fn(usize) -> bool) -> Count {
        let mut total = Count::default();
        self.by_kind(is_sender).into_values().for_each(|it| total.add(it));
        total
    }
}

impl Count {
    fn add(&mut self, other: Count) {
        self.messages += other.messages;
        self.packets += other.packets;
        self.bytes += other.bytes;
    }
}

/// The name of the request or response that is bound for this end of a gateway's link.
pub(super) fn kind_of(to: End, data: &Bytes) -> String {
    match to {
        End::Replica => match Request::decode(data.clone()).expect("a gateway encoded it") {
            Request::Submit(it) if it.batch.whole_ops().is_empty() => "EmptySubmit".into(),
            Request::Read(it) if it.is_repeat => "RepeatedRead".into(),
            Request::Read(it) if it.is_detour => "DetouredRead".into(),
            request => variant_of(&request),
        },
        End::Gateway => variant_of(&Response::decode(data.clone()).expect("a replica encoded it")),
    }
}

fn variant_of(message: &impl Debug) -> String {
    /// Refuses all but the first piece of text, which is the variant's name.
    struct FirstWord(String);
    impl Write for FirstWord {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0 += text;
            Err(fmt::Error)
        }
    }
    let mut name = FirstWord(String::new());
    _ = write!(name, "{message:?}");
    name.0
}
